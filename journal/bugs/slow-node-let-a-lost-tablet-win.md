# One slow node let a lost tablet beat its replacement

**Found by** an independent test of [the fix for uncounted outages](uncounted-outage-dated-back.md), which caused it. Release 0.3.0 fails too.

**How it showed.** The store's time was right, and a node's calendar was five minutes slow. A lost tablet whose calendar was five seconds off overwrote its replacement's later capture, if the node had restarted since the tablet wrote.

**Cause.** A tablet's calendar bore the store's time out only within 2 s. Past that, any open from before the node's start was dated above the name's highest time, as the store might have missed an outage of any length.

**Fix.** A calendar that is within a minute of the store's time bounds what that has missed. Such an open passes the highest time only if its own calendar puts it there.

**Tests.** `a_lost_tablet_that_is_seconds_off_does_not_beat_its_replacement_at_a_slow_node`, and `tests/faults/tablet/one_slow_node_lets_a_lost_tablet_win.py`.

**Cost.** A correction can be dated back if the tablet's calendar is slow by about as much as the store's time lags, and the node's is slower still. A tablet that is further off [can still win](calendars-that-leave-no-trace.md#a-store-that-no-calendar-bears-out).
