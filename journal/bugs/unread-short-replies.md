# Replies that were never read blocked a device's name for good

**How it showed.** A token sent 32 polls over HTTP/2 with a window of zero. After it was replaced, the new token got 429 from that node, for as long as the
old connection stayed open.

**Cause.** Only replies of over 64 KiB had a deadline. A short one, and the end of a long one, lie in the server's buffers and keep their request counted.
Requests were counted by the device's name.

**Fix.** Requests count against the token. Every reply has 240 s for its last bytes, and then stops counting against its caller. The server can't be made to drop
one stream's buffer, so the connection is closed 20 s later, unless it is another node's. Only uncounting it would have let a client pin more memory on each new connection.

**Tests.** `replies_that_a_replaced_token_left_unread_dont_count_against_the_new_one` and `a_reply_of_any_length_that_is_left_unread_ends_with_its_connection`.

**Cost.** One short task for each reply. A proxy that shares an HTTP/2 connection among tablets loses it if it leaves one reply unread for that long.
