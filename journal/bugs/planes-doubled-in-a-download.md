# Planes were doubled in a download

**How it showed.** While a full tablet caught up, its heap went from 690 to 886 MB. Its outlines were dropped and made again, and for nine seconds the p99 of its searches was over 10 ms.

**Cause.** Searches use the old version until a download ends. Each commit meanwhile derived lagging planes again, and the old version kept the former ones. A new rule made that happen for a small download, but a large one always could.

**Fix.** An index remembers the planes that it has replaced. While any is still held, it derives no worn planes again, nor any others if memory is short. The heap then peaked at 727 MB, and the outlines stayed.

**Test.** `worn_planes_are_derived_again_but_not_while_a_snapshot_keeps_the_ones_before`.

**Cost.** After a large download, searches scan the changed leaves for a second or two.
