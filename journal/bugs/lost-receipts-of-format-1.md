# Dropping lost receipts left a 0.2.0 tablet showing a deleted capture

## Problem

So that no lost blob would stop a region, the publisher dropped any lost receipts of format 1. A tablet that hadn't fetched them was then told later versions, and went on showing its own deleted capture.

## What was built

The next version makes the receipts again from the log, for each device whose keys the lost blocks may have held. The region's state says which devices have uploaded in format 1, so a tablet of today's release, or one that is enrolled later, is never affected.

The log doesn't say which ids were records before its first slot, nor which writes won. So a shared capture counts as replacing a record whenever it may have. A needless `Touched` ends only a capture whose id its device has written again.

Where the log or an import's parts are gone, the device gets a gap, and no read of its receipts passes that. The back office's delete of a held capture changes no record, and 0.2.0 kept no timestamps, so nothing else says which id it was.

## Options that were dropped

- **Leaving the lost blocks in the map,** so that a backup could mend them. A lost index spans the keys of most devices, so it would also stop tablets that are in step, or new.
- **Drafting each snapshot again.** That repair has failed by then, and snapshots are kept for 8 days where the log has 30.
- **Telling the tablet that the region was deleted.** It would then hide held captures that are still live.
