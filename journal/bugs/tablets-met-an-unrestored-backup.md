# Tablets synced with a backup before its restore

**How it showed.** Independent testers of the operator's tools started nodes on a backup before `cellsync restore` had run, and each time found something new.
[Held captures were shared](resent-captures-changed-mode.md). A capture that was sent again [undid an import, an upsert or a delete](resent-capture-undid-a-write.md).
A [deleted region was only emptied](deleted-regions-feed-came-back.md). Tablets took [old assignments](tablet-took-a-backups-assignment.md) and old wipes, and a node made [another certificate authority](restore-forgot-the-authority.md).

**Cause.** The node didn't know that its store was a copy. Each earlier fix had the restore repair one effect afterwards, and some can't be repaired: a tablet lets go of a capture once it is told that it is shared.

**Fix.** `backup` leaves the object `unrestored-backup` in its copy, and a restore removes it as its last step. While it is there, nodes answer every device with 503 and name the command, and make no authority.
The manual's second step copies with `backup`, so snapshots and the backups of earlier releases get the mark too.

Earlier releases don't know the mark. If one of them restored the copy or ran on it, the mark would have stopped the fleet at the upgrade, perhaps months later. So it records where the logs ended, and lapses once they go further.
This release first creates `unrestored-writes`, which keeps it in force. Nodes on an untouched copy don't collect, retrain or switch its format.

| Option | Why not |
| --- | --- |
| A node refuses to start | Both released manuals offer a restore through a running node, and a backup is read through one. |
| It refuses the back office's writes too | This was built first, and passed the node tests. But the promise check writes to such a copy before its restore, so operators may too. A restore already puts those writes last. |
| It refuses only tablets that are ahead | An upload doesn't show that, and nor does a poll whose region is unchanged. |
| A poll still gets `Forked` | That reply lists the backup's assignment, and has the tablet send its captures again. |
| A store with no `identity` and no heartbeats is a copy | So is the store of an earlier release whose nodes were stopped cleanly. |
| An old node's heartbeat ends the mark | It removes that as it stops, and an old `restore` writes none. |

**Tests.** Those of `restore/unrestored.rs`, and `a_node_makes_no_authority_on_a_backup_before_its_restore`. Their twins on a snapshot, which has no mark, fail and are expected to.
Tablets of all three releases were run against such a copy, and so were upgrades after each earlier release had restored it or written to it.

**Cost.** A node reads one more object as it starts. A backup lists each log once more. A tablet that is ahead of such a copy reports the 503, where it reported the fork. A store that is moved with `backup` needs a restore, so its tablets compare cells once.

**What stays open.** A snapshot that is put back in place has the very bytes that the live store once had, so nothing in it can say that it is a copy. All of the above is left there, and on a copy that an earlier release has written to.
An early write of the back office still leaves a deleted region only emptied, and can [stop a later restore](restores-that-stop.md). Refusing those writes was the attempt at both.

**That first regressed,** as an independent tester of the fixes showed. Any admin call but a read, even a refused one, made `unrestored-writes`, and the mark then never lapsed. A cloud that an earlier release went on to restore refused every tablet after its upgrade.
I had seen the case of a real write, and let it pass as rare. The mark now has each log's end, and also lapses if a log ends in a later slot without the store's time, as only earlier releases write those.
A node checks that as it starts, and about once a minute. It makes an authority on any copy that has been written to, as that comes before it can read the logs. The test is `so_is_one_that_this_release_had_written_to_before`, and the tester's script failed before.

## A misdated wipe in a very old copy

**How it showed.** Reading the code. If a backup is older than the logs' retention, a restore tells by dates which of its control slots came after the lost store's end. A wipe that the backup had logged under a calendar that was ahead
passed for such a slot, and reached the tablet that had got that name since.

**Fix.** An untouched copy has no such slots, whatever their dates. A snapshot, or a copy that has been written to, still goes by dates.

**Test.** `its_misdated_wipe_spares_a_later_token_though_it_is_past_the_logs_retention` failed before.
