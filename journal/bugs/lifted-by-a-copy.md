# A copy lifted an add above the original's delete

**What went wrong.** A tablet deleted its own capture, and the capture came back. The simulator's seed 1862 showed it.

**The cause.** The folder was copied while the add was unsent. The copy made a survey, lifted the add and sent it. The original's last survey was recent,
so it sent its delete with the first time, which was under the lifted one.

**The fix.** No write of an earlier open is lifted if the cloud has seen its stream announced. That open had made a survey, so its times are already above all that it knew of.
The test is `a_copy_does_not_lift_an_add_over_the_originals_delete`. A survey before every upload would cost each one a round trip, and only narrow the race.

**Later.** Nothing recorded the survey of an open whose stream was never announced, so a copy still lifted that stream. The folder now [notes its surveys](old-writes-lifted.md),
and `a_copy_does_not_lift_an_opens_first_add_over_the_originals_delete` passes.
