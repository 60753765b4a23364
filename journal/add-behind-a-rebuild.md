# An add waited for the whole index of captures to be built again

## How it showed

After `index/` was removed, an add of one record took 22 to 37 s on a loaded machine, though it had been saved long
before.

## Cause

The open had filled the memtable past its limit, so the add waited for the index, which upkeep held at a low priority.

## Fix

While the index is being built again, an add leaves that to upkeep. Its captures are searched in the memtable or [the
log](captures-beyond-the-memtable.md).

## What failed

At first a large add was left in the log meanwhile. In 2 of 300 seeds the simulated disk then died, and a search missed
captures that the memtable could have held.

## Test

`an_add_leaves_a_long_rebuild_of_the_index_to_upkeep` in the device's tests.

## Cost

Adds don't hold the memtable to its limit until the rebuild ends.
