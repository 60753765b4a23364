# One far outlier made a scan take blocks in any order

## How it showed

Trying the kernels on extreme values. Asked for the best 400 of 1,600 values, of which one was a million times the rest, `threshold` admitted 1,599.
No loss of recall was seen from it: 600,000 records with one in a thousand 10,000 times as long got 0.984 or more.

## Cause

It halves the range of the values 16 times, which can't part those that lie within a 65,536th of it. A scan then takes the first blocks that were admitted, and not the best.

## Fix

If halving leaves too many, it selects exactly.

## Test

`a_threshold_admits_few_more_than_it_should_beside_far_outliers` failed before. The dense, trellis and sign kernels agreed with their references on every extreme value and odd number of blocks.

## Cost

A selection among some thousand values, where there are outliers or many ties.
