# One failed open erased a sound file of a replica

**How it showed.** An independent tester of the tablet made one `open` fail once, with `EIO` or `EACCES`, as the tablet started. The tablet removed that file, and offline it then had as few as 0 of 3,000 records,
in answers that said `complete: false`. Commit c35b7ec failed that start, and kept everything.

**Cause.** [The fix for files that can't be opened](unusable-index-files.md) took the first such error for the loss of the file, and the open committed the repair.

**Fix.** A device tries 32 times to open a file of an index, or to list its folder, before the index hears that it is unusable. A running tablet opens its files again by name, and tries as often.
With that alone, the tester's script still lost records on a disk that failed half of its reads: compaction read a page twice, and then copied it as zeros. A read is now tried as often before it is salvaged page by page.

An error that lasted through all of them still counted as damage. Keeping the file seemed to need a second journal, since the repair's commit forgets where its blobs lay. But an open on a full disk already
commits in memory only. So does one that can't open a segment file now, and so does upkeep after it. The first other change writes a checkpoint, and gives the file up. That is a download, which fetches those records anyway.

A journal that can't be read, or a page that fails during the open, still counts as damage: `records_outlast_an_open_at_which_every_page_is_refused` is expected to fail.
Keeping those repairs out of the journal too was built and run. That test still failed, and so did `an_unreadable_sector_anywhere_is_survived_and_its_file_is_given_up`: a real bad sector must be compacted away, which takes a commit.

**Tests.** `records_outlast_an_open_at_which_their_file_is_refused`, `a_replicas_records_are_back_once_their_file_opens_again`, `a_file_of_an_index_that_fails_to_open_a_few_times_is_kept` and `a_read_that_fails_a_few_times_is_not_salvaged_as_zeros`.

**Cost.** 31 more failed calls for a file that is really unusable, and for each blob or small file with a bad sector. Until its next sync, a tablet with such a file repairs its replica at each open.
