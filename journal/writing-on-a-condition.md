# The back office can write on a condition

## Problem

An admin write beats all that the cloud has logged for its id. That is right for a write that means the id. But `delete --filter`, and the steps of a change of model, mean the record that they have read. Between the read and the write, a tablet's correction could be confirmed and then ended, with nothing counted or listed. A held correction needed no race at all, since no read of records shows it.

## Choice

A change may have `unless_written_since`, a version. The writer leaves out each id that the log has written since then, and each that has a live held capture. It searches the log first, and then searches the slots that came meanwhile as part of the commit, which holds only if it wins the next slot. A promotion does the same, so both are a `PendingChange`.

The log gets an ordinary change, so no format changes. The answer's `left_out` is read back from that slot, so a repeated request gets the same answer. A node of 0.5.0 refuses the unknown field, and the command then fails.

An import or a rollback since the version is refused with 409, as the log doesn't list their ids.

| Option | Why it lost |
| --- | --- |
| List again after the prompt | The gap between the list and each batch stays, and a slow gateway showed it. |
| Name each record's timestamp | Lists and exports would need a new column, an upsert of a new id has none to name, and only captures' ids have timestamps. |
| Refuse the whole change if any id was written | A busy region would never take a large delete. |
| Ask the publisher which records differ | It doesn't know held captures, nor a write that changed nothing. |

## Cost

A conditional change has a commit of its own, and reads each slot since its version, with the bodies of admin writes and of the named tablets' uploads. Other changes pay nothing.
