# Late writes of `backup` spoiled a finished backup

**How it showed.** An independent test of the operator's tools: an update failed on damage and cleaned up, and one of its slots then landed beyond a log's end. The backup had a gap. A mark that landed late made a finished backup pass for an interrupted one.

**Cause.** Both took a write that had been given up for one that would never land.

**Fix.** A failed update leaves the logs' ends in `unfinished-writes`. Commands read no further, and the next update removes what lies beyond. A restore [needs a copy](lapsed-updates-slot-lands-late.md). `last-update` outweighs the mark of the run that it names.

**What lost.** Waiting for the writes under way misses those that timed out. Leaving `unfinished-update` in place would keep nodes off a sound backup.

**Test.** The two in `crates/cloud/tests/node/restore/late_writes.rs`.

**Cost.** A few small calls for each run.
