# One held poll that its tablet didn't read stopped a whole node

**How it showed.** A poll was held over HTTP/2 with a window of zero. When its hold ended, the node answered 503 to everyone, and its
regions failed through the other node too.

**Cause.** After 50 s the rest of a poll's work moved into its reply's body, which a server advances only while the client has room.
The poll was then leading the read of the control log that all requests share. Deferred replies to uploads were built the same way.

**Fix.** Work that goes on behind a reply's first bytes runs as a task of its own (`apart` in `http/mod.rs`), which ends with the
reply. Letting a waiter take over a slow shared read was rejected: it can't tell a stuck leader from a slow store, and would add
reads just when the store can least bear them.

**Test.** `a_reply_that_is_not_read_holds_up_no_shared_read_of_the_store`.

**Cost.** One more task for each long hold or deferred reply.
