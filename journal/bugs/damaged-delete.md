# One flipped bit undid a delete

## How it showed

A bit flipped in the log entry of a tablet's delete. The record was back on that tablet, and stayed on every other.

## Cause

The entry was the only place that had the delete's key. The simulator excused every write near damage, and so never saw
it.

## Fix

Each segment's deletes have a second copy in a file of their own, synced with the log. Reads and opens fall back on it.
For a log of an older release, an add that the ledger has as deleted, with a destroyed write after it and no later write
to its key, is deleted again. The simulator now excuses only captures.

That did too little for deletes with no copy, as every older release wrote them. One that the ledger hadn't seen was
undone, and one in a closed segment never reached the cloud. Now a single flipped bit in a delete is found and flipped
back. After worse damage, the summary's hash of the key is matched with an earlier write or a record of the region, and
the delete is logged again.

The simulator later flipped a bit in a delete's copy, and then made its segment unreadable before the ledger had seen the delete. The record showed again. A flipped bit
is now mended in the copy too. That also saves a delete which an open accepted from its copy alone, after a crash. It used to stay pending for good, as a write that the disk
wouldn't give, and still does if worse damage destroys that copy.

## What lost

Keeping the keys in the ledger was weighed. That is rewritten whole at each save, so many deletes made offline would
take quadratic time.

## Test

`a_delete_outlives_damage_to_its_entry`, `a_delete_holds_while_its_segment_is_out_of_reach_and_its_copy_has_a_flipped_bit` and `a_destroyed_delete_with_no_copy_is_sent_if_anything_else_has_its_key` in the field tests.

## Cost

A delete syncs two files where it synced one, and the first of an open or a segment also syncs the folder. On a disk
with no room for the copy, it has only one.
