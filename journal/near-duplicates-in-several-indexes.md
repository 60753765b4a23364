# Near-duplicates in several indexes were ranked wrongly

## How it showed

Eight regions each had two near-duplicates of each thing. Queries for those things got a recall of 0.87 from the codes alone.

## Cause

A code is only as fine as its own group needs. A pair hardly counted there, since it seldom straddles the tenth place. With the other regions' pairs,
or a tablet's captures, it is part of a crowd.

## Fix

Every ball counts as eight points at least. The first fix counted four, and only for a ball twelve times smaller than the top ten's, to spare data of two dimensions.
That left a gap: near-duplicates at a cosine of 0.995 got 0.921 over eight regions. They now get 0.978 or more at every distance tried.

This mends only what a region can see a sign of. A record with no near-duplicate in its own region gets an ordinary code, whatever other regions hold.
Mending that needs the encoder to search the other regions, or finer codes for all.

## Tests

`pairs_of_near_duplicates_are_told_from_those_of_other_regions` failed before. `lone_near_duplicates_are_told_from_those_of_other_regions` is expected to fail.

## Cost

Near-duplicates that come in twos to fives get three or four more bits a value, and data of two or three dimensions about one. Real text takes 0.6 bytes a record
more than with the first fix. Old codes need an import.

The tests' limits rose with that. Bursts of two take 11.6 bits a value, where the limit was 11, and two dimensions take 12.1. Since first codes are finer, bursts that
arrive frame by frame need 29 mended, where they needed 30 or more.
