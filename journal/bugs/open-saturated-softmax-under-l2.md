# Open: saturated softmaxes lose recall under l2

**How it shows.** Softmaxes of 20 times clustered values get a recall of 0.92 to 0.93, and 0.72 at 40 times. Squared differences in float32 get 1.0 and 0.97. Unclustered softmaxes get 0.99.

**Cause.** Such a record is a 1 among tiny values. The rotation spreads that 1 over every value, and float32 then rounds the tiny ones away, before any bit is spent. [The figures](struck-leads.md#recall-at-the-edges-of-float32) split the queries by their distance.

**A wrong guess.** The manual called this a limit of float32. The vectors as they are given do keep their neighbours apart.

**What a cure needs.** The anchor must be subtracted before the rotation, or the rotation be in float64. Either changes the codes, and neither was tried.

**Test,** expected to fail: `tests/faults/recall/saturated_softmax_under_l2_loses_recall.py`.
