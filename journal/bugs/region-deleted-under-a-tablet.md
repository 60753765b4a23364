# A region was deleted while a tablet was moved to it

## How it showed

The two calls were sent together, and both got 200. The tablet erased its old region, and was left with an empty one.

## Cause

Each call checked one log and wrote the other. The deletion looked for tablets in the control log and was logged
in the region's, and the move did the reverse. Checking again after the write can't mend that, since neither
write can be taken back unseen.

## Fix

A deletion is first announced in the control log, in a slot at which the region has no tablet. A move or an enrolment
that sees an announcement logs a refusal of that deletion in the region's log, where one of the two comes first.
Then it checks that the region exists, and commits only if no other deletion has been announced since.

Nothing is locked, so a node that dies in the middle leaves nothing to clear up. The control state keeps one
announcement for each region.

## Test

`of_deleting_a_region_and_moving_a_tablet_to_it_only_one_succeeds` in `crates/cloud/tests/node/regions.rs` pauses
each of the two in its commit while the other overtakes it, in stores of formats 2 and 3.

## Cost

A deletion takes one more slot. A node of an earlier release neither makes nor heeds the announcement.

At first the announcement was a new kind of edit, and so needed store format 3. That left the race open for a day after
every upgrade, with no old node running. It is now a field at the end of the entry, which any format can have.
