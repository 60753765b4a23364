# A loser isn't counted if its reply is lost and its folder's later write hides the winner

**Found by** the author of [the fix for either alone](losers-went-uncounted.md).

**How it shows.** Two folders of one name are in use at once. One has made its survey before the other's held add is logged. It then uploads an earlier add of that key along with a later write, and the reply is lost.
The right write wins, but `overruled_writes` stays 0.

**Cause.** Every time that the folder hears of is its own, so it has no reason to ask again.

**Fix.** Every reply says whether another stream has grown, and the tablet then [asks a question that is safe to repeat](../listing-conflicts.md). That entry has the cost.

**Test.** `a_loser_is_counted_though_a_later_write_goes_with_it_and_the_reply_is_lost`.

## A survey in place of the later write

The loser also goes uncounted if a survey, as at the next open, follows the lost reply and is the first to tell of the winner's time. It confirms the write, as it does those that a later copy of a restored folder has sent.
Sending all such writes again was tried, and [counted false losers](restored-folder-counted-false-losers.md). Now the tablet asks about them, and only a write that was logged before one of them counts.

**Test.** `a_loser_is_counted_though_its_reply_is_lost_and_only_the_next_open_hears_of_the_winner`.
