# A new or converted folder took a write region for one that it only reads

**What went wrong.** An independent test of tablets' writes seeded a new image with two regions. A retry of a capture in the second was fed twice, and its delete got 400. An independent test of upgrades saw the same after a conversion,
and a deleted record that was still returned.

**The cause.** A token names only the present first region, and the conversion dropped the list of earlier ones that 0.2.0 kept.

**The fix.** The conversion takes that list over. Until the first survey, any other region's standing is unknown, and an add or a delete of an id that has a record there fails until a sync.
Accepting the delete would have it come back if the region turned out to be only read.

**The tests.** `a_seeded_image_does_not_guess_whether_it_writes_to_its_second_region`, and `the_write_regions_that_0_2_0_noted_are_read`.

**What it costs, and what is left.** Those calls need one contact with the cloud. Other keys don't.
