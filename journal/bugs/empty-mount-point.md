# An empty mount point passed for a log with no writes

**How it showed.** An independent tester of the fixes left an empty folder in the place of a log with unsent captures. `export --device` wrote nothing and succeeded, `verify` found no fault,
and the tablet opened with no damage. A log that was renamed, as to `north.old`, was as silent at an open.

**Cause.** A kill during a region's first open could leave the same: an index, and a log's folder with no file.

**Fix.** A log now gets its first file before the region gets an index. So an index beside a folder with neither a ledger nor a segment means that the log is missing. `export --device` and `verify` fail then.
An open reports it as damage, and both commands repeat that report for as long as the status lists it.

**What lost.** Failing the open would keep new captures out of a folder that the card will cover. But the same state follows from removing the ledger of a log with no writes, which an error advises,
or the files of a log that is beyond repair. A used folder must open.

**Test.** `nor_is_one_whose_mount_point_is_empty`. Its neighbour had called `verify` with an option that doesn't exist, and so had tested nothing of that.

**Cost.** One more sync at a region's first open. If an earlier release was killed in that open, the report is false, and the commands name the index to remove. If `index/` is gone too, nothing tells.
