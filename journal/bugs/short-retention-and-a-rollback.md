# A short retention lost a capture to a rollback

**Found by** the simulator, at seed 743.

**How it showed.** A promotion was rolled back, and the tablet didn't get its held capture back.

**Cause.** The tablet kept the original for its own `retention`, which an app can set under the week that a rollback reaches.

**Fix.** An original that the cloud has promoted or ended stays for at least that week.

**Tests.** `an_old_held_capture_outlasts_its_promotion_for_as_long_as_that_can_be_rolled_back`.

**Cost.** Such originals take their room for a week whatever the retention, unless the disk is short.
