# Reviewers' keys, lists, and the check of a model

## Problem

A review tool needed a key that could wipe the fleet. The office could find a manual's passages only by paging a search with a dummy vector, which ends after 11,000 hits.
And a cloud took vectors of any model, so a script that was aimed at the wrong one of two clouds spoilt a region in silence.

## A third role, with no new format

Nodes are upgraded one at a time, and the control log names a key's role.

| Option | Why not |
| --- | --- |
| A new variant in the log | A node of 0.4.0 can't decode the slot, and stops. |
| A new optional field | A checkpoint of 0.4.0 drops it, so nodes would disagree. A restore would need a rule to carry it over. |
| A prefix on the secret | It stores nothing, but `keys list` couldn't show the role. |
| A revoked key under a derived hash | The audit and a restore's report would count it as a key. |
| **A read-only key, and an empty name under a derived id** | It is a trick, and needs its comment. |

Names already survive checkpoints and restores, and no user can give an empty one. A node of 0.4.0 sees a read-only key, which errs on the safe side.

## Lists and counts

They use what a search uses: the search replica if it is ready, and else one pass over the stored codes. Both give the order of a tablet's `list`, so a page's cursor works on either, on any node and in any later version.

A filter on the export would have been less code. But it reads the originals, which are three times as large, for every question.

`cellsync delete --filter` lists ids and deletes those, so the log has no new kind of write. The cost is that over 10,000 deletes aren't atomic, and that a record which is patched between the list and the delete still goes.

## The model

The design had a header. A node of 0.4.0 ignores unknown headers, and so would take the wrong vectors during an upgrade, while it refuses an unknown query parameter. A parameter also has a standard encoding for any name.
It is checked in the one place where the key is. At first only a POST named it, so a client for the wrong model could still delete a region. A collection that names no model refuses too, since the older of two clouds is likely to be the one without.
