# Searches take seconds after a folder is put back

**How it shows.** A folder with 60,000 captures is put back without its indexes. Until upkeep has indexed them again, a search takes over a hundred times as long as before. Its answer is right.

**Cause.** The memtable holds 32 MiB of them. `Unloaded::visit` reads, checks and rotates the others from the log at each search.

| Option | Why it was not built |
| --- | --- |
| Index them during the open | The first answer would take as long as the whole rebuild. |
| Hold them all in the memtable | That is about 100 MB here, and over three times as much at the default `keep_captures`. |
| Rotate the query back, and score the log's own vectors | Each search would still read 60 MB, and one with words would still parse every payload. |
| Keep a sign code and the words of each in memory | That is a second index, for the short time until the first is whole. |

**Test,** expected to fail: `tests/faults/tablet/searches_read_every_capture_after_a_restored_folder.py`. It judges by time, so it is run by hand.
