# At twice their capacity over TLS, nodes confirm under 80% of it

**How it shows.** [Two runs](../../docs/benchmarks.md#many-clients) on two nodes that shared one core confirmed 32 to 72% of what that core can.

**Cause.** It is unknown, and no profile has been taken. Handshakes of tablets that are then turned away are the likeliest.

**What was tried.** Nothing since [the design](../tls-under-overload.md).

**Test.** None runs in CI, since the figure is a ratio of real processor time and needs cores of its own. The benchmarks give the runs that show it.
