# A step that the cloud couldn't serve was tried for ever

**How it showed.** While a pack's download failed with 500, the tablet never took the comparison that polls had begun to offer. And while downloads were refused with `Retry-After`, as a proxy may do, it never heard of a wipe.

**Cause.** Only a 410 or a 4xx of the cloud's ended a step. After a refusal with a pause no poll was sent, and the one beside the next try was dropped with it.

**Fix.** After a 500 the step gives way if a poll offers the other route. A refusal with a pause is followed by a poll too, if none was made for 30 s.

**Test.** `a_pack_that_the_cloud_fails_to_read_gives_way_to_the_comparison_that_it_offers` and `a_wipe_arrives_though_no_download_ever_gets_through`.

**Cost.** An overloaded cloud gets a poll every 30 s from each tablet whose download it puts off.
