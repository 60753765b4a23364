# A stolen tablet's streams held up its successor's uploads

**Found by** an independent test of access and limits.

**How it showed.** After a token had announced 68,000 streams and was revoked, the next tablet of that name got 429 for its first captures, for up to three hours.

**Cause.** The pause between two archives of streams belonged to the device's name.

**Fix.** It belongs to the token. A token's first archive sets no pause, since the streams that it moves may be those of the one before.

**Tests.** `a_new_token_waits_for_none_of_the_streams_that_the_last_has_invented`.

**Cost.** Each token gets one more unpaced archive on each node.
