# After 200 opens, an open with one small sync never uploaded

**How it showed.** An independent test of the first fixes opened a folder 200 times in a week, and then allowed each open one sync of 10 KB.

**Cause.** Each open's survey asked about every stream of the week, and kept its progress only in memory.

**Fix.** The journal notes how far surveys have got in the present history and write regions. A survey that would take much of its budget asks only about the rest.

**Tests.** `one_small_sync_in_each_open_gets_through_after_many_opens`, also with unsent opens and after a move, and `tests/faults/tablet/survey_never_fits_a_short_open.py`.

**Cost.** Such a sync may send a write again whose reply was lost.
