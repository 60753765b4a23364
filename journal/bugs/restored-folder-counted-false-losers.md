# A restored folder sent all its writes again, and counted false losers

**Found by** an independent test of the fixes of dates.

**How it showed.** A folder was backed up with 1,000 unsent captures, and put back after the tablet had sent those and one more. It uploaded all 1,000 again. The 100 that the back office had since deleted counted in `overruled_writes`.

**Cause.** A survey noted the unconfirmed writes that [another folder may have overruled](losers-went-uncounted.md) before it took its own statuses, which confirmed them.

**Fix.** It notes them afterwards.

**Test.** `tests/faults/tablet/restored_folder_sends_all_again_and_counts_false_losers.py`.

**Cost.** A loser whose reply was lost [isn't counted](loser-behind-a-later-write.md) if the survey that confirms it is also the first to tell of the winner's time.
