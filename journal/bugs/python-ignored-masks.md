# Python read the values under an array's mask

**How it showed.** An independent test of clients gave it as a lead. A vector whose -9999 was masked as missing was saved and searched with that value.

**Cause.** NumPy's conversion to a plain array drops the mask.

**Fix.** A vector with a masked value is refused.

**Test.** `test_a_masked_value_is_refused_and_not_read_from_under_its_mask`.

**Cost.** None.
