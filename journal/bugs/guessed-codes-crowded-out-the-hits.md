# Guessed codes crowded out the right hits

**How it showed.** `630A breaker trips under load` gave the assets EQ-6300 to EQ-6309, and not the record with that note and the query's own vector. Among 10,000 base64 thumbnails, an unrelated photo came first for 87 of 90 codes such as `K12`.

**Cause.** Every record with a code one typo from the query's got 4 points, against under 1 for the vector and all words. And base64's `+` and `/` cut it into runs too short to count as hashes, whose pieces were indexed as codes.

**Fix.** Beside a vector or other words, four hits keep a typo's bonus. When a fifth comes up, the search runs another round without that bonus. A correction also weighs as the commonest word, since a rare word can bring in any record.
Base64 is read without its signs, which makes it one hash. It is told from paths and lists by how often a capital follows a small letter, and by how few signs it has.

**What was dropped.** A list of units would mend `630A` but not the next kind of number. No bonus for corrections with many holders would lose a mistyped asset that has twenty photos.
Indexing no long string without spaces would lose the codes in URLs and pasted lists.

**Tests.** `crates/index/tests/storage/guesses.rs`, `rating_passes_for_a_mistyped_asset_code.py` and `thumbnail_passes_for_asset_codes.py`. The two models of words and the simulator's check follow the new rule.

**Found since.** The `=` of `topOilTempC=85` passed for padding, and now doesn't, as a letter or digit follows it (`reading_with_an_equals_sign_passes_for_base64.py`).
One `kV` made a long path in capitals base64, which now needs a quarter of small letters (`path_in_capitals_passes_for_base64.py`).
That rule left out data with many zeros, and among 3,000 such payloads an unrelated record came first for 66 of 90 codes. Zeros give `A`, so a tenth of `AA` now does as well, with at most one sign in 24 bytes (`base64_of_data_with_many_zeros_has_no_asset_codes`).

**Cost.** A search with over four guessed hits takes two rounds. A page of up to four hits can still be all guesses, since a real typo must come first. Base64 of under 128 characters with no padding is still split, as it may be a path.
