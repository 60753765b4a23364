# Long commands waited for ever on a paused node

**How it showed.** With two URLs and the first node paused, `status` moved on after two minutes. `retrain`, `verify`, `bundle` and
`export` never did.

**Cause.** Requests that work through whole regions had no deadline at all.

**Fix.** A plain deadline doesn't suit them: a first search builds an index, and a 0.1.0 node answers a retrain only at its end, and
would start another for each repeat. So while such a request waits, the client asks that node for `/healthz` each second, and goes
to the next URL after five seconds with no answer. Behind a balancer another node may answer those checks, so there is a deadline
too, of ten minutes. Both double after each round of the URLs. An answer's body now has a deadline as well.

**Test.** `long_commands_leave_a_paused_node_for_the_next`, in `crates/cli/tests/commands/connections.rs`.

**Cost.** A health check a second during a long wait. A command whose only node stays paused fails after about ten minutes.
