# A coarse code ranked behind its finer near-duplicates

## How it showed

A region had one record of each thing, and a tablet captured 15 near-duplicates of it. Recall was 0.941, and 0.940 with 12 in the region and one capture.

## Cause

The lone record had an ordinary code. A squared distance to a code exceeds that to its original by the square of its error, and that was more than the
near-duplicates' distances differed by.

## Fix

The scorer takes that square off. The two cases get 0.973 and 0.979. No code changes, so old ones gain too.

## Test

`a_coarse_code_is_ranked_fairly_among_the_fine_codes_of_its_near_duplicates` got 0.942 without it.

## Cost

A few multiplications. Near a record, a squared distance is about 0.0001 less than a released build gives for unit vectors.
