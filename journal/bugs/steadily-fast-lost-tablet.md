# A lost tablet that was steadily fast beat its replacement

**Found by** an independent test of [the dates](../dating-opens.md), once.

**How it showed.** A tablet that was 10 s fast deleted a capture, was mislaid and rebooted. Its delete ended the capture that its replacement had made 3 s later.

**Cause.** An earlier open gets the later of two readings: its calendar as it was, and as corrected by today's error. For a fast calendar that is the uncorrected one.

**Fix.** A folder keeps how far its last survey found the calendar ahead. A lead that it had both then and now is taken off.

**Test.** `a_lost_tablet_whose_calendar_is_steadily_fast_does_not_beat_its_replacement`.

**Cost.** None. A folder that never synced [has no such evidence](calendars-that-leave-no-trace.md).
