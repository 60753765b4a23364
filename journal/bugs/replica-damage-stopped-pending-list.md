# Damage to a replica failed the list of pending captures

**How it showed.** An independent test of the first fixes of 0.4.0: one bad sector failed every list.

**Cause.** The new check for damaged indexes also covered a list that reads no replica.

**Fix.** That list asks only about the log and the index of captures.

**Test.** `tests/faults/index/one_bad_sector_stops_every_list.py`.

**Cost.** Other lists still fail until upkeep has mended the index.
