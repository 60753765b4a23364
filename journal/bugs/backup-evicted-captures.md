# A backup's older settings took held captures out of a tablet's searches for good

**How it showed.** A tablet was reassigned after a backup, and met a node on that backup. It left its region, and its held captures were never searched
again, though they were pending, and the restore put it back there. An independent tester of the operator's tools found it. A lower `keep_captures` in
the backup did the same.

**Cause.** Eviction was final, though what caused it may belong to a history that is replaced.

**Fix.** An evicted capture is live again when it turns out to be unconfirmed in a region that has been left, when the receipts start again after a restore, and when `keep_captures`
rises above the limit that evicted it. The first holds for a shared one too. A higher limit brings back no capture whose key another region has by then: a tester of the first fix found that it made a retry of the newer one a conflict.

**Test.** `captures_are_searched_through_a_backups_earlier_assignment_and_after_it` and
`captures_that_a_backups_lower_limit_evicts_come_back_with_the_restore`.

**What lost.** Keeping a former region until its marks were checked would only have closed the gap between two requests of one sync.

**Cost.** After a restore or a higher limit, a tablet may search held captures again that it had let go, if it still has their originals.
