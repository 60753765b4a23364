# A loser isn't counted if its reply is lost and its folder's later write hides the winner

**Found by** the author of [the fix for either alone](losers-went-uncounted.md).

**How it shows.** Two folders of one name are in use at once. One has made its survey before the other's held add is logged. It then uploads an earlier add of that key along with a later write, and the reply is lost.
The right write wins, but `overruled_writes` stays 0.

**Cause.** Every time that the folder hears of is its own, so it has no reason to ask again.

**Options.** Sending every write again whose reply was lost would spend a poor link's bytes on repeats. A region could instead keep, for each stream, that it was contested, and say so in every status. That was not built.

**Test,** expected to fail: `a_loser_is_counted_though_a_later_write_goes_with_it_and_the_reply_is_lost`.
