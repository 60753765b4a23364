# A calibration that failed was installed anyway

## How it showed

A reading of the code found it, and no run showed it.

## Cause

If the trials missed too much at every effort, calibration kept the last effort. The trials also ran with no ceiling, and the rule was then installed with one, so `estimated_recall` described another rule.

## Fix

The trials run the very rules that may be installed. If none passes, the index gets the exhaustive one.

## Test

`the_least_effort_that_passes_is_chosen_with_its_own_recall_or_else_the_exhaustive_rule`.

## Cost

Such an index scans every leaf, and reranks more rows.
