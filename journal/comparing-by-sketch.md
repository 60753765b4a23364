# Comparing by a sketch

**Problem.** A tablet that had been away for over 23 days fetched the digest of every record in each changed cell: 16 MB for a region of 2M. Those lists were stale at its
next visit, so with short visits it never caught up. `visits_a_month_apart_add_up_though_every_cell_changes_between_them` showed it, with 100 changes a month among 10,000 records.

**Options.** The sizes are calculated for 2M records in 2,048 cells, of which `d` differ. Only the last was built.

| Option | `d` = 100 | `d` = 20,000 | Against it |
| --- | ---: | ---: | --- |
| Lists of digests | up to 16 MB | 16 MB | |
| Each record knows the version that wrote it | 1 KB | 160 KB | Deletes need tombstones for ever, which erasure forbids. It needs a new stored format, and a replica that is exactly some earlier version of this history. So it serves no repair, restore or partial download. |
| Hashes of small buckets, then lists of those that differ | 160 KB | 2.3 MB | It grows with the square root of the region. |
| A rateless invertible Bloom lookup table | 6 KB | 720 KB | The cloud reads the cells once, as it did for lists. |

A symbol has a key, a digest, a cell and four bytes of hash. It has no count, since the tablet can look up whether a member is its own. With the keys, the tablet
can put the target's members in order, so the requests for records and the check against the table stayed as they were. A sketch that decodes wrongly fails that check, and lists follow.

**Lists stay** for when over about an eighth differs, where they are shorter, and for tablets of 0.2.0.

**Epochs.** A tablet that was away for a month has nearly always missed a retrain, which [moves 29% of the records](epochs.md). With cells in the sketch each would
differ twice, which costs more than lists. So across epochs the sketch leaves cells out, and a list of cells follows, at 11 bits a record: 2.8 MB. A pack's moves take two bits, but only
because the cloud knows the old cells. To lose that term, a replica would have to prove a version without knowing its records' cells.

**What it gave up.** A cut list served a later version if its cell hadn't changed, and a cut sketch serves none. Weekly retrains left few such cells.

## What a comparison fetches

| It fetches | Which is | When | Cost |
| --- | --- | --- | --- |
| the table | each cell's state, and each anchor's hash | always | about 14 bytes a cell and 12 an anchor |
| a *sketch* | the first symbols of a rateless invertible Bloom lookup table of those cells' records. The device subtracts its own records, and asks for more symbols until the difference decodes. | unless it would be longer than the member lists | 30 to 70 bytes for each record that was added or removed |
| a cell list | each record's cell, in key order | with a sketch, if the epoch has changed | 11 bits a record with 2,048 cells |
| member lists | each record's digest | if too much differs for a sketch. Tablets of 0.2.0 always use these. | 8 bytes a record |
