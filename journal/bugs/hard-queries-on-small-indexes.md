# Hard queries stopped too soon on small indexes

## How it showed

Two typed letters got a recall of 0.931 on 100,000 MiniLM passages, and 0.942 on 40,000. One word got 0.868 on 100,000 TF-IDF vectors.
Both were right until the index was calibrated.

## Cause

These searches ran to the ceiling, and the ceiling was what calibration's trials needed. The queries are harder than any trial. This was the
third kind of query to be so, and each earlier fix had made the trials harder.

## Fix

A search that the early stop doesn't end now scans 200,000 codes at least, whatever the trials needed. A full tablet's least ceiling was
that already. It is applied when searching, so old indexes have it at once.

That mended the inputs, but only because they are small enough to scan whole. On 500,000 TF-IDF vectors one word still got 0.749. The documents
that lean on a rare word lie in leaves about anything, so no ceiling short of the whole index finds them: 250,000 codes got 0.931. The search now
measures its *guidance* whenever a late hit turns up: how much nearer than the median the good leaves are, over how much nearer the hits are. One word
has under 0.04 there. Fifteen kinds of query on 100,000 MiniLM passages all had 0.08 or more. Under 0.06 everything is scanned, and under 0.15 there is no
early stop. The second threshold came from 400,000 vectors of 256 words, which got 0.934 without it.

Two other ideas failed. A tighter early stop for small indexes mended 100,000 rows but not 500,000, and more than doubled the work of held-out queries.
Counting how many hits had come late didn't tell the two cases apart: a rule that caught half of the sparse queries fired on 1 to 3% of word starts.

With `k` = 1 those queries then still got 0.81, since a lower limit makes everything unscanned seem implausible. Calibration knows only of ten hits,
so a search for fewer now looks for ten.

The indexes of one search share the 200,000 by their sizes. Giving it to each would have doubled the hard queries of a full tablet that also holds
200,000 captures.

| Queries | Old | New | Codes scanned at the median, old and new |
| --- | --- | --- | --- |
| two letters, 40,000 passages | 0.942 | 0.990 | 15,000 and 59,000 |
| two letters, 100,000 | 0.931 | 0.989 | 31,000 and 120,000 |
| word starts, 100,000 | 0.946 | 0.990 | 31,000 and 120,000 |
| held-out passages, 100,000 | 0.991 | 0.992 | 19,000 and 19,000 |
| one word, 100,000 TF-IDF | 0.868 | 0.982 | 52,000 and 126,000 |
| one word, 500,000 | not run | 0.986 | 545,000 with the fix |

## Test

`one_word_finds_the_documents_that_lean_on_it_most` got 0.906 without the fix. `a_late_hit_that_no_leaf_led_to_has_everything_scanned`
covers the guidance.

## Cost

Hard queries on up to a million rows scan up to four times as much. One word on sparse vectors scans any index whole. A full
tablet's budget is unchanged, except that fewer than ten hits now cost what ten do. Between 340,000 rows and a full tablet this is slack and not a proof.
