# A cut file of the journal and one bad sector revived deleted captures

## The problem

The journal had one copy in each of two files. With one file cut short and the first 4 KB of the other blank, a tablet showed deleted captures until its next sync.
A crash can tear a whole file on a nearly full disk, where snapshots are written in place. Release 0.2.0 had two copies in each file of its ledger, and got this right.

## The options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Leave each file's first sector empty | It passes the test, and only moves the weak sector. |
| A third file | Each delete, confirmation and install takes three syncs in place of two. |
| A page of parity in each file | An open must guess which page is lost, and torn parity looks like damage. |
| Each page twice, side by side | Records cross pages, so an open must copy the journal together, and reads both copies. |
| A second copy in each file's second half | It takes two more writes and no more syncs. |

The second copy needs a fixed place, so each generation has a fixed size, and a full one is replaced by a snapshot. That removed the estimate of the table's size, the growing of files,
and the batch that waited for room. The journal would have doubled on the disk, so its slots were [packed](../device-journal.md#packed-slots).

## What failed

At first only a full journal or the daily check made a new one, so 2,000 expired deletes kept their space for a day. It now also shrinks once the table has halved.

## Tests

`a_cut_journal_and_a_blank_start_in_its_twin_revive_no_deleted_capture`, and `the_loss_of_one_file_and_of_any_sector_of_the_other_loses_no_delete`.
