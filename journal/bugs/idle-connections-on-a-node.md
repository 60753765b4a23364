# Idle connections with no key took all of a node's files

**How it showed.** A node with a limit of 1,024 files was sent 2,000 connections that said nothing. A write then had no answer in 20 s. With more files, 18,000
connections that each began some HTTP/2 requests took 2.5 GB.

**Cause.** Each connection was bounded, but not their number. A poll with no token at all also had 256 KB of its body read, and was passed to the writer.

**Fix.** A node keeps some files for itself, and at most 16,384 connections that no caller is using (`admission/connections.rs`). Past either limit it closes those that have been idle for
longest, and accepts nothing until there is room. While 4,096 requests have no caller, each connection may have one. A poll goes on without a working token only if it has one that might be wiped.

Closing strangers first, as a tablet does, was rejected. Whoever has one token could fill the node with connections that have shown it, and each newcomer would then be the only stranger.

**Tests.** `idle_connections_make_room_oldest_first_and_those_in_use_stay` and `a_poll_with_no_working_token_has_little_of_its_body_kept`.

**Cost.** A node needs up to 1,024 more files for the same number of tablets. A flood that never stops still delays new connections.
