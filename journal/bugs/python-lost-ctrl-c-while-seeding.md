# Ctrl-C was lost while a bundle was installed

**How it showed.** An independent test of apps found it in 0.3.0: with `seed_progress`, the program printed "Exception ignored" and went on.

**Cause.** Every exception of the callback was reported and dropped.

**Fix.** One that isn't an `Exception`, such as `KeyboardInterrupt`, is raised when the open returns, and the device is closed.

**Test.** `tests/faults/apps/ctrl_c_is_lost_while_seeding.py`.

**Cost.** None.
