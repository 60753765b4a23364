# An update from a drill's copy ruined the backup

**How it showed.** An independent test of operations swapped the two stores of a drill's first step. `backup` exited 0, and the nightly backup then had every token revoked.

**Cause.** A drill's logs continue those of the backup that it came from, and an update asked for no more.

**Fix.** A drill's copy updates only a backup that is itself of a drill. The refusal comes before anything is written.

**Test.** `tests/faults/operations/update_from_a_drill_ruins_the_backup.py`.

**Cost.** One more read.
