# A slow writer kept its regions, or kept taking them back

**How it showed.** A writer whose tasks ran 150 ms late refused polls and new drains without end, and two idle nodes relayed its refusals. In a shift change of 1,500 clients, a writer
that ran for 100 ms in every 500 did stand aside, but came back five times while it was just as slow. Confirmations fell by up to a third each time, and 21 clients missed the limit of 300 s.

**Cause.** A node sheds load at 100 ms, but stood aside only at 200. And it judged itself by one short sleep in each beat. That sleep began just as the node was let run, so it ended in time.

**Fix.** A node that refuses a device for lack of time counts as starved, and so does one whose mean lateness is 200 ms. The shedder measures that without gaps. Sampling without gaps in the cluster's own
loop was rejected, as it would give every simulated node thirty times the timers. While a node stands aside, it tells those it refuses to wait 1 s, and not up to 60.

A node that only sheds is still of use, so its absence could halve a small cluster for minutes. After 10 s it therefore comes back if it has time and most of the others have none.

[Seats](../seats-and-appointments.md) have since replaced this. A busy writer now keeps its regions, and its test went with the rule.

**Tests.** They were the last three in `crates/cloud/tests/node/failover/unfit.rs`.

**Cost.** The answer to a ping has one more flag, which earlier releases ignore. A region that is too busy for any node now moves between nodes, at most every 10 s.
