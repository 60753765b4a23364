# An update overwrote a backup's sound attachment with zeros

**How it showed.** An independent test of the first fixes of 0.4.0: with one flipped bit in the backup's object of uploads, the restored feed answered 500.

**Cause.** The backup made each attachment anew from its own objects, in case the store's had been made from damaged ones.

**Fix.** A piece that passes its checksum is kept, from whichever side.

**Test.** `tests/faults/restore/update_zeroes_*.py`.

**Cost.** None. The bug was never released.
