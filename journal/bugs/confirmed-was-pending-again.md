# A capture that the cloud had confirmed was pending again

## How it showed

The status showed no pending write. After a kill it showed the last few again, until the tablet next reached the cloud.

Looking for other routes found a worse one. If all the confirmed writes of the last stream couldn't be read for a while,
the next upload made them pending, and they reached the feed a second time. If the cloud really had lost them
meanwhile, and no earlier write was kept, they were never sent again.

## Cause

The status counted from memory, and upkeep saved the ledger up to a second later.

An upload asked only about the streams of writes that it could send, and took the newest mark for the end of all that
the cloud had.

## Fix

Each reply to an upload saves the ledger, and writes leave `pending` only after that.

An upload also asks about the stream of the last confirmed write, readable or not. A confirmed write whose stream
couldn't be asked about is *unchecked*: it isn't pending, and is sent again only if its own stream's mark is below it.

## What lost

Leaving the save to upkeep, and holding the count back until then, would have made every confirmation look a second
late.

A disk that takes no write at all can't be helped. What a tablet knows after a restart, before it reaches the cloud, is what its
disk has. That disk is the same whether or not the confirmation came, and if it didn't, the capture must be pending. The only
other choice is to keep it pending before the restart too, and then no sync would ever end on such a disk.

## Test

`tablets::confirmed` in the field tests.

## Cost

Two syncs for each upload that confirms something, where upkeep made them at most once a second.
