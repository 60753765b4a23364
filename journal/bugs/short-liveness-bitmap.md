# One flipped bit made filtered searches panic

**Found by.** An independent test of the index.

**How it showed.** With the last chunk of a replica's liveness bits damaged, a search whose filter passed only captures panicked, also after a
restart.

**Cause.** The bitmap ended where its last sound chunk did, while the shards went on.

**Fix.** It is padded to the last row when it is loaded.

**Test.** `a_filter_that_passes_nothing_survives_the_loss_of_the_last_liveness_bits`, in `crates/index/tests/storage/passing_errors.rs`.

**Cost.** None.
