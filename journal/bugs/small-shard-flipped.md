# A bit that flipped in a filter shard after its check hid matches

**How it showed.** In the simulator, a filtered search lacked three records and said that it was complete. The bit lay in a small shard
among the short-lived blobs. The simulator excused the same in the filters' own files.

**Cause.** A tablet checked a shard only when it first read it.

**Fix.** A shard below 16 KiB is checked by every search that reads it, and the simulator's excuse is gone. Larger shards, which the
simulator's regions don't reach, are still checked once, as the promises allow.

**Test.** `a_bit_that_flips_in_a_small_shard_after_its_check_hides_no_match`.

**Cost.** A filtered search hashes up to 16 KiB for each small shard. Not timed.
