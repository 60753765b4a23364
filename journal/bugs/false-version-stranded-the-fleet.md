# One false version in a poll stranded the fleet

**How it showed.** An independent test of access: a tablet claimed version 2^52 − 1, and a restore passed that. After the restore of an older backup every tablet was forked, and `above` refused their version.

**Cause.** The limit on what a restore believes was also the limit on what an operator may ask for, and a restore jumps beyond what it believes.

**Fix.** Reports are believed only up to 3 × 2^50. A tablet's witness now also [tells an older store](older-snapshot-stayed-open.md) how high it must go.

**Test.** `no_version_that_a_tablet_claims_takes_the_cloud_beyond_a_later_restore`.

**Cost.** None.
