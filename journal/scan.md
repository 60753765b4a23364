# The scan kernel

## Problem

Half of a query is reading 700 KB of sign codes from memory, and one block layout has to suit AVX-512,
AVX2 and NEON.

## Layout

The probe kept each record's bytes together, for `vpermb`: 7 operations for 64 bytes, but AVX2 and NEON
would have to transpose. The classic layout takes 7.5 with six-bit tables, because four look-ups add
up in a byte before one `vpermb` and one `vpdpbusd`, and it is the natural one for the other two.
Six bits add about 4% of the query's length in error, against the signs' 60%.

That holds only while the query is not much longer than its distance to the leaf. A leaf whose radius is
under a fifth of its centre's length therefore keeps a float centre and gets its own table. With an
offset of 50 on every value all leaves do, and a search took 270 µs for 162. An origin for the whole
index would avoid that, but every code would have to change when it moved.

## Memory

One core, random 12 KB runs of a 230 MB array, GB/s:

| Prefetch | Huge pages | 4 KB pages |
| --- | --- | --- |
| none | 13.9 | 11.2 |
| 8 blocks ahead, to the second-level cache | 18.7 | 14.9 |
| the same, non-temporal | 8.3 | 6.4 |
| the next run, every 15th line at a time | 21.1 | 16.9 |
| the next four runs, a line of each in turn | 22.1 | 19.5 |

I had guessed that non-temporal loads would help, by keeping the routing tables in cache. They halve the
bandwidth. Prefetching to the first-level cache made no difference in the real search. Nor did touching the leaf after
next early. The fourth row won: it is the simplest, and wastes only one leaf when the search stops.

## Page look-ups

On an EPYC (Zen 5) VM, two thirds of the scoring loop's samples were on its prefetch instructions. A prefetch holds up
what follows until its page is looked up, which under a hypervisor is two walks of page tables. Spread out between
the work, as a pipeline wants them, only two or three overlap. A tight loop of one prefetch a page overlaps many.

2M text, each query's least time of 9 or 15 passes, with the variants in turn. Each figure is good to about 1 µs:

| Change | Saves at p50 / p99, µs |
| --- | --- |
| a line of each leaf, as soon as it is ranked (kept) | 2 / 3 |
| a line of each block, as soon as it is chosen (kept) | 0.5 / 1 |
| codes for scoring in waves of 16 (kept) | about 4 / 9, between builds |
| all prefetches to the first-level cache (kept) | 2 / 2 |
| the threshold for picking leaves from 6 groups each, since 12 overflowed its array (kept) | 1.5 / 2 |
| a line of each centre, or of each branch, before they are read | nothing, also with 4 ms between queries |
| non-temporal prefetches of blocks | 0.5 / 1, and half the bandwidth on Xeon |
| 4, 12 or 16 blocks ahead, not 8 | nothing, or worse |
| writing picked positions blindly, four a word, to spare the branch | nothing |

Together 73 / 110 became 64 / 93. What is left is flat: the scan 17 µs, estimating leaves 10, picking, measuring and sorting
them 11, opening them and queueing blocks 13, the pool 6, scoring 6. Faiss's HNSW took 220 / 320 on that core, so a
quarter is 55 / 80. Routing, the point's own leaves and scoring come to about 40 before any choice is made, and
neither a lower cap with a longer reach nor 2 to 4 ranked blocks for each scanned moved p99 at equal recall.

Links from each record to its neighbours were worked out on paper. Sixteen of them would take the second copies' place on the
disk, and following those of the best 30 is 480 full codes, or 50 µs: more than the blocks that it would spare.

## Around the kernel

The first version spent more time choosing than scanning. Selection by bisection on counts replaced
partial sorts of thousands of estimates, scores are sorted as packed integers, and only the first batch
of finalists is sorted at all.
