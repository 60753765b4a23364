# One client's stalled requests stopped other tablets from syncing

**How it showed.** Eight searches whose bodies never came, or one tablet's unread downloads, got a region's other tablets 429, even
after the token was revoked.

**Cause.** A body of no stated length reserved the longest body, in the region's memory for writes, before its caller was counted. A
request stopped counting when its reply began. Budgets were shared by region alone, and one byte a minute kept a transfer open.

**Fix.** A request counts against its key or token from its headers until the server has sent its last byte. A body of no stated length
is charged as it arrives, and a read's is not charged to a region. Budgets count a caller's bytes against it once more, so one device
gets a tenth of the memory for downloads. Bodies and replies must keep up 4 kbps, with 60 s and 120 s to spare, and end when their caller
is revoked. A task owns each long reply and passes on small copies, because a server never looks at a reply whose client has no room.

**Tests.** `overload::one_client` in `crates/cloud/tests/node`, `unread_downloads_count_against_their_device_and_end_when_it_is_revoked`,
`a_body_that_trickles_is_ended_and_one_on_a_slow_link_is_not` and
`a_reply_reaches_a_slow_link_and_is_dropped_for_one_that_stalls_or_trickles`.

**Cost.** A long reply is copied once. One key gets a third of the memory for writes in one region, where it had half. While any transfer
has lasted a second, the node looks at the control log once a second.
