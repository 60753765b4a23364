# A torn delete was reported as damage after an outage

**How it showed.** In the simulator, a power loss tore a delete whose second copy was whole, and its segment was out of reach at the next open. Once it
was back, the status listed damage, and `verify` failed for good.

**Cause.** A torn stretch passed if every number up to the next segment had a copy. That open had left numbers free there.

**Fix.** Numbers that were left free, and that the ledger has no write for, don't count. That covers a torn add too.

The first fix went by the ledger alone, which a second reading of a segment doesn't consult. The simulator then showed blanked adds behind a copied delete that
passed for a torn call, and stayed pending for good.

**Test.** `a_torn_delete_is_no_damage_though_its_segment_is_out_of_reach_at_the_next_open` and the two after it.

**Cost.** None.
