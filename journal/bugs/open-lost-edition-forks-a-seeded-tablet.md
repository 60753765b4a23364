# A lost newest edition forks a tablet that was seeded with it

**Found by** an independent test of operations.

**How it shows.** The edition of a bundle's version is damaged or lost while it is the newest, and before the seeded tablet has synced. The tablet reports `Forked`, and gets no deletes.

**Cause.** [Only a witness](lost-edition-forked-tablets.md) tells that version from one of a history that the store has lost, and a bundle carries none. [A tablet of 0.2.0](lost-edition-forks-an-old-tablet.md) fails for the same reason.

**What was considered.** Trusting the version alone would lead a tablet out of a history that the store has really lost. A witness in the bundle would end the bug, but changes the bundle's format and how a tablet installs it. It has not been tried.

**Test.** `tests/faults/operations/lost_edition_forks_a_seeded_tablet.py` is expected to fail.
