# A restored folder of a moved tablet listed no conflict

**How it showed.** The simulator's seed 998. A folder was copied between two deletes of one run, the tablet was moved, and the copy then added the key of the second delete. The add won, and nobody was told.

**Cause.** A copy knows that its original went on when a stream is longer in the cloud than in the folder. It looked at the writes that are *logged*, and a delete counts as that only once every write region has it. The new region lacked the second delete, so the copy took the old region's whole log for its own.

The first guess was that the sync had ended before its check.

**Fix.** It looks at the last write that any region has heard of, which the reply has too. That costs nothing.

**Test.** `tests/faults/writes/moved_tablets_restored_folder_lists_no_conflict.py`.
