# A backup lacks the copies of floors

**How it shows.** A store is moved by way of `backup`, and then loses a floor. A repair from an older backup brings an erased record back, with a warning that blames 0.4.0.

**Cause.** A repair trusts the floors' copies, and `backup` doesn't write them.

**A fix to try.** Write each floor's copy where `Copier::log` copies the floor.

**Test.** `tests/faults/operations/backup_leaves_out_the_copies_of_floors.py` is expected to fail.
