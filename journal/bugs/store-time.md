# A wrong calendar expired data early, or never

## How it showed

Every age was one node's calendar less a date from another's, so one wrong calendar was enough:

- A write dated 60 days back left the feed at the next sweep, unread.
- A version superseded by such a write could not be rolled back to (410).
- A write dated a year ahead stopped the erasure of everything logged after it. So did a node that had started a year behind, as it never
  believed a later jump.
- A node that started 40 days ahead erased captures that were minutes old.

## Options

| Option | Why not |
| --- | --- |
| Clamp each date between its neighbours' | It can't tell 29 idle days from a date that is 29 days out, nor help a node that starts ahead. |
| Note at each sweep how far each log has got, and age slots by those notes | It needs a time that runs across restarts anyway, adds six hours to each of three stages of erasure, and makes the rollback window inexact. |
| Date everything by a time of the store's own, the feed and the audit too | After a long outage, or a wrong first calendar, people would read wrong dates for good. |
| Believe a long gap if a second node agrees | Nodes on a folder store share one machine, and so one calendar. |
| **Two dates in each slot** | Chosen. |

## The fix

The store has a time of its own (`context/clock.rs`). It begins as the first node's calendar, and then counts running time. A slot has that
time beside the calendar's, which is now only shown to people. Manifests, epochs, objects of uploads and jobs have only the store's time.
Nodes follow the latest time that they read in a slot or hear in a ping, and save it in `clock` every half hour. A starting node believes its calendar for at
most an hour past that mark, and only for dates that no node has shown before, so restarting in a loop gains nothing.

A store without a mark takes one from its logs' last slots. A date that an earlier release left in the future no longer holds up erasure: its slot
goes with the next one that expires.

## Tests

`storage::calendars` in `cellsync-cloud` plays errors of 40 and 365 days each way, from the start, for one write and after a restart. Four of its
five tests failed before. The fifth, of a node that restarts 800 times, guards the new mechanism.

## The hour that was believed

The promise check found that this hour came off the seven days for a rollback, once for each start with a calendar further ahead. A gap of over an hour is now not believed at all. A shorter one is, and the mark
counts it as unproven, so that the window and the feed last that much longer. A tester found that other nodes took the time at once and that slack only later, so any jump forward now counts as unproven. A fixed hour of slack was tried first, and failed the test that a node which never restarted refuses a rollback after exactly seven days.
`a_restart_with_a_calendar_that_is_ahead_takes_nothing_off_those_seven_days` failed before. A calendar that crept ahead in steps of under an hour, with a restart of the node at each, could still gain more than the slack.
A node now believes no more than the time since the mark by its machine's boot clock, if the mark was left there: `nor_does_one_that_creeps_ahead_while_its_node_keeps_restarting`. With a reboot at each step no clock but the calendar has seen the gap, and that test's twin is expected to fail.

No rule can be right for both. Many reboots of half an hour each, and as many instant ones with a calendar that is stepped by that much, show a node the same bytes and dates. Enough of the first must erase what the second must keep.
Two changes were built, and each made that test pass.

| Attempt | Result |
| --- | --- |
| Believe no gap that only the calendar has seen | Right calendars then lose time at each reboot. One record's erasure went from 37 to 38 days with a reboot each day, and from 36.5 to 41.5 with four. The 46 days have no such slack for a record that is deleted at the worst time. |
| Let the unproven time grow past an hour | That erasure stayed at 37 days in a new store. But the slack never shrinks, so each reboot in a store's life would lengthen its retention for good. And a version is kept for only a day past its window. |

Both harm clouds whose clocks are right, so neither was kept.

## The upgrade of a quiet store

An independent tester of the operator's tools upgraded a cloud that had taken no write for six days. A rollback then got 410 after two days, and a capture left the feed after 26. With 70 quiet days it left within one.
The first new node began the store's time at the last write, and dated its own writes by that. The next write of an old node made the time jump to the calendar, which aged them.

A starting node now counts the time up to an old node's last write, before it writes anything. It makes up no lag that this release has already run with, and a running node follows an old node's dates only within the hour of slack.
Starting at the node's own calendar would be simpler, but one wrong calendar at the upgrade would then erase the feed.

**The first form regressed.** It also went by the store's date on an old node's heartbeat, so that a rolling upgrade would count the quiet time. An independent tester of the fix showed two early erasures.
On a folder that date is the node's own calendar, so one wrong calendar passed for two. And a snapshot that is copied back has today's date on it. Heartbeats no longer count: `the_date_on_an_old_nodes_heartbeat_ages_nothing`.

That tester also found an older bug. If the first new node's calendar was behind, its mark showed no lag, and its restart under the right one made the jump. The first mark now keeps the logs' latest date, and the lag counts from that:
`nor_does_a_restart_after_an_upgrade_under_a_calendar_that_was_behind`.

So the quiet time before an upgrade doesn't count, and this release erases what old nodes write after it that much later.
The jump that was removed erased those in time, and this release's own too early. One time can't be right for both, so it errs towards keeping: `so_is_one_that_follows_a_run_of_this_release_after_the_idle_time` is expected to fail.

`such_a_write_ages_nothing_that_this_release_has_written_there` tests the first fix. In `an_earlier_releases_write_to_a_store_that_was_long_idle_is_erased_in_time` a new node stands in for an old one, and its mark is now taken back, as no old node leaves one.
Until the store has format 3, each start reads the end of every log.

## Cost

Time in which no node runs counts only if it is under an hour, or [a second clock agrees](outage-put-erasure-off.md). So an outage of a cloud on a folder, or the age of a restored backup, puts erasure off by that long. One
machine can't tell such a gap from a wrong calendar, and keeping is the safe side. A slot is 7 bytes longer, which earlier releases ignore. Each node makes one more read and
write each half hour. The first start on a store without a mark reads the end of every region's log. A node of an earlier release still sweeps by its own calendar.

**Still open: one wrong calendar that dates an old node's write.** An independent tester of the last fixes had an old node write while its machine's calendar was 40 days ahead, and upgraded it then. A day later a fresh capture had left the feed. The write's date and the new node's calendar pass for two clocks, though they are one.
It was found in the last check before the release, and no fix was tried. `an_upgrade_under_a_calendar_that_has_misdated_an_old_nodes_write_ages_nothing` is expected to fail.

## No calendar alone

The hour that one calendar was believed for is gone, and with it the latest date that any node had shown. Every gap, however short, now counts as far as two clocks saw it.
This is the first attempt above, and it has that cost: a folder store loses the time of each reboot. A node that stops now leaves a mark, so a clean reboot loses only its own length. What didn't count is summed, and the status says so.
The argument above shows that no rule is right for both cases, and erasing late can be made up for where erasing early can't. `a_calendar_that_creeps_ahead_across_reboots_shortens_no_window` now passes.

Nodes from before 0.2.0 no longer run beside today's, so nothing follows their dates. Their slots age from the upgrade, which ends the early erasure by one wrong calendar. The tests of writes by such nodes after an upgrade went with them.
