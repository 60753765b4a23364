# An add waited for the whole index of captures to be built again

## How it showed

After `index/` was removed, an add of one record took 22 to 37 s on a loaded machine, though it had been saved long
before.

## Cause

An add that found the memtable past its limit waited for the index, which upkeep held at a low priority. It then flushed
whatever the index lacked, on a pool of that same priority.

## Fix

An add leaves the flush to upkeep if the index lacks more than adds have brought, as in a rebuild, a repair or after a
restore. It also does after waiting a quarter of a second for upkeep, as long as the memtable has room. Its captures are
searched in the memtable or [the log](captures-beyond-the-memtable.md), and it fills the memtable on its own thread.

## What failed

The first fix covered only a rebuild that began at the open. An add still waited behind any other long step of upkeep,
and repaired a damaged index itself.

At first a large add was left in the log meanwhile. In 2 of 300 seeds the simulated disk then died, and a search missed
captures that the memtable could have held.

Never waiting was weighed. A bulk load would then outrun the index, so adds still wait for each other, and for upkeep
once 32 MB of their own have piled up.

## Test

`waits` and `an_add_leaves_a_long_rebuild_of_the_index_to_upkeep` in the device's tests.

## Cost

The memtable may hold up to 32 MB while upkeep is slow.
