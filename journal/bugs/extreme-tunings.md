# Long waits in the tuning stopped the daily check or the sync

**How it showed.** With a long `poll_interval` the daily check crawled. With an endless `stall_timeout` every sync panicked, and with an endless `reserve_bytes` every add.

**Cause.** The check took one step in each fifth of the poll interval. Sums with the timeout overflowed.

**Fix.** Upkeep wakes at least once a second, and the sync takes any wait above a year as a year. The reserve has a like limit.

**Tests.** `no_extreme_tuning_panics`, `the_daily_check_keeps_its_pace_however_seldom_the_device_polls` and `endless_waits_only_make_a_sync_patient`.

**Cost.** A tablet that polls seldom wakes as often as one on default settings.
