# A newer snapshot's old writes undid later captures

**Found by** [a model of restores](../a-model-of-restores.md), in release 0.4.0.

**How it shows.** An older backup is restored with `--accept-loss`, and a tablet adds or corrects a key. A newer snapshot then turns up, and is restored with `--lost-store`.
What the back office had written to that id between the two copies now ends the confirmed capture, though the tablet knew of that write. The capture stays in the feed, and nothing counts the loss. The snapshot need never have served.

**Cause.** Only a copy that `backup` made counted as older than the lost history. Every slot that any other store had alone counted as written after it, and was repeated behind what is carried over.
[The fix for newer backups](newer-backup-after-a-lossy-restore.md) therefore missed snapshots, which the manual allows in their place.

**Fix.** A snapshot's write that is dated before the lost store's lossy restore comes before all that the lost store logged after that restore. Each write is judged alone, so the snapshot may also have served.

**Why dates.** A snapshot's slots look the same whether the live store wrote them before the snapshot was taken or a node wrote them on it last night. The store's time can't order the two stores, as either may have missed an outage.
A write that is dated before the fork, and a restore that is dated in the future, are not believed, and the snapshot's write then wins as before. A calendar that is wrong by less can put two writes to one id in the wrong order.

**Wrong guess.** The first fix went by the date of any restore. `one_wrong_calendar_neither_revives_a_delete_nor_drops_a_later_write` then lost a write. A restore that loses nothing relies on no calendar, and mustn't begin to.

**Tests.** `tests/faults/office/newer_snapshots_delete_ends_a_later_capture.py` failed before. `a_delete_after_a_lossy_restore_follows_a_snapshots_old_upsert_and_precedes_its_new_one` has the wrong calendars.

**Cost.** One more read of a slot for each region that is salvaged. The rule covers writes to ids. Such a snapshot's old settings, and its deletion of a region, still count as the later ones, and the restore names that deletion.
