# A sync succeeded while a full disk kept captures from being logged again

**How it showed.** In the simulator, a log could be read again, the disk was full, and a sync returned with six readable adds pending.

**Cause.** A sync ignored the errors of recovery, and only the first of an open fails for such writes.

**Fix.** If any is left at its end, it tries once more, and fails with that error.

**Test.** `no_sync_succeeds_while_a_full_disk_keeps_readable_captures_from_being_sent`.

**Cost.** None.
