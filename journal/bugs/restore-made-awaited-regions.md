# A restore made regions that tablets were only enrolled ahead of

**How it showed.** An independent tester of the operator's tools enrolled a tablet ahead of its region, and revoked another whose region was mistyped. After a restore both regions existed. So they missed a later `collection --captures hold`, and tablets could be moved to the mistyped one.

**Cause.** A restore raises the version of every assigned region, in case the lost history began it and a tablet holds it.

**Fix.** It leaves out a region that a whole lost store lacked too, and one that only revoked tablets have. If such a region is made later, it starts above the lost versions like any other.

**Tests.** `a_restore_makes_no_region_that_a_tablet_was_only_enrolled_ahead_of` and `nor_one_of_a_revoked_tablet_if_the_lost_store_is_gone`. Both failed before.

**Without the lost store it stays open** for a tablet that is not revoked. The backup has the same bytes whether or not the region began after it, and if it did, its tablet stays forked until the region has a higher version.
A node of an earlier release would take a log that has only a raised version for a used one, and not give it the collection's capture mode. So raising the version without naming the region was tried for format 3 alone. It passed this bug's test, and broke three others:

- A backup leaves out a log with no name, so after a second restore the tablet was ahead of the cloud: `a_tablet_that_awaits_its_region_follows_a_second_restore`.
- The region's first settings were no longer its first slot, and passed for an operator's choice. A lost store that was found later then left it sharing, where it had held: `an_awaited_region_gets_its_mode_from_a_lost_store_that_is_found_later`.
- The deletes that the operator has to make again got 404, as the region didn't exist.

Those are worse than a region that is made early, which `restore` lists, so it was taken out. Making the region and deleting it at once was only weighed: a later restore would carry that deletion over to a newer backup's records.
`a_restore_with_no_lost_store_makes_no_region_that_a_tablet_awaits` is expected to fail.
