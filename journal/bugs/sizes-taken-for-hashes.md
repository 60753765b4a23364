# `M12` missed `M12x50mm`

**How it showed.** An independent test of queries: sizes and types of five parts were found only whole.

**Cause.** Any word in which letters and digits take five turns was taken for a hash.

**Fix.** A hash also needs 20 characters. Splitting hashes too was rejected by arithmetic: among 2M hashes of 32 digits, about 120 have any given number of four digits, and each would rank as that code.

**Test.** `a_size_or_a_type_is_found_by_its_parts_and_a_hash_only_whole`.

**Cost.** The groups of a UUID get more terms. That was not measured.
