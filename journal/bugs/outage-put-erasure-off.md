# An outage of the whole cloud put erasure off by its length

**How it showed.** A record was deleted, and then no node ran for 20 days. It was still stored 46 days after its delete, though every calendar was right.

**Cause.** A starting node believed its calendar for an hour at most, as it had nothing to check that against. See [store-time.md](store-time.md).

**Fix.** A bucket has a clock too, and dates each object by it. A starting node compares the date of its probe with that of `clock`, and its own calendar with the one in that mark.
It counts the shorter of the two spans, so no one clock can lengthen an outage. Three things were not obvious.

- **It has to happen before the first write.** A jump ages all that is stored. Catching up later, once a wrong calendar is put right, would expire what was written meanwhile.
- **The first node decides,** by creating `outages/N`. Without that, a slow starter with a right calendar expired a new capture that a node with a wrong one had taken.
- **A restore leaves a mark.** Otherwise the age of a snapshot would count as an outage, and age the captures that were carried over.

A bucket at a loopback address shares the node's calendar, and so is not asked. There and on a folder, the second clock is the time since the machine's boot, from `/proc`, if the mark is from the same boot.
Tools that fake a calendar often shift `clock_gettime`'s boot clock too, so that is not used.

**What can't be fixed.** A folder's dates come from the node's own calendar. A machine that was off for 40 days, and one that restarts with its calendar 40 days ahead, then show the node the very same bytes and
dates. It must erase in the first case and keep in the second, so one of the two has to be wrong, and keeping can be put right later.
The same holds for a bucket when an outage and a wrong clock come together, as nothing says which of the two clocks is right.

An attempt to refute that found only clocks outside the cloud. Tablets' calendars are often wrong and may lie, and an early erasure is a loss, so they can't count. An operator could vouch for the time, but no command takes that word yet.
So the limit holds for what a node can know by itself.

**A wrong guess.** The first test wanted the record gone a day after a long outage. But a region is first written anew, and the snapshot that this replaces is kept for eight days, for rollbacks
and paused readers. No node can take that step while none runs, so erasure took until nine days after the restart. Dropping that snapshot early helps only an idle region: after the first
upload, its version is one that a rollback may ask for during seven days, and it shares its blobs with the deleted record.

Dropping the snapshot early was later built: a collection kept only the last snapshot of the oldest version. After an outage of 60 days, an idle region's record went in 0.5 days, and the test passed. With one write after the restart it took 8.2 days, as before.
It would also take an idle region's snapshots from an export or a backup that is under way, so it was not kept.

**The last nine days.** One of three things has to give: the date of erasure, the rollback to the last version before the outage, or time. Only time is no promise. So a region whose rewrite is 12 hours overdue
publishes what was logged before the outage, is written anew, and only then publishes anything newer. Uploads are confirmed meanwhile. The old snapshots age from when the rewrite was due, but stay six hours for their readers.
A rewrite that fails holds nothing up. The wait was meant to be one copy of the region, and turned out to be [one of every region](erasures-held-up-other-regions-deletes.md). Parts of an import that are staged between the restart and the rewrite may expire within a day.

**Not attempted.** A backup and an earlier release's store have no mark, so the time since their last write doesn't count. Nor does a time in which every node's machine was suspended.

**Tests.** `storage::outages` in `cellsync-cloud`, on a mock with a clock of its own: no real bucket was tried. `an_outage_of_the_whole_cloud_puts_no_erasure_off` failed without the fix, and
`a_node_that_was_slow_to_start_after_an_outage_ages_nothing_that_another_has_taken` without `outages/N`. `an_outage_on_a_folder_whose_machine_has_stayed_on_puts_no_erasure_off` covers the boot clock. After a new boot the status now says what was not counted. `what_fell_due_during_an_outage_is_erased_within_a_day` covers the nine days. `a_restore_marks_the_stores_time` is among the command line's tests.

**Cost.** Two more reads as a node starts on a bucket, and one small object for each outage of over an hour, which stays. Shared captures that pass their 30 days during an outage leave the feed at the first sweep, as in earlier releases.
