# A token that invented streams grew its archive of marks as fast as it could upload

**How it showed.** Four uploads a second, each of 256 new streams, were all confirmed, past 65,536 streams. At 13 bytes a stream and the 200 requests a second that a token may make, nothing but the store's speed
limited the archive. Each upload rewrote it whole, and kept all of it in memory while it waited for its commit.

**Cause.** A mark can never be forgotten, as a tablet that is restored from a backup may come back with any stream. Nothing limited how many a device starts.

**Fix.** Past 65,536 streams a device earns one more every 5 s on each node, which is about 225 KB of archive a day. Ahead of that pace its uploads get 429, so the tablet keeps its captures and comes back. Queries of marks are still answered.
An upload now keeps only the marks that it needs.

**Rejected.** A limit on the number: an app that opens the device for each capture would reach it within months, and could then never upload again. Archives in shards would make the work for each upload small, but released nodes could not read them.
The pace is kept in a node's memory, and a restart forgives one pause.

**The limit after all.** Slowed or not, the archive had no bound, as the fix's own author noted. A limit locks nobody out if an operator can raise it. So a device may start 1,048,576 streams in a region for each token
that it has had, which is 14 MB of marks, and two months at the pace. A stolen token can't make another, and a new token keeps a tablet's captures. The refusal says so. An upload that an older node passes on names no token, and isn't limited.

**Tests.** `a_token_that_invents_streams_is_slowed_down_and_loses_no_mark` and `only_a_new_token_lets_a_device_start_more_streams_than_the_limit`.

**Cost.** A device with that many opens behind it waits 5 s for each further one that wrote, and so about 21 minutes after a backlog of 256.
