# A restore left a backup's damaged note of a request

**Found by** an independent test of operations, which saw it once. A developer's test showed it once the note was of an earlier period.

**How it showed.** The restored store failed `verify`, and a repeat of that request got 500.

**Cause.** A restore stores the lost store's notes under the current period of eight days. That replaced a damaged one only if it was of the same period.

**Fix.** Once the new note is stored, the restore removes the damaged one.

**Test.** `a_restore_mends_the_damaged_note_of_a_request_and_its_repeat_changes_nothing`.

**Cost.** None.
