# Stepping over an unreadable write lost an add or a delete

## How it showed

An add that met one passing read error, and that the app deleted, never reached the feed: 8 of 85 in a drill. A delete
that couldn't be read was dropped if its key was added again, so a promoted record stayed in the region. `get` gave a
capture without its vector during a read error, and the status listed damage long after the write had been read.

## Cause

A write that uploads had stepped over was logged again only if it was still the last to its key.

## Fix

A deleted add is sent to the feed alone, or for an older cloud logged again together with its delete. An add whose key has an unsent delete is stepped over too, and
both are logged again. `get` fails while the write can't be read, and a write that is read again withdraws its report.

An add whose key has been deleted and then added again has [a file of its own](key-reused-while-unreadable.md).

A capture whose receipt came while it was absent returned as not yet covered, so the back office's next delete of it was
ignored. It now moves the ledger on when it returns.

The simulator's lasting outages found three more. On a brief link a retry carries writes without first asking what the
cloud has, so a write whose reply had been lost was stepped over and arrived twice.
[The tablet now keeps what it has sent](late-upload-doubled.md).
A write that couldn't be read stopped hiding the region's record with its id, so a deleted record
showed. And a wipe missed a segment that had been away when it expired.

An open that missed stepped-over writes took them for confirmed, since later ones were, and a wipe then erased them. They
now stay unconfirmed. And where only some reads fail, an upload tries 16 in a row before it steps over anything.

A sync could end before a write that upkeep had just logged again was sent, since that was noted only after the call. It
is now noted as the write appears. One run of a drill in 15 showed a late capture, and this is the cause that reading
found. No test stages it.

## What failed

At first any stepped-over add that had been deleted was owed. So was one that had already been logged again, which then
reached the feed twice. The simulator found that within 600 seeds.

## Test

`an_add_that_is_deleted_while_it_cannot_be_read_still_reaches_the_feed` and
its neighbours in `tablets::unreadable` and `tablets::outages`, in the field tests.

## Cost

None without a read error.
