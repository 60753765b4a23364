# A deleted capture showed after a kill, while its delete's files were missing

**How it showed.** An independent tester of the tablet killed the app just after a delete, and opened it without the newest segment and the copy of its deletes. The capture was returned.

**Cause.** Upkeep saves the ledger once calls pause. Until then only those two files know of a delete.

**Fix.** A delete saves the ledger before it returns, unless that is large.

**What failed.** Saving it for every delete mends all cases, and was built first. But a save takes time in the size of the ledger, which grows with scattered deletes. These are single deletes
from a plain index, each timed once on a busy machine. The first column is a release build, and the second a lightly optimised one.

| Records, and deletes | Before | With every delete saved |
| --- | --- | --- |
| 1,000, and 500 | 3.1 ms, 0.9 KB written | 3.5 ms, 11 KB |
| 100,000, and 5,000 | 3.2 ms, 1.7 KB | 4.4 ms, 64 KB |
| 500,000, and 200 after 50,000 | 2.2 ms, 0.2 KB | 30 ms, 1.2 MB |

So past 4,096 runs and hidden records, or 262,144 writes, it is left to upkeep as before. `so_does_one_that_follows_thousands_of_others` is expected to fail.

An independent tester of the fix killed the app after a delete and an add of one key. The ledger had seen only the delete, so the add's retry counted as a new capture. An add that follows an unsent delete
now saves it too: `a_correction_that_a_kill_has_followed_arrives_once_if_it_is_retried_while_absent`.

**Test.** `a_delete_that_a_kill_has_kept_from_the_ledger_hides_its_record_while_it_is_absent`.

**Cost.** Two more syncs for each call that deletes, and 10 to 300 KB of writes. Upkeep made the same save a moment later, unless more calls followed.
