# What an old node wrote during an upgrade was erased late

**How it showed.** A store had been idle for 25 days when its first new node started. A record that an old node wrote after that was still stored 46 days after its delete.

**Cause.** The store's time went on from the last write, and so began 25 days behind the calendar. The old node's slot had only the calendar's date. It lay in the future, and began to age 25 days late.

**Fix.** Before the switch to format 3, a date from an earlier release moves the store's time up, as far as the reader's own calendar agrees. That takes two calendars, so one wrong one still
expires nothing. After the switch no old node can write, and old dates are no longer followed: one that was left a year ahead would otherwise let any wrong calendar through for that year.

**Test.** `an_earlier_releases_write_to_a_store_that_was_long_idle_is_erased_in_time`, which failed before.

**Cost.** A write that is under way when the time jumps by over a week gets one 503. If no old node writes or hears a poll after the upgrade begins, the idle time before it counts as an hour.
