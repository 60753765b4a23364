# How many disagreements a test by planes allows

A row that is a hit may be dropped with at most a stated chance, over the rotation. For each width, risk, least cosine and number of
planes, a search needs the count that such a row exceeds no more often than that. It must be the same on every processor, and quick to make.

## Options

| Option | Why, or why not |
| --- | --- |
| Drawing 20,000 pairs, as the prototype did | It takes seconds for each of 64 widths, and 40 draws decide a risk of 0.2%. |
| Stored tables | 20 KB for each width, and nobody could check them by reading. |
| Independent tosses, with each plane's own chance | The row's noise is at right angles to the query, so the tosses offset each other. By the formula, that takes away nearly half of the variance at 90 to 150 planes of 384. Leaving it out wastes planes. |
| **Three cumulants and the Cornish-Fisher expansion** | 1 to 2.5 ms for all five risks of a width, with `libm` alone. |

The variance has four terms: the tosses, less their tie to each other, plus the spread of the query's largest values, plus the error of the length that is estimated from a row's scale.

## The check

`crates/kernels/tests/plane_risk.rs` rotates nine shapes of pair, from dense to one-hot, under 20,000 of the product's rotations, at nine cosines and every number of planes.
These are the worst of those 2,500 figures, as multiples of the risk, **before** any caution. Noise alone gives about 1.1 at 2% and 1.3 at 0.2%.

| Width | True length, 2% | 0.2% | Estimated length, 2% | 0.2% |
| ---: | ---: | ---: | ---: | ---: |
| 64 | 0.96 | 1.1 | 0.94 | 1.0 |
| 192 | 1.5 | 2.1 | 1.5 | 2.0 |
| 384 | 1.1 | 1.3 | 1.1 | 1.3 |
| 448 | 1.6 | 1.8 | 1.3 | 1.7 |
| 768, 1,024, 1,536, 2,048 and 4,096 | 1.1 | 1.4 | 1.1 | 1.4 |
| 960 | 4.4 | 6.4 | 1.6 | 1.9 |
| 1,984 | 8.2 | 20 | 3.1 | 4.5 |
| 3,072 | 1.2 | 1.4 | 1.2 | 1.4 |
| 4,032 | 11 | 29 | 4.7 | 7.9 |

So widths of over one and a half times a power of two, and 192, allow 1.1 to 1.74 times as many standard deviations, and the others 1.02 times. Those factors come from this simulation of the rotation, and from no data.
With them, all 64 widths pass. Counts are whole numbers, so the mean test spends two thirds of its risk.

## Wrong guesses

- **That the estimated length would need more caution than the true one.** At the bad widths it needs far less. A row that is poorly mixed has a small sum of magnitudes, and so seems longer, and gets an easier test.
  The table therefore promises its risk for the estimated length alone.
- **That the length's error could be treated as linear.** At a cosine of 0.94 and a width of 64 or 128, the risk was doubled. The table now treats any cosine within four standard errors of 1 as that lower one.
- **That only the widths just under a power of two are bad.** The trouble grows steadily from one and a half times the power below. And at 192 the middle round covers the same values as the front one.
- **That real rows, which agree with a query more often than coins do, call for longer tests.** On 2M texts, the p99 fault note read 18.7 MB of planes and 6.7 MB of rows with a survivor priced at two cache lines.
  At four lines it read 22.6 and 5.0, and with a coin of 0.47 at 2.5 lines, 23.3 and 4.8. Recall was the same. So the coin is fair, and the price two lines.
