# Importing a region again mended none of its old codes

**How it showed.** An independent tester of the operator's tools followed the upgrade step for coarse codes. Recall stayed at 0.74 for means of many records, 0.88 for small dimensions and 0.00 for tiny values, against 0.96 or more in a new region.

**Cause.** An import keeps the code of a row whose vector is unchanged, so that tablets download only what differs. Such rows didn't count towards the next recall check either.

**Fix.** They count now. The check codes the region anew only if it measures too great a loss. The tester's first two cases then get 0.98 and 0.99.

Coding every old row again was rejected: the first nightly import after an upgrade would have every tablet download its whole region. The check can't see tiny values, whose products underflow, nor other regions. For those cases the manual now gives the step that works, which is to delete the records first. The tester's control gets 1.0 that way.

**Test.** `importing_a_region_again_mends_its_codes_only_if_they_lose_too_much`.

**Cost.** An import that repeats a sixteenth of a region or more also pays for a check, which reads the region's originals once more.
