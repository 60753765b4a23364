# A second of read errors made a running tablet drop its sound records

**How it showed.** An independent tester of the tablet shortened a loop device for a second, while the tablet searched pages that had been evicted. Its records were gone once the disk
was back, and after a restart, until they had been downloaded again. Answers said `complete: false`. Commit c35b7ec has it too.

**Cause.** [The handler for `SIGBUS`](../bad-sectors.md) puts zeros in a page's place for good. The repair read through the same mapping, so it dropped records that the file still had.

**Fix.** Before any change, an index opens and maps anew each file that has failed, and takes its intact blobs from there. An outage may also last into a repair, or begin during one.
So a change that drops records or anchors, and has met a refusal, is checked at its commit. It fails unless a new file can be written and read back, and each file that failed still can't be read whole.

| Option | Why not |
| --- | --- |
| Map the file over the zeros again | A search could score a blank code, and then find its record intact. |
| Open the index again | After a commit that failed, the disk may hold a change that the caller takes for undone. |
| Read another file to see whether the disk works | The page cache answers. |
| Judge a file by its live blobs alone | A bad sector in its garbage would pass for an outage at every try. |

**Left.** The repair at an open isn't held back, since damage must not fail an open. An outage during the repair of a file that has a real bad sector may take more of that file's records.
A disk that refuses only some regions for a while, and takes new files, looks like one with bad sectors. In each case the next sync fetches what was dropped.

**Tests.** `pages_that_failed_during_an_outage_are_read_again_before_a_repair`, `no_record_is_dropped_while_the_disk_refuses_every_read` and `a_repair_is_not_committed_if_the_outage_that_it_met_has_ended`.

**Cost.** Each change looks at a flag of each file. A file that has failed is read once more, and is still copied and given up, as before.
