# A bulk load of many regions took memory for each of them

**How it showed.** Ordinary changes to 300 regions took a node past the 8 GiB that the manual asks for, at about 45 MB a region.

**Cause.** Each region's publisher decoded up to 32 MB of its log, and only then waited for one of the four turns.

**Fix.** A publisher takes one of eight turns to read, and keeps it until that is published. Reading within the four turns themselves
would leave them idle while the store answers. A publisher that meets an import or an epoch lets go of its read before it waits for
the turn for large jobs. With 120 regions the node peaked at 1,347 MB.

**Test.** `only_a_few_regions_read_their_logs_while_they_wait_for_a_turn`.

**Cost.** At most eight regions of a node read or publish small changes at once. What follows a large job is read twice.
