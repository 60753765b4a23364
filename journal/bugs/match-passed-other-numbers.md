# `match` passed other numbers

**How it showed.** An independent test of queries: `4kV` passed `0.4kV`, `6350` passed `6.350`, and `feeder 1 10kV` passed `feeder 7 110kV`.

**Cause.** Three guesses. A fraction was a piece of its own. A point before three digits was taken to group thousands. And any neighbouring words of a query were tried as one code.

**Fix.** A number with its decimals is one piece, whatever their count, and `match` joins words only where a letter meets a digit.
That alone would have lost `1,500`, the list `7613,7614` and `ARR-7613.2.jpg`, which no rule can tell from fractions. So a payload with one of those is split in both ways.

**Test.** `match_passes_no_other_number`, and `a_point_or_comma_that_may_be_no_decimal_one_is_read_both_ways`.

**Cost.** A query has one reading. So `1,500` no longer finds `1500`, and a `match` of `17424 580` no longer passes `17424580`.

**What the first fix broke.** An independent test of it found codes hidden in `2025-03-15,7613,ok`, `ARR 7613.2.jpg` and `TX-12.1`, and before a Chinese comma. Those have a second reading too now.
