# Tablets downloaded records that they had, after a rollback or a patch of every payload

## How it showed

A tablet was offline during each of these.

| The back office | The tablet then downloaded |
| --- | --- |
| patched a short field into each of 600,000 records | every code again |
| overwrote 40% of the region and rolled that back | the undone records, and then those that it had before |
| imported records that had the region encoded more finely, and rolled that back | the whole region, in the finer codes |

## The cause

The choice between packs and comparing cells set the size of the stored packs against the size of the region. Both
are only upper bounds. A stored pack has the codes that a tablet is spared when only a payload changes, and a
comparison after a rollback finds hardly anything that differs.

A rollback restored only the records whose content differed. Those that had only been encoded again kept their new codes.

## The fix

Each link now says how many of its pack's bytes are known codes, and how many bytes a rollback removed and brought
back. `is_comparing_cheaper` in `publisher/steps.rs` estimates both ways from that, allowing for what the tablet has taken
of the undone versions.

A rollback across a new encoding of the whole region brings back every old code. The records that it spares are
encoded again among them, so that any neighbour they crowd gets a finer code. It doesn't do so if those records alone would
have had the region measured again, as that could encode it a third time.

Sampling the tablet's own snapshot would have measured the comparison directly. But snapshots are kept for 8 days and packs for 23.

## The tests

In `crates/cloud/src/publisher/tests/undo.rs`: `patching_every_record_sends_no_code_though_the_stored_packs_outgrow_the_region`,
`a_tablet_takes_no_packs_that_a_rollback_cancels` and `a_rollback_brings_back_the_codes_that_a_bad_import_had_replaced`.

## What it cost

A link has four more numbers at its end, which earlier releases ignore. Their links count as saving nothing. A tablet that did take
the finer codes now downloads the region again after the rollback. A few codes that the undone records had crowded stay finer,
unless the whole region was encoded again.
