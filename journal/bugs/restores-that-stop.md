# Three restores stopped though the lost store was sound

**How it showed.** The model test of restores, and reading the code, found them. Each said why it stopped, and went on with `--accept-loss`.

| The case | Cause |
| --- | --- |
| The lost store was rolled back to a version that this backup jumped over in a restore of its own. | The backup never had that version. Going back to before the jump also undoes the deletes that its restore carried over, some of which the lost rollback kept. |
| The lost store ran on after a restore, and rolled back what that had carried over. | The same, with the carried deletes after the backup's end. |
| The lost store had gone back to an older backup, and the two stores' dates contradict each other. | Only a date told this backup's own writes from those that nodes added to it. |

**Fix.** The first two are one mechanism, in `restore/rewind.rs`. The restore logs again those carried removals that the lost history still has, and then rolls back to before them all. A rollback spares ids that are written after its span, so no version
brings such a record back. If an earlier lost rollback holds too, it is that one which is made, and the others are only recorded. Each keeps its true version, as a newer backup may have it. It runs only where a restore used to stop.

Cutting the backup's log at the matching carried delete was my first idea. It misses a delete that was never carried because a rollback had undone it, and it records a version that means nothing in any other backup.
The first form of the fix removed a capture that a tablet had added again, as writes from before an earlier restore's end had no places. The new model test found that at seed 12.

For the third, two things need no date. If no node has run on the copy, all its writes are the backup's: that is so whenever the manual's steps are followed. And the slots up to one that the lost store has carried over came before its restore.

**Tests.** The three in `restore/branches.rs` were expected to fail, and pass. The model test no longer excuses a refusal, and `each_restore_after_a_lost_store_that_has_run_on_carries_over_the_rest` is new. `a_backup_on_which_no_node_has_run_needs_no_dates` has the manual's case.

**Cost.** A restore with a new rollback reads the restored log once more, and a rewind reads the lost one once more.

**What still stops.** The three tests in `restore::branches::known_issues` are expected to fail.

- A snapshot, or a copy that a node has run on, whose dates contradict the lost store's. Its last write may be the backup's or a node's: one guess revives a delete, and the other drops a later write. `cellsync backup` of that copy is taken for the former.
- A rollback to a lost version, if this backup took writes of the back office before an earlier restore that jumped over it. Those lie before that version here. An independent tester showed that one could even have its number, and the restore then succeeded with the wrong records.
- A rewind across a write that the back office made on the restored store before the delete was carried over. One rollback undoes one span of versions, and that write lies within it. A new copy of the backup restores whole.

A copy that `backup` made now has [a mark](tablets-met-an-unrestored-backup.md) that says whether it has been written to. So the first case no longer covers one that nodes have only read: `a_node_that_has_only_read_it_leaves_the_restore_no_need_of_dates`.

Of 3,000 seeds of the model test, with five restores each, one still stopped: a recorded rollback named a version from before a deletion that both stores had carried over. None was wrong, and nor was any of 3,000 of the new test.

## A repeat of a call that an old node took

A call that writes no records has no "once" if a node of an earlier release took its first copy, and no later release can give it one. Take two runs in which an old node sets `share`, and then `hold` is set, and then a new node gets `share` with some key.
In one run the first call had that key, and in the other it had another. The old node stores nothing of the key, so the store and the request have the same bytes in both. The first must change nothing, and the second must take effect.
`a_repeat_of_a_setting_that_an_earlier_releases_node_took_changes_nothing` is expected to fail.
