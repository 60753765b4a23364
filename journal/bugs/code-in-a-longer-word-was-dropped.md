# A code inside a longer word was lost once another record had it alone

**How it showed.** An independent test of queries: `ARR-7613` stopped finding `photos/ARR 7613.jpg`. An independent test of clients met a second form: typos of `BREAKER-7613` outranked `BREAKER 7613`.

**Cause.** A code's pieces stop counting once the code is found, and the index has terms for only some of the ways in which a string can contain it.

**Fix.** The index proposes the rows that have all the pieces in one field, and the function behind `match` decides.
A term for every run of pieces was rejected: it grows with the square of a word's length, and joins neighbouring numbers into false ones.

**Test.** `text_finds_a_code_in_any_longer_word_whatever_other_records_there_are`, and `a_code_is_no_typo_while_a_record_has_it_with_a_space`.

**Cost.** A search looks a code's pieces up again, which once took it from 0.07 to 0.39 ms, and reads the payloads that have all of them.

**What the first fix broke.** An independent test of it found a date taking 413 ms among 120,000 records, since most have its pieces. Payloads are now read only if a piece is as rare as a rare code. Otherwise the pieces count by themselves, so such a record is a hit, but doesn't gain its 1.
