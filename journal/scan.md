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

## Around the kernel

The first version spent more time choosing than scanning. Selection by bisection on counts replaced
partial sorts of thousands of estimates, scores are sorted as packed integers, and only the first batch
of finalists is sorted at all.
