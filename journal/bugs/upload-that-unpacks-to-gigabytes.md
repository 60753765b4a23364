# One upload that compressed well killed a node at every start

**How it showed.** An upload of 4 MiB of constant vectors at 4,096 dimensions was confirmed. It unpacks to 11 GB, and the node
unpacked it to publish it, again after every restart.

**Cause.** Uploads, and the publisher's reads of the log, were counted in packed bytes. A slot was unpacked whole.

**Fix.** An upload's frames count as a quarter of what they unpack to, if that is more than their length. At 16 MiB so counted the
reply says how far the log got, so a tablet with such vectors still gets them all through. Refusing them would have stranded
honest captures. Reads of the log count unpacked bytes too. A slot of over 32 MB stays packed (`Change::PackedShare`), and a draft
unpacks it a batch at a time. That mends old logs: with one that the last release had confirmed, the node published it within 132 MB.

That was not enough. The first input used one key throughout, so it came to a single record. With 200,000 different keys the node
still passed 2 GB, because they all fall in one cell, and each batch decoded every settled record of that cell. New records are now
coded against a sample of a swollen cell.

**Tests.** `an_upload_counts_at_the_size_that_it_unpacks_to`, `a_slot_that_unpacks_to_many_batches_is_read_packed_and_published_whole`
and `a_swollen_cell_is_thinned_to_what_fits_in_memory_and_no_other`.

**Cost.** A node parses each frame once or twice more, to weigh it. In a cell of over 32,000 records (131,000 at 384 dimensions) a
code may be coarser than its nearest neighbour calls for; the effect on recall was not measured. No format changed.
