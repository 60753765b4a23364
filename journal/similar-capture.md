# An add was dropped as a retry of a merely similar capture

## How it showed

A tablet that had been imaged again reused a key for a vector with a cosine of 0.996 to the old record's. The add
succeeded and saved nothing.

## Cause

With no original left, the add was compared with the record's code, within a fixed tolerance.

## Fix

The code must also have the fingerprint of exactly this vector, as given or as uploaded. Vectors that are held are
compared by their bits, so 0 and -0 differ.

## Test

`a_vector_that_is_only_near_the_shared_record_is_a_conflict` in the field tests, and
`keys::vectors_are_the_same_only_if_every_bit_is` in the device's.

## Cost

The fingerprint has 16 bits, so one in 65,536 near vectors with the same payload still passes, as may an exact multiple
under cosine. If the cloud's processor rounds a point otherwise than the tablet's, a true retry is a conflict. That was
not tested.

## What lost

Answering `Conflict` whenever only the code is left would close both gaps. But a true retry would then fail on every
re-imaged tablet, and on any tablet a week after a capture was shared. The released docs promise that it succeeds, and an
app that answers a conflict with a new key would put the capture in the feed twice. That is the common case. The gaps need
the same key and the same payload as well, and what they drop scores like the record that stays: exactly so for a multiple.
A longer fingerprint, or one of the vector's length, would change the codes that released tablets read. Both gaps have
tests in `tablets::keys` that are expected to fail.
