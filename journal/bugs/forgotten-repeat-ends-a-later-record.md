# A delete for a region that a restore has forgotten ends a later record there

This is still open.

**How it showed.** An independent tester of the last fixes lent a tablet to a region, moved it back and deleted a capture. The cloud was restored with `--accept-loss` from before the loan. The back office later wrote that id in the other region and moved the tablet there, and the next sync ended the record. Earlier builds keep it.

**Cause.** A tablet now [repeats its deletes in every former region](delete-missed-a-former-region.md). While the cloud refuses that region, the repeat only counts as confirmed, and stays in the log. Once the region takes the tablet again, its marks show that it lacks the delete, which is sent.

**What was tried.** Nothing yet: it was found in the last check before the release. The fix that caused it was kept, since the old bug left deleted records behind with no fault or restore. Dropping such a repeat for good, and not only calling it confirmed, should mend it.

**Test.** `nor_does_it_end_a_later_record_when_the_tablet_moves_there` is expected to fail.
