# A read-only key's searches took a node past its memory

**How it showed.** Under a cap of 8 GiB, 2,000 searches with the longest filter that is allowed killed the node in a few seconds.

**Cause.** A search counted at the 260 KB of its body. Its parsed filter takes 6 MB, and is kept while it waits for its turn.

**Fix.** Before it is parsed, a search takes 100 bytes for each value outside its vector from the memory for replies, or gets 429. Up to 64 KiB needs no room. Parsing only
once it has a turn was rejected, as a region that is slow to publish would then keep the turns from the others.

**Test.** `a_search_that_waits_counts_at_the_size_of_its_parsed_filter`.

**Cost.** One more pass over a search's body. One key can have about 27 of the longest filters under way.
