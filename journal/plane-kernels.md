# The kernels for bit planes

A tablet's four Cortex-A55 cores run in order, and beside a sync each of three gets a cache line every 115 cycles. So the kernels were written for them first, and tuned by
[the model](../docs/arm-model.md). Times here are the model's, for the p99 fault note on 2M texts, beside a sync.

## The design

- **Counting** takes eight planes at a time across up to 32 lines, so that reads run along memory. Counters are bit-sliced, have four, six or eight bits, and start so that they overflow at the first disagreement too many.
  Eight lines take about 330 cycles, and 920 to arrive.
- **A survivor's product** uses a query of eight bits, four rows at a time: 48 instructions for 384 signs, with `cmtst` and `sdot`. A query of four bit planes would need about as many, and err by 11% of its length and not 1%.
  One layout of the query serves every instruction set, and the sums are integers, so all give the same bits.
- **Other work runs while planes arrive.** `count_while` calls back once for every eight lines, and the search then estimates four survivors of the last batch, or plans a line of the next.

## What each change gained

| Change | ms |
| --- | ---: |
| The first search by planes | 21.7 |
| Planning a line in one vector of 16 floats, and not 32 halves | −0.6, and −0.25 more when unrolled by hand |
| Loading a chunk of four rows in one block of assembly | from 113 to about 90 cycles a survivor |
| The callback, against the same code without it | −0.6 |
| Fetching four lines before the counting and four before the callback; fetching rows between their product and their estimate; listing a line's survivors in its last round | −0.55 together |
| Dealing 512 lines in a row to a share, and not 64, for fewer page walks | −0.25 |

The rest of the way to the figures in the model's page came from the search: its choice of centres, and less work on one core.

## What is left

The query fetches 27 MB, which takes 9.0 ms, and 1.6 ms are on one core. Each of these was modelled by itself, from 14.3 ms:

| Lead | ms |
| --- | ---: |
| Huge pages for everything. The planes ask for them, but the model assumes that a tablet has none. | −1.3 |
| A risk of 2%, and not 1% | −0.7 |
| Perfectly even shares | −0.4 |
| A survivor priced at 1.4 or 3.5 lines, and not 2 | 0 or +0.3 |

Measuring every leaf takes over 2 ms and 5.6 MB, whatever the query.

## On x86

On one core of a busy Ice Lake machine, with huge pages, a line of planes takes 7.5 to 8.5 ns with either instruction set, and 10 ns in plain Rust, so memory is the limit.
A survivor takes 21 ns with AVX-512 and 26 with AVX2, and about 60 with small pages. Making a row's planes and its row of signs takes 18 ns.
Fetching 16 lines ahead and not 32 was a tenth slower. Fetching 64 ahead, or only into the second cache, gained nothing.

## Wrong guesses

- **That the callback would hide all other work.** It gained nothing at first. With 100,000 survivors there was more computing than waiting, and a core has only eight lines in flight, so any piece of work
  over 900 cycles lets memory fall idle. It paid once the survivors were halved and the fetches were spread between the pieces.
- **That the compiler would vectorise a sum of 32 halves.** For NEON it kept them in general registers, and moved each in and out for every group: 1,600 instructions a line.
- **That `ld1r` is a cheap broadcast.** With a post-index, and its first use right behind it, each cost seven cycles.
