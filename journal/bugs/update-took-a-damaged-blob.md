# An update copied a damaged blob, and exited 0

**How it showed.** An independent test of the operator's tools: the blob was of a superseded version. The backup then failed `verify`, and its restore asked for `--accept-loss`.

**Cause.** An update read back only each region's newest version.

**Fix.** It reads back what every new version has. A restore no longer counts damage to an earlier version as a loss, unless a rollback needs that version.

**Test.** `no_update_succeeds_with_a_damaged_blob_of_a_superseded_version`.

**Cost.** An update reads each new blob once more.
