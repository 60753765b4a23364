# A key named `..` couldn't be revoked by its name

**How it showed.** An independent test of keys.

**Cause.** A key is revoked by a URL that ends in its name, and a path can't hold `.` or `..`.

**Fix.** Those two names are refused. A key that has one already is revoked by its id.

**Tests.** `access/key_named_dots_cannot_be_revoked.py`.

**Cost.** None.
