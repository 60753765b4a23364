# Records with colliding hashes stopped a region's tablets, or outlived their delete

**Found by** an independent test of access and limits.

**How it showed.** A minute of search gives two ids with one key, or two records with one digest. After five such writes, the other tablets of a sharing region never synced again. With a pair that agreed in both hashes, a tablet returned the deleted one and called its version complete.

**Cause.** A pack names what it removes by 64 bits of its id's hash. A comparison took two records with one 64-bit digest for the same, and two cells with one sum too. A proxy's copy of some records, and a node's cached members of a cell, were named by that sum.

**Fix.** A pack removes all the records of a key together. A comparison proves what it keeps with BLAKE3. Tags and caches go by a cell's version. A sketch that can't be decoded no longer stops a first download. [The design](../records-that-collide.md) has the options, and what is still open.

**Tests.** `tests::collisions` of the publisher. `access/five_writes_stop_a_regions_sync.py` and `access/deleted_capture_stays_in_place_of_its_twin.py` show it on the real programs.

**Cost.** A comparison makes about twice the requests for a scattered change, and both sides read and hash the cells that have changed. A step by packs and an unbroken first download without `first` cost the same as before.
