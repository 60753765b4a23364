# Leaving a lost node within 5 s, behind one URL too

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
