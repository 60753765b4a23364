# A listed but unfound blob stops its region, though it could be made again

**Found by** an independent test of the store's fixes. Release 0.3.0 makes the blob again, and goes on.

**How it shows.** The bucket has lost a recent blob's data but still lists it. Nothing more of that region is published, each sync times out, and tablets keep records whose delete is confirmed. That lasts until an operator acts, as the manual says.

**Cause.** `is_sound_or_collected` fails before `make_again` is tried. Only giving a blob up can't be undone, so only that needs the listing.

**Fix.** A repair tries to make the blob again first. If that fails and the store lists it, the repair goes on to the region's other suspects, and gives up none of them, since the listed one may be what stops their repair.
The listing now also guards a blob that is suspected a second time in one repair.

**Test.** `tests/faults/cloud/listed_blob_that_can_be_made_again_stops_syncs.py`.

**Cost.** A second listing before a missing blob is given up. While a listed blob can't be made again, each round of upkeep tries once more.
