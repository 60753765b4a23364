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

**A cure that works on the codes alone.** Take the nearest one-hot vector off a record before rotating it, and do the same to the query. A point then has two parts, which are never added in float32.
The large part is a chain of ordinary anchors, of 13 bits each, so the format stays. The scorer takes that chain off the query's large part first, and adds the small part afterwards.

The prototype is commit eb2447f3. It uses the real encoder with five extra bits, scores every code, and keeps within the six anchors that a code may have. The last two columns are for the rounded query that a tablet of 0.4.0 would make.

| Anchors for the one-hot vector | What they leave of it | Recall at 20 times | At 40 times | Rounded query, at 20 times | At 40 times |
| ---: | ---: | ---: | ---: | ---: | ---: |
| None | 1 | 0.942 | 0.740 | 0.942 | 0.740 |
| 1 | 2e-4 | 0.978 | 0.823 | 0.942 | 0.788 |
| 2 | 3e-8 | 0.998 | 0.891 | 0.950 | 0.815 |
| 3 | 1e-11 | 1.000 | 0.945 | 0.949 | 0.813 |
| 4 | 3e-15 | 1.000 | 0.958 | 0.949 | 0.812 |
| 5 | 8e-19 | 1.000 | 0.958 | 0.949 | 0.812 |

With four, a record takes 204 bytes where it took 188, at 20 times. What is still lost at 40 times is probably underflow: over one query in a hundred has its tenth hit within 1e-30.
So I was wrong again when I wrote that a cure needs a second kind of code, with no rotation.

**Why it is still open.** Better codes alone stay at 0.95 and 0.81, so the query needs both parts too. But everywhere outside the prototype a point is one slice of float32. A fix must change all of these, and none was tried.

- The publisher and a tablet's captures must bring both parts to the encoder, which must decode its settled codes less the same one-hot vector.
- The trial and the recall check take their truth from rounded points, so they can't see this loss.
- A query must bring both parts to the scorer, and to the exact search of the memtable.
- Leaves, radii and planes are made from rounded points. They must pass every record that lies within rounding of the worst hit.

That is a new mechanism in four crates, and it serves only records that lie next to a one-hot vector.

**Test,** expected to fail: `tests/faults/recall/saturated_softmax_under_l2_loses_recall.py`.
