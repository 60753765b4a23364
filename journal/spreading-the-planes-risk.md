# Spreading the planes' risk

This builds on [bit planes](bit-planes.md) and [their table](plane-table.md).

## Problem

Every hit ran a risk of at most 1%, as if it only just beat the tenth. Measured recall was 0.99, and the planes lost almost none of the rest. But the p99 queries read 20 to 43 MB, and a tablet's cores fetch 3 MB in a millisecond.
The prototype had spread the risk over the ranks with a fitted slope, and lost recall. This is the same idea with a proof.

## The proof

Say that `h` of the ten true hits are not among the hits so far. Then the `h` worst of those so far are no true hits, so every true hit beats the best of them, the *rival*. That holds under any rotation.
If the near rounds drop a hit with a chance of `r`, the mean loss is at most `R` so long as a row at the rival's distance is dropped with a chance of at most `r + (R - r) * 10 / h`.

A search doesn't know `h`. So it makes a table in which each cosine gets the largest allowance that any `h` calls for. A distance becomes a cosine through the longest row, so one long row costs the gain and never recall.
No hit runs over 5%, since near-copies of a query lose it together. `R` is 1.5%, which makes the whole budget 0.048.

Counts are whole, and so the mean test had spent two thirds of its risk. Now a *dither* rounds the allowance up or down, and another the cosine's bin. Both come from the low bits of the rotated query, so the chance is still over the rotation.

## What each choice gains

These are MB at p99 from `search_bench`, on 2,020,000 texts and on 2M generated vectors. Each row after the second has one change from the second. Recall moved by at most 0.001.

| | Fault notes | One word | The start of a word | Generated, noisy |
| --- | ---: | ---: | ---: | ---: |
| Before: 1% for all, and whole counts | 20.1 | 21.9 | 29.4 | 22.2 |
| **Chosen: `r` of 0.8%, and rounds of 1, 8, 32, 96 and 256 leaves** | **15.8** | **17.2** | **22.7** | **16.9** |
| No leads, so 1.5% for all the far rows | 17.0 | 18.3 | 25.0 | |
| `r` of 0.4%, or for generated vectors 0.2% | 15.9 | 17.3 | 22.8 | 17.5 |
| `r` of 1.2% | | | | 17.2 |
| Rounds of 1, 8, 48 and 256 | 15.8 | 17.3 | 22.7 | 10% more, at an `r` of 0.2% |
| A further round of 640 | 16.2 | 17.6 | 23.4 | |
| A quarter of the far branches first, then the rest at a lower limit | 15.7 | 17.2 | 22.6 | 16.9 |

So the leads gain 7 to 9%. The dithers and the step from 1% to 1.5% gain 15% together, and I didn't measure them apart.
Two far rounds are in commit `5b723189`. They saved 0.9 MB for one generated kind, and cost every dear query 0.15 ms in [the model](../docs/arm-model.md).

## Wrong guesses

- **That the far round starts with a poor limit.** With the true hits known from the start, generated noisy queries read a quarter less. But a second far round gained nothing for them: it was the near rounds that had the poor limit, and read 38% of the bytes at a risk of 0.2%.
- **That weighting the planes would pay.** By the normal model, weights of two and one save nothing up to 80 planes, 4% at 96 and 12% at 136. The p99 start of a word reads 57 on average. It wasn't built.
- **That a line could stop early.** One of its 512 rows nearly always lives to the end, and a test at every step would have to divide the risk. It wasn't built.
- **That the table's costs could be any floats.** The chance of 248 heads is subnormal, and multiplying by such values took a tenth of all processor time on x86.

## Tests

`tests/plane_risk.rs` holds five tables to their risks under the product's rotation, with both dithers, and checks the largest-allowance rule. `sieve.rs` checks the rivals for each `k` up to 100.
Only a large index spreads its risk, so the test of the whole is ignored by default. It plants 1, 3, 6 and 10 far hits just past their rivals among 700,000 rows, and the planes lost at most 0.001. That run had an `r` of 0.2%.
Groups leave so much slack that it would miss a small error in the leads.
Among 2M generated rows and with the final risks, ten far hits that barely beat ten near ones had a recall of 0.998.
