# After a lossy restore, a second wipe of one name reaches nobody

**Found by** an independent test of [the fix that lets a wipe reach later tokens](wipe-missed-a-token-from-after-the-backup.md). Release 0.3.0 reached no such token.

**How it shows.** Two tablets of one name were lost and wiped since the backup. The operator repeats both wipes, and the second tablet keeps its records. Enrolling the name between the two wipes works.

**Cause.** Wipes are counted by the tokens that the store knows, and the second finds none that is new.

**What was tried.** Nothing was built. If every call counted, one that is repeated by mistake would wipe the replacement, which may have the only copy of confirmed captures.

**Test.** `tests/faults/access/repeated_wipes_miss_the_second_lost_tablet.py` is expected to fail.
