# A revoked key or token finished the requests that it had begun

**How it showed.** A client sent a request's headers, its key was revoked, and then it sent the body. The revoked key made a
new admin key, and a revoked tablet downloaded a record that was written after its revocation.

**Cause.** The credential was checked once, on the headers. The client decides when the body comes, and a write can also wait for
a turn or behind a slow commit.

**Fix.** Every route now reads the whole body first (`http/intake.rs`), and checks after that. A request's task knows its caller
(`admission/caller.rs`), and these ask again:

| Where | Against |
| --- | --- |
| an edit of the control log | the very state that it is appended to |
| each attempt at a region's commit, an acknowledgement, and a new epoch | a read of the control log that began at most 0.5 s ago |
| a read, once its reply is made, and each piece of a stream | the same |

A revocation returns 0.5 s after it is logged, so by then no node trusts an earlier read. A node that refers an upload to the
writer sends the token along. A write that is refused late gets 503, because an earlier step or copy of it may have taken effect.

Reading the control log anew for every commit and reply was the simpler choice, but adds its round trips to every request.
Cancelling a revoked caller's handler was rejected, as it stops a command at any point and still races the commit.

**What remains.** A slot whose `PUT` has begun can land after the revocation returns. Closing that needs a fence in every region's log.

**Tests.** `keys::under_way` in `crates/cloud/tests/node`.

**Cost.** Revoking or replacing takes 0.5 s longer. A commit or reply on a node whose last check is older than 0.5 s reads the
control log once more. No format changed.
