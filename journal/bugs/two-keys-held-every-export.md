# Two keys that read slowly held all of a node's exports

**How it showed.** One key began 16 exports and another 8. Every other key then got 429 for exports and bundles. A reader keeps its place by taking 64 KiB a minute.

**Cause.** A key's share was 16 of 24, which protects the others from one key only.

**Fix.** Eight more places are kept for keys that have no stream under way. It now takes ten keys to fill a node, and only an admin makes keys.

**Rejected.** Smaller shares would refuse jobs that run today. Breaking off the newest stream of the key with the most would fail honest exports half way.

**Test.** `two_keys_that_read_slowly_leave_an_export_for_each_of_the_next_eight`.

**Cost.** Up to 320 MB more, with ten keys at work. The table of a node's memory lacked exports altogether, and has them now.
