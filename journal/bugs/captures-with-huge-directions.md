# Captures that a few huge directions dominate lost recall under dot

**How it showed.** A reading of the journal suspected it, and a new test confirmed it: with eight directions 3,000 times as large as the rest, queries that lack them got 0.85.

**Cause.** Only a region's encoder looked for such directions. A tablet relied on its captures' four spare bits.

**Fix.** Both look for them.

**Test.** `captures_that_a_few_huge_directions_dominate_keep_recall_under_dot`.

**Cost.** Under dot, indexing a group of captures takes about 3,000 more products.
