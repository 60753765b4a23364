# A delete by age read the marks of every file

**Found by** the author of [the marks](../order-of-files.md), whose test of 100,000 files took over 400 s on a loaded disk.

**Cause.** It read two marks of every name, old or not, to find the copies that had landed after a delete. A nightly job, which deletes a hundredth of the files, spent nearly all its time on that.
In a folder, each page of 2 s also listed the region again, and each read passed through three threads.

**Fix.** Marks are read only for a name with an old copy, with several, or with one from the last two days. So a nightly job still erases a late write at its next run, and a rarer one does so once that is old.
In a folder a page takes up to 100,000 names, and works for eight times as long as its listing took, between 2 and 8 s. Each of a folder's calls takes one thread.

One run of each, of `cellsync files delete --older-than-days 90 --yes` against one node on a busy machine. The folder was in memory, and the bucket was the mock of S3. The young files' ages were even over 90 days, and each count of deleted files was right.
The first two columns are of release builds. The last is of the optimized debug build, so its processor time is too high.

| Files, and how many are old | Measure | 0.5.0 | Before | After |
| --- | --- | ---: | ---: | ---: |
| 10,000 in a bucket, 100 | Calls of the store | 13 | 20,187 | 582 |
| 100,000 in a folder, 1,000 | The node's processor seconds | 0.7 | 41.0 | 2.2 |
| 10,000 in a bucket, all | Calls of the store | 62 | 30,202 | 30,169 |
| 100,000 in a folder, all | The node's processor seconds | 7.8 | 77.6 | 43.2 |

The gain in calls is the first change's alone. That of the last row is the other two's, which were not measured apart.

**What is left.** Each file that is deleted still takes two reads and a create, and in a folder two syncs. That is the price of its place in the name's order. None of these was built:

| Option | Why not |
| --- | --- |
| List the marks, and read only the highest | The listing grows with all the names that were ever deleted, and the create stays. |
| One mark for the region, which ends every copy from before it | Writers would move to new paths, and the delete would erase with no mark of the name. A share that had read its bytes just before would then bring back a file that a read had found missing. |
| A date for the region, before which every file counts as deleted | A store's clock that went back would hide new files, and a delete would no longer stop with its command. |

**Test.** `a_delete_by_age_reads_no_mark_of_a_file_that_is_neither_old_nor_new`.
