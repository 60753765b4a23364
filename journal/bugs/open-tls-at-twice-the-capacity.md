# At twice their capacity over TLS, nodes confirm under 80% of it

**How it shows.** [Two runs](../../docs/benchmarks.md#many-clients) on two nodes that shared one core confirmed 32 to 72% of what that core can.

**Cause.** It is not proved, and no profile has been taken. One waste is certain: a node that is turning new work away still makes a handshake at once for each tablet of 0.3.0 or later, and then refuses its poll.

**What was tried.** [The design](../tls-under-overload.md) tried having those tablets wait in the queue too, as those of 0.2.0 do. That lost a fifth or more of what was confirmed, since a hello doesn't show whether a drain under way or new work will follow.
Nothing has been tried since.

**Test.** `a_busy_node_spends_no_handshake_on_tablets_that_it_will_refuse` counts that waste, and is expected to fail. It doesn't show how much of the shortfall is due to it.
That is a ratio of real processor time, so only the benchmarks' runs on cores of their own can show a fix.
