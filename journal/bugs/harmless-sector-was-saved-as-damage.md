# A harmless bad sector left the next open incomplete

**Found by** the simulator.

**How it showed.** An open met a bad sector that held nothing in use, and its answers were complete. After another restart they were not, until upkeep had read every record.

**Cause.** The open's commit noted the failed page as damage. Reading the page again cleared that only in memory.

**Fix.** The open commits once more afterwards.

**Test.** `a_bad_sector_that_one_open_has_found_harmless_leaves_the_next_complete`.

**Cost.** One more small commit in such an open.
