# Open: a lost tablet that syncs just after its replacement can win

**How it showed.** `one_slow_node_lets_a_lost_tablet_win.py` failed once in CI. With 120 copies at once, it failed about four times in five, on 0.4.0 too. The older capture was dated 2 to 5 ms after the newer one, and the conflict is listed.

**Cause.** The store's time misses a node's reboot, and so lags by a fraction of a second. A right calendar within 2 s of it stands, so the replacement's write is that far ahead of the store's time.
A tablet with a wrong calendar goes by the store's time. If it syncs before that has caught up, `Dater::date` takes the write for one that an earlier release logged ahead, and dates the last minute's opens above it.

**A fix to try.** Let only a lead of over 2 s count there. That changes which corrections win after an upgrade, so it needs the simulator's seeds.

**Tests.** The old script met this by chance, whenever the node's second restart was quicker than its first. It now waits 3 s there, and passed 40 of 40 runs at once.
`tests/faults/tablet/lost_tablet_that_syncs_just_after_its_replacement_wins.py` has this bug on purpose, and failed 30 of 30. It judges by time, so it is run by hand.
`a_lost_tablet_that_syncs_just_after_its_replacement_does_not_beat_it` has it on a simulated clock, runs in CI, and is expected to fail.
