# Tablets downloaded records that they had, after a rollback

## How it showed

A tablet was offline during each of these.

| The back office | The tablet then downloaded |
| --- | --- |
| overwrote 40% of the region and rolled that back | the undone records, and then those that it had before |
| imported records that had the region encoded more finely, and rolled that back | the whole region, in the finer codes |

## The cause

The choice between packs and comparing cells set the size of the stored packs against the size of the region. Both
are only upper bounds. A comparison after a rollback finds hardly anything that differs.

A rollback restored only the records whose content differed. Those that had only been encoded again kept their new codes.

## The fix

The snapshot now says how many bytes each of the last 16 rollbacks removed and brought
back. `is_comparing_cheaper` in `publisher/steps.rs` estimates both ways from that, allowing for what the tablet has taken
of the undone versions.

A rollback across a new encoding of the whole region brings back every old code. The records that it spares are
encoded again among them, so that any neighbour they crowd gets a finer code. It doesn't do so if those records alone would
have had the region measured again, as that could encode it a third time.

Sampling the tablet's own snapshot would have measured the comparison directly. But snapshots are kept for 8 days and packs for 23.

## The tests

In `crates/cloud/src/publisher/tests/undo.rs`: `patches_and_rollbacks_are_weighed_however_many_versions_lie_between`,
`a_tablet_takes_no_packs_that_a_rollback_cancels` and `a_rollback_brings_back_the_codes_that_a_bad_import_had_replaced`.

## What it cost

A snapshot is a little longer, as [patches-resent-the-region.md](patches-resent-the-region.md) says. Earlier releases' rollbacks count as saving nothing. A tablet that did take
the finer codes now downloads the region again after the rollback. A few codes that the undone records had crowded stay finer,
unless the whole region was encoded again.
