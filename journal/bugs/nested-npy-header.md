# A .npy file of 200 bytes hung an import

**How it showed.** A header with 40 nested brackets was still being parsed after 20 s. An independent test of access found it.

**Cause.** The header's parser backtracks at each level, and has no limit to set.

**Fix.** A header that nests over six deep is refused first.

**Test.** `test_a_deeply_nested_npy_header_is_refused`.

**Cost.** None.
