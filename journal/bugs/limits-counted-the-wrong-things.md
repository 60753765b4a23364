# The limits of a text and of a cursor counted the wrong things

**How it showed.** An independent test of queries: a typo was not forgiven after four right codes, 24 of 80 pasted codes got no hit, and a cursor was refused after 4,000 hits.

**Cause.** The four typos were spent before any code was looked up. The limits on words and codes counted the index's terms, of which one word has several. A cursor turned groups' values into hits, and added later hits to those.

**Fix.** Every term knows the word that it was typed in, and the limits count those words. The four typos are chosen after the look-up. A cursor keeps its true count of hits.

**Test.** `only_codes_that_no_record_has_count_towards_the_four_typos`, `the_limits_of_a_long_text_count_words_and_codes_as_they_were_typed`, `the_longest_text_overflows_no_score` and `a_cursor_counts_its_hits_apart_from_their_groups_values`.

**Cost.** A long text weighs more terms. Where their sum wouldn't fit in 32 bits, the words' weights get coarser.
