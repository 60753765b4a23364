# A tablet searched an old region whose deletes it no longer got

**Found by** independent tests of the core and of the first fixes.

**How it showed.** A new token during a move stopped the old region's deletes. So did a series of moves that the tablet hadn't heard of. And `--drop-first` couldn't be taken back, so a later plain move emptied the tablet.

**Cause.** The cloud worked out from the orders alone which regions a tablet still searched.

**Fix.** The control log also keeps what polls have shown: `crates/cloud/src/control/holdings.rs`. A tablet that lacks a new region, and polls an old one with a version that the cloud has published, is served that region again. An empty tablet with a new token can't name such a version. An order to drop ends with the next reassignment, and is given again if the tablet then polls a region that it should have dropped.
Having the tablet drop an unserved region was tried first, and emptied tablets in ordinary moves.

**Tests.** `crates/field/tests/field/tablets/moves.rs`, and `a_new_token_is_served_an_old_region_only_if_it_has_a_version_of_that`.

**Cost.** One control entry for each region of a reassigned tablet. A new token no longer cuts the same tablet off from its old regions: `--drop-first` does. A node of 0.3.0 behaves as before, and its checkpoint drops what the polls had shown.
