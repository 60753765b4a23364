# Leaving a lost node within 5 s, behind one URL too

[One stream](upload-stream.md) has since replaced the overlapping requests that this entry describes.

## Problem

0.1.0 took up to 9.2 s to leave a silent node if it had another URL, and 26 s behind a balancer. An upload took 8 s to send, and
only its reply shows that a node is there. Behind one URL there was no second node to compare with.

The figures are from `crates/field`, on a virtual clock: 200 kbps, a round trip of 200 ms, a real device and node.

## Options

| Design | Verdict |
| --- | --- |
| `TCP_USER_TIMEOUT` of 3 s | Not built. It misses a paused process and any proxy that ends TCP, and it cuts uploads at every short fade. |
| Probe `/healthz` every 2 s during an upload | Not built. A balancer gives the probe to a healthy node, so it says nothing of ours. |
| Give a request up once it is 2 s late | Not built. A cloud that always takes 3 s would never be heard. |
| Short requests, and a copy on a new connection when one is overdue; the first reply wins (chosen) | See below. |

Every request was already safe to repeat, so a copy needs no new message. A probe goes first, so that a dead link is sent nothing.
With several URLs the old comparison stays, and starts a second sooner.

## What short requests broke

The first try only changed 8 s to 2.5 s and added the copies. Three tests of pacing failed.

| | 0.1.0 | First try | Chosen |
| --- | --- | --- | --- |
| 15,000 captures, no cuts | 841 s | 851 s | 838 s |
| With a cut every 30 s | 853 s | 867 s | 864 s |
| Sent twice while the link's speed keeps changing threefold | under 10% | 24% | under 10% |
| Worst wait for a silent node, two URLs | 9.2 s | not taken | 4.3 s |

- **The overlap oscillated.** A follower started a fixed lead before the expected reply. An overlap delays the reply ahead, which
  delays the next start by twice as much, so each overlap was the lead less the one before. That never dies down, and every fifth
  request had no follower. At 8 s it had cost little. Starting at the mean of that time and of one reckoned from the request's own start
  settles in one step.
- **A slower link looks like a lost node.** Both requests in flight were copied, and then the copies. Now one request at a time may
  have copies, and the allowance is twice the longest recent delay, which fades by 2% a reply. So a tablet whose link has just been
  erratic waits longer than 5 s. We know no way round that without the kernel's view of the socket.
- **A slower cloud looks like a slower link.** We had guessed that the tablet could learn the confirmation time from its replies. It
  can't: its own lead fixes the delay that it sees. By our arithmetic a cloud that takes 1 s would leave the link idle for a fifth of the
  time. The cloud now states its time in a header.

- **The first version failed at scale.** With 40,000 clients and confirmations of 0.6 to 1 s, clients used 55% of their links, and a node
  accepted 900 connections a second for 1,100 uploads. Each probe dropped all of a tablet's idle connections, and a request with no follower
  was probed before its confirmation was due. Besides, a first guess of the speed that was too low rose by only 2% a request, because the gaps
  between replies echo the guess. Now a probe keeps the pool, and each request's own time, less the cloud's, is a floor for the speed. That
  made the drain with cuts 12 s slower.

With real processes, three nodes behind a round-robin TCP proxy at 200 kbps, and the upload's node paused, the next confirmation came 27.2,
28.1 and 28.5 s later for 0.1.0. It came 5.8, 6.2 and 7.1 s later for the first version here, of which 2.4 s is the usual gap.

The price is three and a half times as many upload requests, of about 60 KB each.

## What it doesn't cover

A poll that is held by a node which vanishes is noticed only at the next missing keep-alive byte, within a minute. Probing every 4 s
would cost over 2 MB a day.

## Second round: the longest stall in a fleet

The figures above end when an upload sets off for another node. The load test counts until the next confirmation, over hundreds of
tablets, and found 9.6 to 10.5 s where the region took writes again after 3 s. There were four causes.

1. **Steps in a row.** Two probes, a grace, a new connection, a request for the marks, and then an upload sized for a link a third as quick.
2. **Cuts led back to the lost node.** Each cut moved a tablet on by one URL, so stalls of 8 s went on for as long as the run.
3. **All had one order of URLs,** and ignored every hint for a minute. So the lost node's tablets all went to its neighbour.
4. **The wait had to allow for a slow store,** since silence could mean either.

`crates/sync/tests/lost_node` now runs 2,000 drains on a virtual clock, with handshakes, queues, cuts and a confirmation of 0.4 to 1.4 s.
It takes seconds where real processes take minutes. Each row has each tablet's longest stall, with six URLs.

| Design | p50 | p99 | Worst | Of the link |
| --- | --- | --- | --- | --- |
| Deferred replies, and a copy straight to the next URL that answers a probe | 5.8 s | 9.5 s | 12.1 s | 73% |
| And requests of 2 s, with a truer round trip | 5.3 s | 8.2 s | 10.1 s | 72% |
| The same with requests of 1.3 s | 4.4 s | 7.5 s | 9.7 s | 66% |
| Requests of 2 s, and the allowance grows only after a needless copy | 5.0 s | 7.7 s | 9.5 s | 72% |
| That, with the first zero after 0.1 s | 4.8 s | 7.8 s | 9.4 s | 72% |
| **That, with a smaller growth, and only the oldest request is copied** (chosen) | 4.6 s | 6.7 s | 7.4 s | 73% |
| That, with a spare connection kept open to a second node | 4.5 s | 6.6 s | 7.2 s | 73% |

With real processes (600 clients, one of three nodes frozen) the longest stall fell from 10.5 s to 6.4 s, and none came after the
first seconds. **The target of 5 s is missed.** The lost request's own 2.2 s, the 0.9 s until its first zero is due, and a probe's handshake on
a full uplink (1.3 to 2.9 s) leave nothing over. Only much shorter requests would change that, at twice the rate of requests to the cloud.

Wrong guesses:

- That the spare connection would save the handshake. It also lets probes succeed sooner, so more needless copies raise the allowance.
- That a smaller lead for followers would calm the pacing. The link idled, and a drain took 852 s instead of 838.
- That either request could be copied first. A follower's copy waits 3 s in the cloud for the one ahead, which waited for its turn: 12 to 15 s.
- That a follower's reply would show whether the failed request ahead had arrived. It does so only after those 3 s, which made 11 s behind a
  balancer that closes connections. The tablet now asks for the marks at once, and drops a follower that is in vain.

The allowance's factor and decay are a compromise. The test of a link that keeps changing speed fails at several settings close by.
