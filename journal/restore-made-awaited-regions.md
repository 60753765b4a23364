# A restore made regions that tablets were only enrolled ahead of

**How it showed.** An independent tester of the operator's tools enrolled a tablet ahead of its region, and revoked another whose region was mistyped. After a restore both regions existed. So they missed a later `collection --captures hold`, and tablets could be moved to the mistyped one.

**Cause.** A restore raises the version of every assigned region, in case the lost history began it and a tablet holds it.

**Fix.** It leaves out a region that a whole lost store lacked too, and one that only revoked tablets have. If such a region is made later, it starts above the lost versions like any other.

**Tests.** `a_restore_makes_no_region_that_a_tablet_was_only_enrolled_ahead_of` and `nor_one_of_a_revoked_tablet_if_the_lost_store_is_gone`. Both failed before.

**Without the lost store it stays open** for a tablet that is not revoked. The backup has the same bytes whether or not the region began after it, and if it did, its tablet stays forked until the region has a higher version.
Raising the version of a log that has no name yet was weighed, and not built: a node of an earlier release takes such a log for a used one, and would not give it the collection's capture mode.
`a_restore_with_no_lost_store_makes_no_region_that_a_tablet_awaits` is expected to fail.
