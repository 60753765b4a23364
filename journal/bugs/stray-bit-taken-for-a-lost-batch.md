# A stray bit was taken for a lost batch

## The bug

A power loss tore a batch in one file of the journal, and a bit flipped in the blank end of the other. An open took any bytes after the last batch
of both files for a batch that both had lost. It then scanned the logs for adds with no entry, and found a capture that the cloud had deleted and that
the table had rightly forgotten. That capture was searched again until the next sync. The simulator found it.

## The fix

An end counts as a part of a batch only if it has more than eight bytes that aren't zero. Any stray byte still makes the open write both files anew.

If both files really lose the same batch, such a capture can still come back until the next sync. The status reports that damage.
