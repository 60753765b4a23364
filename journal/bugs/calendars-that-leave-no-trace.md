# Wrong calendars that leave no trace

**Found by** a model of the order of writes, and by independent tests of [the dates](../dating-opens.md).

Each case is a pair of histories that leave every party the same bytes, and whose right answers differ. So no rule gets both right.

The earlier write can still win in each. But [the conflict is listed](../listing-conflicts.md), and its loser can be read. The tests, which once demanded that the later write wins, accept that too.

## A slow calendar that is set right across a reboot

A name is enrolled on Monday. Folder A adds a key on Thursday at noon, and syncs. Folder B has heard nothing since Monday. It syncs on Friday with a right calendar, after a reboot, and has a delete of that key stamped Tuesday.

1. B wrote on Tuesday with a right calendar, and was mislaid. The add must win.
2. B wrote on Thursday evening with a calendar that was two days slow, which was then set. The delete must win.

B's disk has the same calendar, running time and known times in both, and a boot's name is random. The cloud has had the same requests at the same times.
The rule gets the first right, as that has no wrong calendar. Release 0.3.0 gets the second right, and the first wrong. The delete that loses counts in `overruled_writes`.

All the evidence that there can be is used: the second history comes out right if the stamp is from before B's last contact, its bundle or [its name's enrolment](date-from-before-the-enrolment.md), if the calendar is still slow, or with no reboot.

**Test.** `a_correction_wins_or_is_listed_if_its_slow_calendar_showed_a_time_at_which_it_could_have_run`.

## A fast calendar on a folder that never synced

B's delete is stamped 12:00:10, and A's add is from 12:00:05. At B's first sync, after a reboot, its calendar is 10 s fast.

1. It was fast all along, so the delete is from 12:00:00. The add must win.
2. It was right, and has jumped since. The delete must win.

Each has one wrong calendar. The rule gets the second right, as 0.3.0 does. A folder that has synced before [can tell](steadily-fast-lost-tablet.md).

**Test.** `a_steadily_fast_tablet_that_never_synced_loses_or_is_listed`.

## Three clocks that are far apart

The calendar is five minutes behind the store's time, and the node an hour ahead of it.

1. The store's time is right, and the node is fast.
2. The node is right, and the store's time has missed an outage of an hour.

After a reboot the node can't tell these apart, as [the store's time](store-time.md) explains. The rule takes the later time, which loses no correction, and lets a lost tablet win as 0.3.0 does.
A node that has not rebooted does know that there was no outage, and could say so. That was not built.

The same goes for a calendar that is only seconds behind, if the tablet has rebooted since it saw the node and the store agree. It [may have missed that outage too](slow-tablet-bore-out-a-lagging-store.md).

**Tests.** `tests/faults/tablet/slow_tablet_believes_one_fast_node.py` and `tests/faults/tablet/rebooted_slightly_slow_tablet_believes_one_fast_node.py`.

**An independent reader** couldn't refute the first two cases. Against the third it noted that a tablet which has not rebooted can see, by its steady clock, that the store's time has missed no outage since it agreed with the node's.

That was built, in the number that the folder already keeps, and `slow_tablet_believes_one_fast_node.py` passed. It was undone, since the tablet sees the same in a third history: the node and the store were both an hour slow, and the node has been set right.
Its correction of another folder's capture was then dated an hour back and lost, which 0.3.0 gets right. Both histories have two wrong calendars. `a_slow_tablets_correction_wins_in_a_store_that_began_behind` failed with the change, and holds that case.

## A store that no calendar bears out

The store's time is a day ahead, and dates the name's writes. Folder B wrote ten minutes ago by its steady clock, and A's write is eight minutes old by the store's time. The node has restarted since.

1. The restart took no time. B is a lost tablet, and A's write must win.
2. It took five minutes that the store's time has missed. B corrected A's write, and must win.

The rule [gets the second right](uncounted-outage-dated-back.md), as 0.3.0 does. After a reboot that also set its calendar, the node can't tell them apart.
After other restarts it could, but the store would have to keep a record of every gap, which nodes of 0.3.0 don't add to. That was not built.

A right store looks the same if the node's calendar is over a minute slow, and the lost tablet's is over a minute off. If that tablet is fast by more than the time between the two writes, it wins with no restart, since its calendar may be the right one.

**Tests.** `a_lost_tablet_loses_or_is_listed_in_a_store_that_is_ahead_across_a_restart` and `a_lost_tablet_that_is_an_hour_fast_loses_or_is_listed_at_a_slow_node`.
