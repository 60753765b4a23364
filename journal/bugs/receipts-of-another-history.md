# A step finished with the receipts of another history

**How it showed.** The store was lost between a tablet's download of a pack and that of its receipts. After the restore the tablet named the lost version, and returned captures
that this version had deleted. An independent tester of the operator's tools found it.

**Cause.** Receipts are asked for by a version's number, and are the one download that the manifest doesn't cover. The restored cloud served them for a number that it had jumped over.

**Fix.** A node serves receipts only up to a version that its own history has published, which protects released tablets too. A tablet also names the manifest in the header
`cellsync-target`, since a store that has gone back repeats numbers. Otherwise the answer is 410, and the tablet polls.

**Test.** `a_step_that_is_cut_by_the_loss_of_the_store_takes_no_receipts_of_another_history`.

**Cost.** About 50 bytes for each fetch of receipts, and one lookup unless they are of the newest version.
