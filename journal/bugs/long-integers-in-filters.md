# A filter on a 20-digit number matched its neighbours

**How it showed.** A filter for one SIM card's number found a hundred. An independent tester of the clients found it.

**Cause.** Integers of over 64 bits became floats, both in a filter and in the field index.

**Fix.** A filter is parsed from its text, and the key of such an integer is the float below it and then its digits. This release rebuilds the field index anyway.

**Test.** `integers_of_over_64_bits_are_compared_exactly`.

**Cost.** `1e23` no longer equals the integer with 23 zeros, since that float is a little less.
