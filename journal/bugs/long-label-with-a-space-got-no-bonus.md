# `BREAKER-7613` gave `BREAKER 7613` no bonus

**How it showed.** Beside a vector, that record ranked no higher than one with `7613 BREAKER`.

**Cause.** A label of over six letters gets no joint term across a space, and nor does a stop word. The ranking took both for prose.

**Fix.** Only a stop word makes prose. The search already read such payloads, and they now get the point of a code inside a longer word.

**Test.** `a_code_with_a_long_label_and_a_space_comes_before_the_nearest_records`.

**Cost.** None in time. The bonus is 1 and not 16, which would take a term for every word before a number.
