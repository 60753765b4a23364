# One region's long download kept another's deletes waiting

**How it showed.** Found by reading the code. A tablet with two regions got no delete in the second until a step in the first had ended, which takes half an hour for 40 MB at 200 kbps.

**Cause.** Regions took turns only between steps, or between the parts of a first download. A wipe didn't wait, as a poll goes beside each step.

**Fix.** A step gives way after 30 s if another region wants a turn, and goes on from the same byte afterwards. It first gets 16 KiB, so that it gains ground on any link.
A lane for each region would be simpler to use, but a wipe and a reassignment need all regions to stand still.

An independent tester then saw a delete wait 60 s. A held poll had been answered for an earlier write, and its turn took only that step. A reply that has waited over 2 s for its turn is now asked for anew.

**Test.** `a_long_download_gives_way_to_another_regions_delete`.

**Cost.** Each time that a step gives way it loses its connection, and the bytes that were on their way.
