# One flipped bit dropped a whole add of zero-padded vectors

## How it showed

One call added 200 vectors that were padded with zeros. After a kill and one flipped bit, all 200 were gone and no
damage was reported.

## Cause

Nothing showed that the log's last call had been synced. An entry that failed its checksum and had a blank sector
counted as torn, and these vectors have blank sectors of their own.

## Fix

An entry that one flipped bit explains is damage. And upkeep saves the ledger once calls pause, which shows that the
last one was synced, whatever happens to it later.

One case is left: the process dies within about two seconds of such a call, and then several bits of one entry change
before the next open.

## What lost

Masking the vectors, so that no sector is ever blank, was weighed. It needs a new format, and does nothing for logs that
exist.

## Test

`damage_to_a_call_of_vectors_with_many_zeros_is_not_taken_for_a_torn_write` in the device's tests.

## Cost

One more save of the ledger after each burst of writes. An open hashes a suspect entry once for each of its bits.
