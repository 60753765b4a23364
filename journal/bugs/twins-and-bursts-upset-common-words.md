# A twin of the query, or a burst of frames, upset common words

**How it showed.** An independent test of the first fixes: beside a stored vector, a common word replaced nine of the ten nearest by unrelated records. Beside a burst of twelve frames it lifted nothing.

**Cause.** A word reached six times as far past the nearest record as the tenth lay. One twin makes that the whole space, and ten frames make it nothing. Any other rank fails for some size of burst.

**Fix.** Words shorten a record's distance: by seven eighths of its way to the nearest, but by no more than a quarter of its way to the query. That needs no count of neighbours.
The quarter alone lifted too few records in 16 dimensions for an older test. So three spreads are added, up to the nearest's own distance. That is nothing for a twin and for a burst.

**Test.** `twins_and_bursts_of_any_size_neither_bring_far_records_in_nor_turn_common_words_off`.

**Cost.** Beside a twin, a record with all the words can still pass one whose squared distance is a quarter less.

**A sibling.** An independent test of the clients found the same wherever the ten nearest lie far apart: under dot with lengths that vary, 220 of 300 hits were of other topics. The first and the tenth can't tell that from data of few dimensions.
A right angle can, so words now also add at most a half to a record's product with the query. That alone lifted too little among random vectors of 32 dimensions, so they may always add 2.5 deviations of a chance product.
The test is `a_common_word_brings_in_no_other_topic_however_far_apart_the_nearest_lie`.
