# An upgraded tablet keeps a held capture that another folder overwrote before

**Found by** an independent test of [the comparison of two folders](../clashing-adds.md). Release 0.5.0 keeps every such capture.

**Cause.** A folder's first comparison begins at the last slot of its oldest stream, since the cloud keeps no stream's first slot. A twin that wrote only before that slot is taken for one of the folder's own forgotten runs.

**What lost.** Beginning at the log's start would have each of 40,000 upgraded tablets search its region's whole index of ids, and pass for a twin for a month.

**Lead.** The folder could name the time of its oldest kept write. Its forgotten runs were nearly all logged before that.

**Test.** `tests/faults/writes/upgraded_tablet_keeps_an_overwritten_capture.py`, which is expected to fail.
