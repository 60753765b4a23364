# The list of conflicts kept settled ones, and lost an open one

**Found by** an independent check of clients' records. A test of the commands found the import.

**How it showed.** An upsert or a delete didn't settle a conflict that the back office's write had won, and an import settled none. A third folder's check took an open conflict off the list.

**Cause.** Settling took a higher timestamp, and the back office's are equal until the tablet writes again. Imports were left aside. A conflict's object was named by its slot and id, so another folder's overwrote it.

**Fix.** An equal write in a later slot settles it, and so does an import. The name has the write too, and the list has each id once.

**Tests.** `office_cannot_settle_a_conflict.py`, `commands_cannot_settle_a_conflict.py` and `third_folders_check_erases_a_conflict.py`.

**Cost.** None.
