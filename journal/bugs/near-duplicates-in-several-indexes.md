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

## Lone near-duplicates: not fixed

A record with no near-duplicate in its own region is still open to this. Two fixes were tried on the codec alone, with 300 things of 320 dimensions and one variant
of each in every region. Cells are recall, with the bits a value in brackets.

| Distance from the thing | Regions | As it is (7.2) | One more bit (8.2) | Three (10.2) | Five (12.2) | The encoder sees every region |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 0.02 | 4 | 0.967 | 0.980 | 0.996 | 0.998 | 0.997 (11.1) |
| 0.02 | 8 | 0.954 | 0.975 | 0.993 | 0.997 | 0.996 (10.7) |
| 0.02 | 16 | 0.870 | 0.927 | 0.980 | 0.996 | 0.988 (8.0) |
| 0.002 | 2 | 0.988 | 0.991 | 0.999 | 1.000 | 1.000 (10.4) |
| 0.002 | 3 | 0.940 | 0.948 | 0.977 | 0.994 | 0.999 (9.0) |
| 0.002 | 16 | 0.684 | 0.703 | 0.851 | 0.949 | 0.986 (6.8) |

The first wrong guess was that it takes ten regions. Three are enough, since the tenth place then falls inside the fourth thing's variants.

**No encoder that sees one region can mend it within 350 bytes an insert.** Take a region of real text, and put a variant of each record in other regions, at a distance `d`.
The first region's encoder sees the same input with or without them, so it must give ordinary text the codes that the variants need. Those must have an error under about `d`.
But 350 bytes are 7.3 bits for each of 384 values, and no code of that size has an error much under 2^-7.3 = 0.006 of a residual that is spread over its dimensions.
Variants at 0.002 lie well within that. The table agrees: even 12.2 bits, or 590 bytes, leave 0.949.

**An encoder that sees every region does mend it,** as the last column shows, and that proof doesn't cover it. It was not built into the cloud. A tablet may be given any
regions at any time, so each record would be compared with its cell in all 300, which is 300 times the work of encoding. One region's write would also have to make others
publish, though each has its own log and writer. The cheaper design is for a tablet to find such pairs among its own regions and ask for finer codes. That needs a new
sync message, and holds only from the sync after.

A tablet's own captures now have four more bits, so they are told from near-duplicates 16 times as close.

**Since then,** what was expected to fail here has become [a bound on near-ties](../near-ties.md), which tests assert.
