# `get` gave another region's record

**How it showed.** `import` numbers each region's records from 0, so a tablet's two regions have the same ids. `get(hit.id)` gave the first region's record, whichever the hit was from.

**Fix.** `get` takes a region. Without one it is a conflict if two regions have different records of the id. Equal ones are no conflict, or every `get` would fail during a move to a copy of a region.
Each region codes a vector in its own way, so records count as equal by their payloads and the fingerprints in their codes. A chance match of those 16 bits can only name the wrong region for the same payload.

**Test.** `an_id_with_different_records_in_two_regions_needs_its_region`.

**Cost.** A `get` without a region looks in every region, and not only up to the first that has the id.
