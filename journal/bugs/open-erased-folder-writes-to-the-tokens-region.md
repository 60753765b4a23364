# A moved tablet with an erased folder sends its captures to the region that it has left

**How it showed.** An independent test that followed the manual as a new user. A tablet finished a move, its app's data was cleared, and it worked offline. Its captures went to the old region, where they were shared, and they left its own search.

**Cause.** A new folder takes its regions from the token, and a move issues no token.

**Not yet tried.** The lead is to let a folder's first answer choose the region of its unsent adds and files. Two things make that more than a change of name. Each region has a log of its own on the tablet, so the adds must be written again and the old ones dropped, safely across a kill. And a backup from before the first contact has adds that its original sent to the old region, so only the streams that the survey shows to be unannounced may move.

**Meanwhile.** `cellsync enroll --replace` gives an erased tablet a token for its present region.

**Test.** `tests/faults/writes/erased_tablet_shares_captures_in_the_region_it_left.py`, which is expected to fail.
