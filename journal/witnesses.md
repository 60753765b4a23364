# Stopping by witnesses

This replaces the rule in [search-budget.md](search-budget.md). [Stopping by proof](stopping-by-proof.md) has since replaced it.

## Problem

Any query that wasn't plainly easy scanned 200,000 codes or more. Over 1% of held-out queries did, and they made the p99. Most kinds met 0.995 of their neighbours, and needed 0.98.

*Met* is the share of an exhaustive scan's hits that a search finds. The codes lose another 0.01 to 0.02. All figures are counts, since the machine was too busy for times.

## Method

I traced about 30,000 long searches on some twenty sets, in rounds of 1.4 times, and replayed rules on the traces in NumPy. The sets were 2M texts, 2M generated vectors, photos among text, 500,000 of e5, TF-IDF,
tiny topics and other shapes, with and without filters. The constants were then set in the product, on the same queries. So the figures below are of queries that were tuned to, except for random directions.

## What predicts the misses

Poisson deviance of the misses that are left, on leaves with spilled copies. Lower is better, and each row has the codes scanned as well.

| Predictors | Deviance |
| --- | ---: |
| the plausible codes, as before | 1.16 |
| how late the best 40 estimates came | 1.17 |
| both | 0.98 |
| eight, with guidance, rivals and the estimates' error | 0.90 |

- **Either alone fails somewhere.** Lateness alone met 0.81 under a filter by topic, and plausible codes alone met 0.82 for one word among TF-IDF vectors.
- **Scored rows are better witnesses than estimates.** At equal recall for word starts, misspelt notes took 115,000 codes against 172,000. Taking 32, 48 or 64 changed little.
- **Scaling by the estimates' error** saved 8% of the work, but met 0.93 on vectors of varied lengths. I left it out.
- **Counting the rows that were met twice** was not tried, since it depends on what the leaves hold.
- **No rule told the first letters of a word from other typed queries.** In the same state they missed about three times as much, so all kinds paid for them. [Residual lists](residual-lists.md) ended that.

## What each change gave

Thousands of codes at p50 / p99, among 2M rows. The last column is true recall, from `search_bench`.

| Queries | 0.2.0 | This rule alone | With residual lists, retuned | With [better lists](residual-lists.md) and a calibrated ceiling | Recall |
| --- | ---: | ---: | ---: | ---: | ---: |
| generated, held-out | 16 / 348 | 16 / 168 | 7 / 38 | 6 / 33 | 0.989 |
| generated, scattered | 330 / 355 | 73 / 325 | 33 / 121 | 34 / 109 | 0.966 |
| photos, one more of a burst | 3 / 31 | 7 / 21 | 2 / 7 | 2 / 8 | 0.998 |
| photos of new things | 36 / 353 | 20 / 72 | 8 / 30 | 8 / 31 | 0.995 |
| text, held-out | 49 / 238 | 35 / 163 | 13 / 72 | 13 / 70 | 0.987 |
| fault notes | 229 / 239 | 88 / 298 | 40 / 121 | 37 / 90 | 0.978 |
| word starts | 228 / 240 | 145 / 399 | 34 / 122 | 31 / 94 | 0.970 |
| two letters | 228 / 241 | 161 / 471 | 41 / 132 | 38 / 107 | 0.964 |

The photos' index had the earlier lists in the last column too. Noisy text queries still scan 244,000 codes at p99, because of the rule for chance. Random directions get 0.958.

## Wrong guesses

**That a filter's larger ceiling bought nothing.** It doesn't on generated data. On text under a random tenth, word starts met 0.981 with it, at 416,000 codes, and 0.950 at 256,000. A witness's worth needs the same factor: 0.967 without, and 0.978 with.

**That witnesses could replace guidance.** Two words among 1.2M TF-IDF vectors met 0.933 without it, and 0.999 with.

**That one ceiling suits all data.** At 70,000 codes, MiniLM's word starts among 2M met 0.980, and e5's among 500,000 met 0.964. Stored rows differ about as much, so they now set it:
87,000 for the text, 226,000 for e5, and the least for generated vectors. There was no e5 set of 2M to check. The 960 trials with residuals are gone.

**That the rivals could go.** They came back as [slack](bugs/weak-traits.md). So hard queries among up to 1.2M rows do at least the work that they did, which is more than a full tablet's do.
Without the slack, fault notes among 100,000 texts scanned 42,000 codes at the median, and with it 106,000.
