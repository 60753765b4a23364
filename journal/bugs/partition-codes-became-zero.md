# A partition's codes become zero

**Found by** an independent test of the fix for a partition's decimals, which brought it back. Release 0.3.0 does it too.

**How it showed.** The folders `bay=3E-401`, `bay=4E-402` and `bay=2E-403` all give 0.0, and `bay=3E-02` gives 0.03. The import exits 0.

**Cause.** `has_short_exponent` takes only `E-1` to `E-6` for codes. But a decimal has at most 76 places, and Arrow pads no exponent, so these are no decimals either.

**Fix.** A cell without a point is a number only if its negative exponent is 7 to 76, with no leading zero.

**Test.** `tests/faults/clients/partition_codes_become_zero.py`.
