# Some near-ties were excused though they could be mended

**How it showed.** A review of the promises: 100 hidden hits, a weighted category, weak directions, near-duplicates in several regions and rare shells under l2 got a recall of 0.78 to 0.94.

**Cause.** Codes were held to 350 bytes.

**Fix.** [Two spare bits, and an outstanding dimension kept](../near-ties.md#paying-for-the-kinds-that-can-be-mended), which also says what is still open. Shells needed [one more rule](../scattered-shells.md#what-mended-it-later).

**Test.** `crates/codec/tests/codec/near_ties.rs`, `a_shell_that_is_one_in_fifty_of_the_new_records_under_l2_keeps_recall` and `a_rare_shell_among_far_wider_clusters_under_l2_keeps_recall`.

**Cost.** 96 more bytes for each new record of 384 dimensions.
