# Rebuilds made no spilled copies

## How it showed

After [the fix for new topics](new-topics-were-missed.md), a full tablet used 70 MB less disk, which nothing explained. Its scattered queries got 0.972 where they had got 0.975.
No release had this.

## Cause

That fix spills no copy to a loose leaf. A rebuild's centroids are made as those of loose leaves are, and lost that mark only after the rows were assigned.

## Fix

They lose it before.

## Test

`a_rebuild_spills_copies` found none without it.

## Cost

The disk is used again. The timings in [small topics](small-topics-after-a-rebuild.md), and its table, were taken without spilled copies.
