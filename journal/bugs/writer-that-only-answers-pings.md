# A writer that answered pings kept its regions, though it got no work done

## How it showed

Three nodes shared a store, and one thing was wrong with a region's writer alone.

| The writer | What clients of the healthy nodes got |
| --- | --- |
| was refused every PUT | no write was confirmed, for as long as anyone read the region |
| had no file to spare, so it took no new connection | no answer in 60 s, and no failover |
| never got an answer to a PUT of over 1,400 bytes | the same, and its `/healthz` said 200 |
| ran for 2 ms in every 0.7 s | waits of 10 to 40 s beside two idle nodes |

## The cause

A relayed request waited for as long as the writer showed any sign of life, and any successful answer counted as
a heartbeat. That was on purpose: a deadline can't tell a dead writer from a busy one. But pings and heartbeats
are short, use old connections and take no processor time, so they say little about commits.

## The fix

**A node judges itself, against the others**, and stands aside (`cluster/fitness.rs`). It says so in its answers
to pings, so all nodes agree on the heir. It passes on what it is sent, fails `/healthz`, and stops telling
tablets to wait.

- A call of the store that fails or is overdue leaves its size behind (`store/trouble.rs`). The node asks one other
  to make a trial write of that size. Only if that is quick, both before and after its own trial fails, is the
  trouble its own.
- Its tasks run 200 ms late, while half of the others' run on time. One node in four may stand aside for that,
  as a region may be too busy for any node.
- Most of the others have found it stuck.

**A relayed request has a number**, and pings ask after those that wait (`cluster/relays.rs`). A writer that has
not had one in hand for 4.5 s is stuck. A request that it has in hand is taken back after 16 s, unless that is a
job such as an import. After a 5xx the asking node does the work. It does none of this while its own store is slow.

Only a commit counts as a heartbeat now. An absence lasts 10 s at least, and doubles with each relapse.

## What was wrong on the way

- A plain deadline for relayed requests was the first design, and was dropped before it ran. A writer that builds a
  large region's index looks just like one that never got the request, so each heir would be passed over in turn.
- At first every node with trouble made trials. On a link that was narrow for all, they took so much of it that a
  real write passed its 30 s. Now a node makes its own only once another's was quick.
- On that same link a request was taken back after 16 s, as the asking node's short calls were all quick. Now it
  first makes a trial of the request's size.
- When all nodes were starved at once, the first to notice still had the others' old "prompt", and stood aside. Now
  only what they say 1.5 s later counts.
- The trouble's size was at first that of the shortest call. On a narrow link the writer then kept its region for
  over 10 s, and with the longest it doesn't.

## The tests

`crates/cloud/tests/node/failover/unfit.rs`. The test that a writer with a slow link of its own keeps its regions
asserted the bug. Its case is now there twice: the writer alone is slow and loses them, or all are and it doesn't.

## What it cost

No format changed. Pings and relayed requests have a header more, which earlier releases ignore. Such a node never
stands aside, and keeps passing requests to one that does. A trial is a read, a write of up to 4 MB and a delete under
`probes/`. While a node stands aside, all write heartbeats to the store twice a second. A job that a fit writer has
in hand still has no deadline but those of its calls of the store.
