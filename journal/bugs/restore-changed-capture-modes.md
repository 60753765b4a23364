# A restore changed capture modes in three more ways

**How it showed.** Tests of a restore against each setting found these.

| What happened | Cause | Fix |
| --- | --- | --- |
| The mode for new regions went from `hold` back to `share` | The lost store's was taken only if the backup had none. | It is taken unless an operator has set one since going back. |
| A region that holds captures shared them for a moment, or for good if the restore was killed then | Each lost change of mode was replayed. | The last mode is set first, and no other. Carried uploads keep the mode that they met. |
| An operator made a region again with `hold`, and the restore set it to `share` | A region's first settings always counted as the collection's default. | They count as chosen if a request made them, unless they are `share` and that is the default. |

**Tests.** `restore/settings.rs`.

**Cost.** One more slot for each region that has anything to carry over.
