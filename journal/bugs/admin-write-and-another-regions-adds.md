# An admin write ended captures that waited behind another region's

**Found by** an independent test of the core.

**How it showed.** Short syncs sent a tablet's newest captures for one region before its older ones for another. A delete in the second, or its deletion, then beat captures that the cloud had never seen.

**Cause.** The write took the tablet's highest time in any region.

**Fix.** It takes the highest time in its own region. An upsert or an import also beats the tablet's deletes elsewhere, which are all that can still come from there.

**Tests.** `an_admin_write_loses_to_an_unsent_add_though_a_newer_one_has_reached_another_region`.

**Cost.** A checkpoint has one more number for each tablet. After one of 0.3.0, every earlier write counts as a delete for this.
