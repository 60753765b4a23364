# After a lossy restore, a token could share in a region that was set to hold

**Found by** a review of [the fix for shared resends](resent-shared-captures-were-held.md), which caused it.

**How it showed.** A region shared when `restore --accept-loss` ran, and was then set to hold. Until 30 days after that restore, a program with one of its tokens could say that a new capture had been shared, and it was shared unreviewed.

**Cause.** Only the lost store knew which captures it had shared. A true resend and a false one can have the same bytes.

**Fix.** A tablet's word may hold a capture, and never shares one. The cloud ignores `were_shared`, and no longer keeps the version at which a region last shared.
Tablets no longer send it, nor note which adds were shared. A node of 0.4.0 then gives their resends the present mode too.
An upload still doesn't mix held resends with others. Without that, the feed had the held ones first.

**What failed.** The cloud first believed the claim for any version before the change to `hold`, and then only if the region had shared since the last lossy restore. That narrowed the hole, and left it.
It was kept because closing it takes the lost captures out of other tablets' searches. But one promotion mends that, while a forged share reaches every tablet of the region.
A limit on the writes' times would not help, as the sender chooses those. A signature for each shared capture would, but no release has given tablets one.

**Tests.** `no_token_shares_in_a_region_that_was_set_to_hold_after_a_lossy_restore` and `no_token_shares_in_a_region_that_held_at_the_last_lossy_restore`.

**Cost.** Shared captures that are resent to a region that holds wait in the feed until they are promoted.
