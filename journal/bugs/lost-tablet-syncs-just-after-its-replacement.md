# A lost tablet won if it synced just after its replacement

**How it showed.** `one_slow_node_lets_a_lost_tablet_win.py` failed once in CI. With 120 copies at once, it failed about four times in five, on 0.4.0 too. The older capture was dated 2 to 5 ms after the newer one, and the conflict was listed.

**Cause.** The store's time misses a node's reboot, and so lags by a fraction of a second. A right calendar within 2 s of it stands, so the replacement's write is that far ahead of the store's time.
A tablet with a wrong calendar goes by the store's time. If it synced before that had caught up, `Dater::date` took the write for one that an earlier release had logged ahead, and dated the last minute's opens above it.

**Fix.** Only a lead of over 2 s counts there, as it does where a region [notes such a time](fast-time-that-had-come.md).

**What lost.** Dropping the whole rule for leads of under a minute passed the 47 field tests of order too. But a region notes no lead if its node's calendar is as fast as the write's, and a correction made just afterwards would then lose.

**Tests.** `a_lost_tablet_that_syncs_just_after_its_replacement_does_not_beat_it` has it on a simulated clock. `tests/faults/tablet/lost_tablet_that_syncs_just_after_its_replacement_wins.py` judges by time, so it is run by hand.
The old script still waits 3 s before the lost tablet returns, so that a busy machine can't decide it.

**Cost.** Two folders that write one id within 2 s are ordered by their clocks, even if the second syncs before the first's time has come. If it synced later, they always were. The conflict is listed.
