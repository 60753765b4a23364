# With a vector, hundreds of records that tie on their words lost the best hits

**How it showed.** An independent test of queries: recall was 0.62 with a word in 600 records.

**Cause.** A search ranked only the 256 shortest matches and the 40 nearest records.

**Fix.** A record that is not ranked yet is no nearer than the last one met, so it needs words above some bar to be a hit. The search asks for the nearest of the rows above that bar, which raises it, until none is left. The test for ties is gone, and so is the exception in the manual.

**Test.** `the_best_hits_are_found_however_many_records_tie_on_their_words`.

**Cost.** One more filtered search for a common word, and a few for a sentence. That was not timed.
