# One file of an index that couldn't be opened kept a tablet from opening

**How it showed.** With a folder, a looping link, a damaged inode or another user's file in the place of any file of a replica, or of a reserve, every open failed.
The tablet searched nothing and uploaded nothing, though all that such a file holds can be downloaded again.

**Cause.** A missing file and a bad sector counted as damage, but any other error of an open was passed on.

**Fix.** The blob store takes an error that lies with one file as the loss of that file. The rest of the index is searched, answers say that they are incomplete,
and the next sync fetches what is missing. Such a file's number isn't used again, and a journal goes on with one mirror if the other can't be replaced.
Reserves and staged downloads are replaced. Starting the whole index afresh, as the index of captures did, would have left an offline tablet with no records for the sake of one file,
and needs that file to be removable. A lack of memory or of descriptors still fails the open, since it says nothing of a file.

**Test.** `no_file_of_an_index_that_cannot_be_opened_keeps_a_tablet_from_opening` and `a_file_of_an_index_that_cannot_even_be_removed_costs_no_capture`.

**Cost.** Records are downloaded again where a change of owner would have brought their file back. [Folders](unusable-index-folders.md) needed a fix of their own.
