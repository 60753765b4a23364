# A partition's decimals became text if one was zero

**Found by** an independent test of [the fix for a partition's codes](partitions-turned-codes-into-numbers.md), which caused it. No release has it.

**How it showed.** Arrow names the folder of a `decimal(18, 10)` zero `x=0E-10`. The import made the whole field text.

**Cause.** Any number with an `E` and no point was taken for a code.

**Fix.** Of those with a signed exponent, only `E-1` to `E-6` are codes, since a decimal of that size is written out. The others are numbers, as in 0.3.0.

**Test.** `tests/faults/clients/partition_of_decimals_with_a_zero_becomes_text.py`.

**Cost.** A text field whose codes all look like `4E-12` becomes numbers, as in 0.3.0. A field of decimals has the same folders.
