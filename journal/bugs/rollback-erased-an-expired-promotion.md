# A rollback erased the only copy of a promoted capture

**Found by** an independent test of operations.

**How it showed.** A capture was promoted when it was 28 days old, and expired from the feed. A rollback to before that promotion removed its record, held nothing again, and exited with 0.

**Cause.** A rollback holds a capture again only by no longer counting the promotion. That needs the capture's own slot, which may be collected while the promotion can still be undone.

**Fix.** Before it is logged, a rollback looks up the ids that were promoted since its version. If such a record still decides its id and the log lacks its capture, the rollback gets 410, with the earliest version that is safe.

| Also weighed | Why not |
| --- | --- |
| Keep those records | Each node that publishes the rollback would have to agree on them, and one of 0.5.0 wouldn't. A promotion that was the mistake would stay, too. |
| Keep the slots for a week after a promotion | A promotion doesn't name its captures' slots, and every later slot would stay with them, which delays erasure. |

**What is left.** A capture that is held again was acknowledged, so it still expires on its day.

**Tests.** `a_rollback_is_refused_while_it_would_erase_the_only_copy_of_a_promoted_capture`, and `tests/faults/operations/rollback_loses_promoted_captures_that_have_expired.py`.

**Cost.** Once a log has been collected, a rollback reads the entries since its version again, and searches for the promoted ids. A region whose job promotes captures in their last week may have to undo a mistake by new writes.
