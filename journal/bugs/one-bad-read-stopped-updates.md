# One bad read stopped all updates of a backup

**How it showed.** An independent test of the fixes found it. A bit flipped in one answer of a sound bucket. The update exited 0, and every later one failed.

**Cause.** [An update takes a damaged edition along](update-refused-a-harmed-edition.md), and took a bad read for one.

**Fix.** It takes damage along only if a second read gives the same bytes. Otherwise it fails, and the next update works.

**Test.** `tests/faults/restore/one_bad_read_stops_all_updates_of_a_backup.py`.

**Cost.** None.
