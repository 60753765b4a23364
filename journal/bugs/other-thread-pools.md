# Adds hung in an app's own rayon pool, and in a forked child

## How it showed

Adds from a parallel iterator never ended. Nor did an add of 300 vectors in a forked child, on a device of its own.

## Cause

A rayon thread that waits for another pool runs its own pool's next task meanwhile. That was another add, which needed
the lock that the first held. And a plain index computed on the global pool, which a forked child inherits without its
threads.

## Fix

All of a device's computation runs on pools of its own. A thread of any other pool hands the work over through a plain
thread, and so only waits.

## Test

`process::adds_from_the_apps_own_pool_end` and `process::adds_and_opens_leave_the_global_pool_alone` in the device's
tests.

## Cost

A plain index that takes a large add starts a thread for each core, and keeps them until it closes.
