# A folder store's writer could link a rival's bytes as its own

**How it showed.** It was found by reading, in a search for uses of the calendar.

**Cause.** A write goes to a draft `NAME#1`, and is then linked into place. Drafts that look a day old are swept, as one under way does after the calendar steps, or while its writer is paused.
A rival for the same slot then took the free name `NAME#1`. The first writer linked that file, perhaps half written, and confirmed its own write. A draft that was dated in the future was never swept, though it may hold records.

**Fix.** A draft's number is random, so a swept draft only fails its write, which is tried again. That makes sweeping safe at any time, and drafts that are a day ahead are swept too.

**Test.** `a_writer_whose_draft_a_wrong_calendar_has_swept_finds_no_rivals_in_its_place`. It fails with numbers that count from 1. It checks the names, and doesn't stage the race.

**A node then exited as it started.** The promise check started a node beside one whose calendar was 400 days ahead. That swept its draft, and a node doesn't try its first writes again. A writer now holds a lock on its draft,
which a sweep must take first. The system drops the lock of a killed writer. `a_wrong_calendar_sweeps_no_draft_that_is_being_written` failed before.

**Cost.** Two more system calls for each write to a folder store.
