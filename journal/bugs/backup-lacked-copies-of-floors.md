# A backup lacked the copies of floors

**How it showed.** A store was moved by way of `backup`, and then lost a floor. A repair from an older backup brought an erased record back, with a warning that blamed 0.4.0.

**Cause.** A repair trusts the floors' copies, and `backup` didn't write them.

**Fix.** A backup's last step gives each of its own floors a copy. So the floors that 0.4.0 raised get one too, and an earlier backup gets them with its next update.

The first idea was to copy `floor-copies/` beside `floors/`. But a discarded update's floors are removed again, also by 0.4.0, which knows of no copies. A copy that stayed would later put back a floor whose checkpoint had gone.
The store may also have a copy whose floor is yet to be raised.

**Tests.** `a_repair_of_a_floor_that_a_moved_store_has_lost_brings_back_nothing_that_was_erased`, and `operations/backup_leaves_out_the_copies_of_floors.py`.

**Cost.** Each backup lists two more folders for each log that has been collected, and reads and writes one small object for each new floor.
