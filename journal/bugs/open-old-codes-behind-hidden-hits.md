# Codes from before 0.4.0 lose recall behind a hundred hidden hits

**Found by** a review of the fixes of [near-ties](../near-ties.md#paying-for-the-kinds-that-can-be-mended).

**How it shows.** If a filter hides a query's hundred best hits, records that an earlier release coded get a recall of 0.85 on 2M real texts, and 0.88 on the test's data.

**Cause.** Their codes lack the two spare bits that new ones get.

**Why no upgrade can fix it.** The test scores every code, so the loss is in the codes and not in the search. The missing bits are in the cloud's originals alone, and a tablet searches offline.
So any fix downloads them. That is at least 96 bytes a record, or 192 MB and over two hours for a full tablet at 200 kbit/s. No format can refine a code in place, so today it would be the whole region.
Nor could a better decoder do without. These codes' error is 1.23 times the least that their bits allow for Gaussian records, by the rate-distortion bound. A model of the test with Gaussian errors gets 0.814 at six bits
a value and 0.896 at seven, and with errors at the bound only 0.844 and 0.915.

An upgrade may not make the fleet download that much. An operator can do it for one region at a time, by [having it encoded again](../../docs/codes.md#codes-of-earlier-releases).
The status [names each such region](../codes.md#telling-old-codes), which `tests/faults/upgrade/status_names_no_region_with_old_codes.py` tests.

**Test.** `codes_as_wide_as_earlier_releases_made_keep_recall_behind_a_hundred_hidden_hits` is expected to fail.
