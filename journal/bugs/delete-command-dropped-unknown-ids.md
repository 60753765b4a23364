# `cellsync delete` dropped the ids that the cloud didn't know

**How it showed.** Independent tests of restores and of a second month. The command exited with 0 and wrote nothing for a held capture that had expired in the cloud, and for one that a restore had lost. The first stayed on its tablet, and the second came back everywhere.

**Cause.** It looked each id up, and sent only the live ones.

**Fix.** It sends every id, also for a region that a restore has lost. The lookup only feeds the note about typos.

**A sibling.** Its guard against deleting everything knew only `{}`, and passed `{"$and": []}`. It now refuses any filter that names no field.

**Tests.** In `tests/faults/writes`: `delete_command_misses_a_capture_that_is_a_month_old.py`, `repeated_delete_command_lets_a_resent_capture_back.py` and `empty_and_passes_the_guard_against_deleting_all.py`.

**Cost.** A mistyped id makes a version.
