# Open: two wrong clocks make an old disk's delete lose

**Found by** [the simulator's seed 3061](open-seeds.md), on d0123720.

**How it shows.** A tablet's search finds a capture that the tablet has deleted. The delete counts in `overruled_writes`, and the id is [listed as a conflict](../listing-conflicts.md).

1. One node's calendar is 10 s fast, and the tablet's is 25 minutes slow. [A slow calendar follows the later of the cloud's two clocks](../../docs/protocol.md#the-present-time), so an add gets a time that is 10 s ahead.
2. The tablet comes back with a disk from before that add, and deletes its id 4 s after it. That open is dated rightly, so the delete loses.
3. The first version that it then installs has the record.

**Cause.** Two of the three clocks that vote are wrong, and the old disk knows nothing of the add. The delete wins under either wrong clock alone.

**A lead.** A region notes a time as [ahead](fast-time-that-had-come.md) only if it passes both of the cloud's clocks, and here the store's time alone would have shown it. That was not tried, as the store's time may lag.

**Tests.** `an_old_disks_delete_wins_though_its_calendar_was_slow_and_a_nodes_was_fast` is expected to fail.
`an_old_disks_delete_wins_or_is_listed_after_a_slow_calendar_has_followed_a_fast_node` holds that one wrong clock does no harm, and that under two the app and the back office are told.
