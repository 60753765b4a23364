# The cost of each byte that a search reads

## The problem
On [modelled Cortex-A55 cores](../docs/arm-model.md), a fault note that read 27 MB took 17.0 ms, where its bytes allow 9. Of that, 3.5 ms ran on one core: estimating
every leaf, and weighing, ranking and picking among them all in each round. An easy query ran on one core throughout, for 4.1 ms. Residual
lists were about to add 60% more leaves to rank, and the new stop rule more rounds.

## Measuring on a busy machine
The machine's load was 50 to 250 on 32 cores, and one binary's median varied from 5 to 11 ms between runs. Runs in turn showed a loss of 40% that
the better method below did not. So x86 figures come from running the binaries *at the same time on one core*, and counting each one's `perf` samples.
They then share their caches too. The A55 model gives the same figure every time. Nothing here was timed on an idle machine.

## What was tried
All on 2M rows. The A55's times are of one query, beside a sync.

| Change | A55, ms | One Xeon core (Ice Lake) |
| --- | --- | --- |
| Fetch a later block two lines at a time inside the kernel, and not thirteen at once | 17.0 to 16.3 | 3% less |
| Deal the branches into twelve *groves*, which threads estimate, weigh and pick from. Make each stage one loop with a lookahead. | easy query 4.1 to 2.5; hard, 3.3 to 2.4 unshared | 3% more for hard queries, 13% more for the easiest |
| The lookahead, when 20,000 rows are scored | waiting 5.1 to 2.8 | no clear change |
| Sample blocks' ranks by the scan's length, copy fewer candidates, share smaller batches | 10.2 to 9.5, partly as that query then scanned less | not measured alone |
| Prefetch codes to the second-level cache | | 1% more; dropped |
| Prefetch them as non-temporal, to keep the scratch memory cached | | 5% more; dropped |
| Count with a plain loop when bisecting, which suits NEON | | a tenth of an easy query; dropped |

The second row's two changes were measured together, and its hard query had 60% more leaves afterwards. Groves cost one core a little, and gain on four:
in one run each, the median for new photos went from 0.79 to 0.55 ms, and for bursts from 0.32 to 0.27.

## A wrong guess
My first lookahead touched one new page for each block that it scanned, to keep the loads even. On x86 a seventh of the time then went on those
few instructions. In a virtual machine a page takes long to look up, and lookups overlap only if they are asked for back to back.
So pages are now touched in waves of sixteen, and only the lines are fetched evenly.

## What is left
On the A55 the scan itself runs at the speed of memory. A hard query fetches half as much again as it counts, because its ranks and lists leave a cache of
512 KB in every round, and a quarter of its time is still on one core. On x86 the helpers of an easy query wait for two thirds of their time, and no one
serial step is over a few percent.

A delta costs a whole block for a few codes, which is by my estimate a fifth more once every leaf has one. Ranking deltas as blocks would save most of that, but the misses would fall on the newest records. I did not try it.
