# A common word pushed the nearest records out

**How it showed.** An independent test of queries: a word that half of the records have replaced eight of the ten nearest by unrelated ones. Under dot, the very nearest went in half of the searches.

**Cause.** Any word was worth 0.6 at any distance, while the tenth nearest had 0.25. And the scale of nearness had a floor of a 64th of the nearest distance, which under dot is a whole product.

**Fix.** Common words take a record a share of the way to the nearest, and that fades at six times the tenth's distance past the nearest. The floor is measured from the query's distance to itself.
Multiplying the odds of nearness was tried first, by 4 and by 9. Both lifted too few records of the query's own subject for an older test.

**Test.** `a_common_word_brings_in_no_unrelated_record_and_a_rare_one_does`, and `nearness_does_not_depend_on_an_offset_of_all_distances`.

**Cost.** Beside a vector, a rare word now weighs more than all of the query's common ones.

**What the first fix broke.** An independent test of it found that three common words cancelled a rare one, and that with no floor at all a burst of frames turned words off. Both are mended.
It also found that the bug remains when the query is a stored vector, whose distance of 0 stretches the scale. That took [another design](twins-and-bursts-upset-common-words.md).
