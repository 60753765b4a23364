# A node of 0.3.0 let in a key that a closed cloud had revoked

**How it showed.** An independent test of operations started a node of 0.3.0 after such a revocation. The key could read, and could write once the lost objects were back. Release 0.3.0 alone got this right.

**Cause.** [The revocation waits beside the log](closed-cloud-forked-its-logs.md), and that release reads only the log. Its `backup` and `restore` would have dropped the revocation too.

**Fix.** While a revocation waits, the store and its backups have a *bar*: an object under the name of an unfinished update's mark, in a format that no release reads.
No node of 0.3.0 starts beside that, and its commands stop at "has format 5". Whoever logs the revocation removes the bar.

**What lost.** A checkpoint with the revocation in it would be overtaken by a lost checkpoint that is put back. An unreadable floor of the control log would stop running nodes too, but takes the name of a lost floor.

**Tests.** `earlier_releases_are_kept_off_a_store_and_its_copies_until_a_revocation_is_logged`, and `tests/faults/operations/closed_clouds_revoked_key_works_elsewhere.py`.
That script now accepts a refusal to start, and also requires 401 from both releases once the cloud is open.

**Cost.** Such a cloud can be opened only by 0.4.0 or later. The old node's refusal speaks of an unfinished update, as its words can't be changed.
