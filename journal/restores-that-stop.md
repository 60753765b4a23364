# Three restores stop though the lost store is sound

**How it showed.** The model test of restores, and reading the code, found them. Each says why it stops, and goes on with `--accept-loss`. None is fixed, and the options were weighed on paper only.

| The case | Why it stops |
| --- | --- |
| The lost store was rolled back to a version that this backup jumped over in a restore of its own. | The backup never had that version. Going back to the one before the jump would also undo the deletes that its restore carried over, some of which the lost rollback kept. |
| The lost store had gone back to an older backup, and the two stores' dates contradict each other. | Only a date tells this backup's own writes from those that nodes added to it. One guess revives deletes, and the other drops later writes. |
| The lost store ran on after a restore, and rolled back what that had carried over. | The restored store may have taken writes on top of it. A new copy of the backup restores whole. |

**Tests.** The three in `restore::branches::known_issues` are expected to fail.

A call that writes no records also has no "once" if a node of an earlier release took its first copy. That node stores nothing of the `Idempotency-Key`, so no later one can tell the repeat from a new call.
`a_repeat_of_a_setting_that_an_earlier_releases_node_took_changes_nothing` is expected to fail.
