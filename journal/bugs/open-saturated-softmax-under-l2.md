# Open: saturated softmaxes lose recall under l2

**How it shows.** Softmaxes of 20 times clustered values get a recall of 0.92 to 0.93, and 0.72 at 40 times. Squared differences in float32 get 1.0 and 0.97. Unclustered softmaxes get 0.99.

**Cause.** Such a record is a 1 among tiny values. The rotation spreads that 1 over every value, and float32 then rounds the tiny ones away, before any bit is spent. [The figures](struck-leads.md#recall-at-the-edges-of-float32) split the queries by their distance.

**A wrong guess.** The manual called this a limit of float32. The vectors as they are given do keep their neighbours apart.

**What was tried.** These are exact searches of the test's data in NumPy, with no codes at all, against one in float64 over the originals.

| The points | Recall at 20 times | At 40 times | The worst hit's distance beyond the tenth's |
| --- | ---: | ---: | ---: |
| Rotated exactly, and rounded once to float32 | 0.937 | 0.746 | 1.3e-8 |
| Rotated and kept in float64 | 1.000 | 0.911 | 1.2e-17 |
| Not rotated: the softmaxes before they were rounded to float32 | 0.956 | 0.862 | 4.3e-8 |

So the tablet already gets what float32 points allow, and no number of bits helps. My guess that float64 would cure it was wrong too: at 40 times, a tenth of the queries have their ten hits within 1e-15.

**Are they ties?** Not by their scores, since float32 tells a squared distance of 1e-16 from one of 2e-16. But they are by the rounding of the vectors. The step of float32 just under 1 is 6e-8, so moving a wrong hit's
largest value by less than one step can change its distance by more than it lags. The last row shows that the rounding of the input alone changes the top ten about as much.

**What a cure needs.** The information isn't gone, since the originals have it. A code would need an exponent for each value, in the user's own dimensions, and so no rotation. That is a second kind of code, which no tablet
of 0.4.0 reads, and for which the one-bit estimates and the planes promise nothing. Any design that rotates in a fixed precision fails on a sharp enough softmax.

**Test,** expected to fail: `tests/faults/recall/saturated_softmax_under_l2_loses_recall.py`.
