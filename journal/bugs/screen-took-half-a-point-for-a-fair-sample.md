# A filter lost hits at widths that the rotation mixes poorly

**Found by** an independent test of recall.

**How it showed.** With 960 dimensions of which the first vary most, a filter with a few hundred matches had a recall of 0.69. At 896, 1,792 and 3,584 it had 0.74 to 0.97.

**Cause.** The screen took the first half of a point for a fair sample. The rotation's rounds overlap too little at those widths, so a vector in the front kept up to 1.46 times its share there, under any signs.
The planes allowed for that, and the screen didn't. Even 384, 768, 1,536 and 3,072 give shares of 0.92 to 1.04, and at 3,072 that bias can be three of the screen's standard errors.

**Fix.** `Rotation` says which widths mix poorly, for the planes and the screen alike, and those have no screen, of codes or of outlines. At the others a bound lies two errors past the greatest bias, if that is more than the usual three.
An outline's own estimate uses all of a point, and the sweep shows that it needs no change. A sample from the middle of a point would be fair at more widths, but a code's path can't be read from there.

**Tests.** `screens_and_outlines_keep_their_bounds_at_every_width`, `a_filter_keeps_its_hits_at_any_width_where_the_first_dimensions_vary_most` and `filter_loses_hits_where_the_first_dimensions_vary_most.py`.

**Cost.** At the poor widths, a filter that is scored match by match reads whole codes, which is up to twice the bytes. Under cosine and dot the margin is 6% wider at 384, 22% at 768, 44% at 1,536 and 77% at 3,072. None of this was timed.
