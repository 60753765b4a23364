# An add was dropped as a retry of a merely similar capture

## How it showed

A tablet that had been imaged again reused a key for a vector with a cosine of 0.996 to the old record's. The add
succeeded and saved nothing.

## Cause

With no original left, the add was compared with the record's code, within a fixed tolerance.

## Fix

The code must also have the fingerprint of exactly this vector, as given or as uploaded. Vectors that are held are
compared by their bits, so 0 and -0 differ.

That fingerprint was of the *point*, so an exact multiple under cosine still passed, and so did a vector that differed by less
than the rotation rounds. The project's own tests had that as a known issue. The cloud now publishes a capture's code with the
fingerprint of the vector's own bits, and gives the encoder the point's back, so that it still knows exact copies. Released
tablets don't read the field.

## Test

`a_vector_that_is_only_near_the_shared_record_is_a_conflict`, `a_multiple_of_the_shared_record_is_a_conflict_under_cosine` and
`a_capture_beside_its_exact_copies_has_none_of_them_sent_again` in the field tests, and
`keys::vectors_are_the_same_only_if_every_bit_is` in the device's.

## Cost

A tablet accepts either fingerprint, since codes of earlier releases have the point's. Each has 16 bits, so one in 32,768 near vectors
with the same key and payload still passes, and so does a multiple of a record that an earlier release coded.

## What lost

Answering `Conflict` whenever only the code is left would close that gap. But a true retry would then fail on every
re-imaged tablet, and on any tablet a week after a capture was shared. The released docs promise that it succeeds, and an
app that answers a conflict with a new key would put the capture in the feed twice. That is the common case, so the old bug is the
lesser one. That answer was also built and run: the gap's test passed, and eight field tests of true retries failed, as did 3 of 60 seeds.
No tablet can do better on its own: two vectors with one code and one fingerprint leave it the same bytes, so it must answer both alike. A longer fingerprint would change the length of the codes, by which released tablets tell their width. The gap has a
test in `tablets::keys` that is expected to fail, and so has the multiple, among the tests of each release's frozen store.
