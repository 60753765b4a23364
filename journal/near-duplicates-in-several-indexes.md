# Near-duplicates in several indexes were ranked wrongly

## How it showed

Eight regions each had two near-duplicates of each thing. Queries for those things got a recall of 0.87 from the codes alone.

## Cause

A code is only as fine as its own group needs. A pair hardly counted there, since it seldom straddles the tenth place. With the other regions' pairs,
or a tablet's captures, it is part of a crowd.

## Fix

A ball that is twelve times smaller than a point's top ten counts as four points at least. My first try gave every ball a least count of six. That
took data of two dimensions, where every point has a close neighbour, to 11.8 bits a value.

This mends only what a region can see a sign of. A record with no near-duplicate in its own region gets an ordinary code, whatever other regions hold.
Mending that needs the encoder to search the other regions, or finer codes for all.

## Tests

`pairs_of_near_duplicates_are_told_from_those_of_other_regions` failed before. `lone_near_duplicates_are_told_from_those_of_other_regions` is expected to fail.

## Cost

Near-duplicates that come in twos to fives get two or three more bits a value. Old codes need an import.
