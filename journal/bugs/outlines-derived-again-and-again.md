# Upkeep derived lost outlines again and again

**How it showed.** A capped tablet was searched twice a second, while another process under its cap kept 220 MB or streamed a file. Every answer was right, but upkeep never rested, and outlines come before most of its other work.

**Cause.** A search found a block of outlines gone, upkeep derived it at once, and the kernel took that or another. The room under a cap was also reckoned from the process's own heap alone, so the outlines always seemed to fit.

**Fix.** The heaps of all the processes in a control group count against its limit, so outlines that have no room are dropped. A stream takes no room that can be counted, so a block is also derived at most once a minute.

Each figure is of 40 searches, in one run on a busy Xeon VM. The 151,000 records had 2,048 dimensions and no structure, so a search without outlines reads tens of MB.

| The other process | Searches after which upkeep was busy | MB read between searches | MB read in all | Processor seconds |
| --- | ---: | ---: | ---: | ---: |
| Keeps 220 MB, before | 40 | 692 | 2,865 | 7.0 |
| With its heap counted | 16, and none of the last 20 | 155 | 1,629 | 4.5 |
| Streams, before | 32 | 1,513 | 2,919 | 5.5 |
| With the wait too | 1 | 8 | 1,660 | 4.3 |

Counting searches in place of time was not built. A number that suits a camera would leave a technician without outlines for days.

**Tests.** The tests of `memory_limits.rs`, and the end of `the_kernel_can_take_the_outlines_from_under_a_search_which_still_finds_its_hits`.
`tests/faults/index/upkeep_spins_beside_another_process_under_the_cap.py` does both in a real memory cgroup, by hand.

**Cost.** Outlines that are lost in their first minute stay lost until it ends. Under a cap, each look at the memory reads one more small file. Beside a stream, a tablet that is searched still reads all its codes once a minute.
