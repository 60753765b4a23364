# An add was dropped because its key had been used in a deleted region

## How it showed

A tablet shared a capture, left the region, and came back after the region was deleted and made anew. Adding the capture
again succeeded and saved nothing.

## Cause

The table still had the write as shared, and no receipt tells of a record that goes with its whole region.

## Fix

A shared write counts only while the replica has its record. If a complete replica lacks it, the key is free. If an
incomplete one does, the add is a conflict.

An independent tester of the core found the same in a region that holds captures, if the tablet never left it. There the
tablet also went on returning the deleted region's captures. The cloud now gives each device a receipt for the deletion, which
ends every capture that it had covered, also one that is absent. The check against the replica stays for older nodes.

## Test

`a_key_is_free_again_in_a_region_that_was_deleted_and_made_anew` and
`held_captures_go_with_their_region_though_the_tablet_never_leaves_it` in the field tests.

## Cost

A retry of a shared capture is a conflict while its record is being downloaded again.
