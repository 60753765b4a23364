# `get` and `like` took two regions' records for one

**How it showed.** An independent test of the index: 7 of 400,000 ids with unrelated vectors were answered, and not called ambiguous.

**Cause.** Only a fingerprint of 16 bits was compared.

**Fix.** The two points must also agree within their codes' errors. Two vectors that are closer than that, and share the fingerprint and the payload, still pass for one: a tablet has nothing else of them.

**Test.** `two_regions_unrelated_vectors_are_two_records_though_their_fingerprints_agree`.

**Cost.** None.
