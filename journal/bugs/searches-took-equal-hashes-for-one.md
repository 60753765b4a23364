# Searches took two things with one 64-bit hash for the same

**Found by** a review of the fix for [colliding hashes](colliding-hashes.md). A birthday search of under a minute then gave a pair for each case.

**How it showed.** Paging left out the second of two ids, and `group_by` the second of two values. `match` passed a record for another word of over 24 bytes, or for the words of another field.

**Cause.** Cursors, groups and the word index knew each by an unkeyed xxh3 of 64 bits.

**Fix.** The word index uses 128 bits of BLAKE3. A search knows a hit or a group by the old hash and by 57 bits of a BLAKE3 that also covers the query. A pair must collide in both, and then serves for one exact query alone.

Nodes of 0.3.0 still read such a cursor, since to them the new hashes are those of other hits. A cursor that one of them has made or continued keeps the old hash alone, to its last page.
A random key for each search would be stronger still, but equal searches of equal data would no longer give equal answers.

**Tests.** `pages_show_both_of_two_ids_with_one_hash`, `two_values_with_one_hash_are_two_groups` and `long_words_and_fields_with_one_64_bit_hash_are_told_apart`.

**Cost.** A cursor is twice as long. After 20,000 hits and groups it drops the old hashes, so as to stay under 430 KB, and a node of 0.3.0 then refuses it. A long word takes 8 more bytes in the word index, which tablets make again with no download.
