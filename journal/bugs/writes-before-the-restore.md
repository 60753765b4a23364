# Writes that a backup took before `restore` ran got in its way

**How it showed.** The model test was given four random writes between putting the backup back and running `restore`. About one history in twenty came out wrong.

| What happened | Cause | Fix |
| --- | --- | --- |
| A lost capture or delete was left out, for a later write that had been rolled back | Such writes counted whether or not they still held. | They are weighed against the store's own rollbacks, also when a lost rollback is published. |
| A region that the lost store had deleted kept its held captures, and `promote` took them | A region with later writes stays, and lost only its records. | Every id in its kept log is removed too. |
| The restore was refused over a lost rollback | The region had been deleted since, and with it that version. | Such a rollback is passed over. |

**Test.** `what_a_backup_takes_before_it_is_restored_comes_after_all_that_is_carried_over`.

**Cost.** Emptying such a region reads its whole log. Other early writes have files of their own: [a patch](patch-before-the-restore.md),
[a held capture](held-capture-before-the-restore.md), and [calls about tablets and the collection](calls-before-the-restore.md).
