# A node's bounds added up to more than its memory

**How it showed.** A second reader of the capacity page added up its table, and got about 11 GiB for a node that is given 8. A flood of large changes, searches and exports from nine keys
took 5.0 GiB, and 9.8 GiB of address space. Under `ulimit -d` of 8 GiB the node aborted.

**Cause.** Each bound had been tried alone. Two were counts of jobs whose size has a wide range: eight bodies being parsed could take 3 GB, and eight pages of the feed 1.6 GB. Buffers grew by doubling, so they took up to twice
the address space that was counted. [Long strings](long-string-quoted-in-an-error.md) were copied many times. Idle connections had their full share beside the tablets'.

**Fix.** Parsing and feed pages wait for bytes as well as for a turn. Other admin bodies count at four times their length. A body's buffer stops growing at its stated length, and a change is encoded at its exact size.
An export reads 2 MiB at a time, and not 8. Idle connections give way to those in use. The default for writes is 1.5 GiB, and not 2. The table now adds up to 7.8 GiB.

**Not built.** One pool for everything would share memory better, but publishes would then wait for writes that wait for publishes. Refusing work by the measured heap comes too late for what was already let in.

**Tests.** `changes_that_are_parsed_at_once_take_little_more_than_their_bodies` reads a real node's peak. `the_documented_bounds_add_up_to_less_than_a_node_is_given` and `idle_connections_give_their_memory_to_those_in_use` do what they say.
The flood itself is too large for CI. Under the same cap it now takes 2.5 GiB, and 4.0 GiB of address space. With an import, reads of the feed and 22 keys it takes 4.0 and 6.3 GiB.

**Cost.** Three changes of 40 MB are parsed at a time, and four feed pages of 10,000 captures are made at a time, where it was eight. An export makes four times as many reads. None of that was timed.
The rows for publishes are still estimates, which nothing enforces but their counts.
