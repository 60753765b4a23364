# An order for each file's name

## The problem

Release 0.5.0 held that a file needs no order, since its name is the hash of its bytes. That is true of puts. It isn't true of shares and deletes.
Independent tests showed a delete by age that erased 129 of 200 manuals just after their puts, a share that brought back 64 of 200 deleted photos, and a slow write that undid a delete.
A confirmed photo has no other copy.

## The rules

Each name has a chain of marks, `marks/REGION/NAME.1`, `.2` and so on. A mark is made by create-if-absent, so one call wins each number.

1. The highest mark alone gives the name's state: held, shared, expired, or deleted for good. No mark is ever removed.
2. A name with no mark is as 0.5.0 left it: whichever of `inbox/REGION/NAME` and `shared/REGION/NAME` exist.
3. Each delete begins a *generation*, which has its mark's number. Copies are written to `NAME.GENERATION`, and only those of the last generation are served.
4. A delete wins its mark first, and then erases the copies of the generations that have ended. No erasure, however late, can reach a later put.
5. A put or a share writes its bytes first, and then wins a mark. If it loses, it looks again. After a delete by age a put begins again, and a share finds the file missing.
   A delete by name beats both, unless it keeps shared files. What they wrote to an ended generation they erase, and so does the next delete of that name, or a delete by age while the copy is new or old.
6. A delete by age tries only the number after the mark that it saw as old. A file's age is that of its highest mark, or of its copy if that is newer, by the store's clock.
7. Only the office's put undoes a delete by name. A tablet's upload is confirmed, dropped and audited.
8. A shared file has its copy under `shared/`, so a lifecycle rule on `inbox/` never takes it.
9. A mark names the last 16 office requests that changed the name. A late copy of a delete therefore spares a later put, and a late copy of a put is refused after a later delete.
10. The caller's key or token is confirmed before each copy and each mark. Erasing what a mark has ended needs no caller.

A node of 0.5.0 knows no marks. While one is known, deletes are refused, so no generation begins, and a new mark says only that the copies which exist are the live ones. Any other mark comes after [a fence](bugs/old-node-wrote-files-past-a-delete.md).
A read also tries the other shelf if the mark's own has no copy. That covers a share by such a node which nobody saw running, and a backup that caught a share halfway.

## Options that lost

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What orders the calls | Marks | A conditional delete. Not every bucket has one, and it wouldn't stop a late write. The region's log would tie files to restores and to a region's deletion. |
| Where a mark lies | Beside its region's other marks. The highest is found by doubling and halving, in two reads for most names. | A folder for each name. One listing would find it, but each file would cost another inode, block and sync, and a listing costs twelve reads on S3. |
| A list's states | Each listed name's marks are read. | A listing of the marks. It grows with all the names that were ever deleted, and shows no mark's content. |
| A long delete | Pages, each in a plain request of a few seconds | A job. Behind a balancer each node ran its own, and they outlived the command and its key. |
| The audit's new actions | A `change`, with the action's name at the start of the subject | New actions. A node of 0.5.0 would take the whole audit for damaged, and its command would fail. |
| A damaged mark | The name fails until the office puts or deletes it. | Going by the mark before. That could serve a deleted file. |

## A wrong guess

At first every delete by name beat a put that was under way, which then counted as the earlier call. The simulator found no order for two of its first seeds.
A delete that keeps shared files would have kept that put's file. So a put now begins again after such a delete, as after one by age.

## What it costs

- Each put, upload, share and delete leaves a mark of about 150 bytes for good, which is a block and an inode in a folder.
- A list reads two objects for each file, and [a delete by age](bugs/delete-by-age-read-every-mark.md) for each old or new one. A read of a file takes two more reads for its marks, and two for the identities.
- A delete has to write, so it fails on a bucket that takes no writes. A folder keeps room for marks.
- A copy with no mark must pass for one of 0.5.0. So a name's first copy shows a moment before its mark, and a held upload that races a first put can hide it from tablets until the put has its own.
- The marks of a name must have no gap. Nodes make none, but a copy of the store that is taken while they run can have one, until its next run.

## The place

The store of files was opened at the node's start, and trusted from then on. So a missing volume was made anew or stopped the start, and a bucket that failed just then was never asked again.
Now each call compares the two identities, opens the place if it isn't open or has failed, and a write looks at the place's identity once more before it is confirmed.
That last look is what lets an operator close a place by removing one object, and then copy all that was ever confirmed there.

A folder of files gets 64 threads at most, whose permits the threads hold themselves, so a volume that hangs can't take the node's pool.
It leaves a tenth of its volume free, up to 2 GiB. A quota for each token lost: it needs a count that all nodes share, and many tokens would still fill the disk.
