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

That left the case in which the process dies within two seconds of such a call, and several bits of one entry then
change. So a call that has 512 zero bytes in a row now saves the ledger before it returns.

## What lost

Masking the vectors, so that no sector is ever blank, was weighed. It needs a new format, and does nothing for logs that
exist.

## Test

`damage_to_a_call_of_vectors_with_many_zeros_is_not_taken_for_a_torn_write` and
`a_blank_sector_in_the_last_call_is_damage_once_upkeep_has_seen_that_call` in the device's tests.

## Cost

One more save of the ledger after each burst of writes, and three syncs in place of one for a call of such vectors. An
open hashes a suspect entry once for each of its bits.
