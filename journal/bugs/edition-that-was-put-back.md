# An edition that was put back cost its successors their blobs

**How it showed.** A developer's reading, and then a test. The newest edition is damaged, the region publishes past it, and the operator copies it back from a backup, as the manual says. `verify` then reported another history, and a collection deleted blobs that later editions need.

**Cause.** A collection keeps what the oldest kept edition needs, because all later ones descend from it. They don't descend from one that was passed over.

**Fix.** An edition that follows a stand-in has no parent's digest. The one before it is never taken for the oldest, and `verify` accepts that break in the chain.

**Tests.** `an_edition_that_is_put_back_after_it_was_passed_over_costs_the_region_no_blob`.

**Cost.** A collection reads one more edition.
