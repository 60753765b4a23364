# A node that stood aside blamed the store

**How it showed.** A second reader of the failover sent 36,000 held polls through one node on a busy machine. It answered 503 at `/healthz`, though its store was well and it relayed every request.

**Cause.** A node that stands aside answers 503 on purpose, so that balancers and tablets leave it. But the message was always "this node can't reach the object store". That node ran at low priority, so it had most likely stood aside for lack of processor time.

**Fix.** The answer gives the reason that the log has.

**Test.** The test of a starved writer in `failover/unfit.rs` checks the message.

**Cost.** None.
