# A listing missed both a name that was replaced and its successor

**How it showed.** An independent tester promoted corrections with no cursor while another reader paged through the feed. On a folder store one in 1,000 was skipped though it had been read, and 19 of 20 on a slow disk.
Reading the code for siblings found a worse one: a backup could miss every checkpoint of a collected log. It succeeded, and the copy's region could not be opened.

**Cause.** A folder is listed in two steps, names and then metadata. A note or a checkpoint that is replaced in between is in neither. No bucket promises a snapshot either.

**Fix.** A reader now also overwrites `read/latest`, before it removes a note. Whoever lists the notes reads that afterwards, and takes the highest count. The numbered notes stay, as a slow node can take `latest` back.
A backup checks that its copy of a collected log has a checkpoint at or after the floor, and otherwise copies that log again.

The other listings were read too. Floors are never removed. A node that finds no checkpoint notices that by the floor, and looks again. Blobs and marks go only after a floor has risen, which a backup checks. A heartbeat keeps its name.

| Option, on paper | Why not |
| --- | --- |
| List again if a name has gone | It never ends beside a steady reader, and mends only folders. |
| Remove only notes that are acknowledged | A feed that nobody acknowledges would have a note for each page. |
| The promotion pins the notes while it lists | It is exact, but each page lists twice, and a killed node leaves its pin. |

**Tests.** `a_correction_that_has_been_read_is_promoted_while_another_reader_moves_on` and `a_backup_has_a_checkpoint_though_each_that_it_listed_was_replaced_meanwhile` failed before. `a_slow_reader_takes_back_no_later_read` guards the other half.

**Cost.** One more small read for a page or a promotion with no cursor, and one more write, beside the other, for a page that reaches new captures.
A skip now takes a listing that misses and, during that listing, a third node's late write of an old count.
