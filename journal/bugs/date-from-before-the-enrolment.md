# A new image believed a date from before its enrolment

**Found by** a model of the order of writes, and by a review of the tests that [dating](../dating-opens.md) had changed. Release 0.3.0 got it right.

**How it showed.** A new image corrected a capture under a calendar that was two days slow. It was rebooted, its calendar was set right, and the correction lost.

**Cause.** A new folder knows no time, so any date since 2025 passed for possible.

**Fix.** The control log's state keeps when each name got its first token, and a survey tells that. No folder can be older. After `--accept-loss` the cloud says nothing, as it may have lost an earlier token.

**Tests.** `a_correction_wins_though_its_slow_calendar_is_set_right_across_a_reboot`, and `a_delete_beats_an_earlier_folders_add_whichever_calendar_was_wrong`, whose ten cases all reboot again.
The simulator again demands that an open's writes before its survey beat all that was logged when they were made.

**Cost.** A name and a number for each tablet in the control log's checkpoints. One that a node of 0.3.0 writes drops them.
A slow calendar that shows a time after the enrolment [is still believed](calendars-that-leave-no-trace.md), and for an old name that is the likelier case.
