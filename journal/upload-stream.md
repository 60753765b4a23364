# One stream for a backlog

## Problem

A backlog went as requests of 1.2 s, two at a time, paced by a guess of the link's speed. Only a late reply showed that a node was lost, so tablets kept connections open for probes.
That took six sockets a tablet, and one tablet in 40 behind a balancer still stalled for over 5 s. Since writes may arrive in any order, a request could also overtake the one ahead, which reordered the feed.

## Options

The figures are from `crates/sync/tests/lost_node`: 2,000 drains on a virtual clock, or 500 for the second row. Each tablet's longest stall counts. One reply in 50 is lost, which resets a whole stream.

| Design | Six URLs: p99, worst | Behind a balancer | Of the link |
| --- | --- | --- | --- |
| Requests of 1.2 s | 4.3 s, 4.8 s; over 5 s on other seeds | 1 in 40 over 5 s, up to 7.5 s | 75% |
| Requests of 3.6 s, which is `REQUEST_TIME` changed | 8.6 s, 8.8 s | p99 8.3 s | 74% |
| **One request with many uploads, and heartbeats in its reply** | 4.4 s, 4.9 s | p99 4.3 s, worst 4.8 s | 84% |

A WebSocket needs settings in each proxy, and a second request for the answers would reach another node behind a balancer. Neither was built.
We had thought that nginx stops sending a body once the reply begins. With `proxy_request_buffering off` it doesn't, and HAProxy passes both ways in either mode.

An upload in a stream is the same message as one that goes alone, so the stream adds no rule about what is confirmed. The node logs them in turn, which keeps the feed in order.

## What the tail was made of

| Change | Over 5 s, of 2,000: six URLs, a balancer | Worst |
| --- | --- | --- |
| The first version | not counted | 13.1 s |
| A few cuts no longer count as a proxy that buffers. A reset after a silence leads to no question. | 6, 27 | 6.1 s |
| A second probe keeps the first one's connection. Handshakes don't count into the window. The first upload after a question is half as long. | 1, 1 | 5.4 s |
| A window of 1 s instead of 1.2 s, and other gaps between probes | 3, 1 | 5.7 s |
| That first upload is a quarter as long, a heartbeat may be 0.35 s late, and a balancer's second probe follows after 0.1 s | 0, 0 | 4.9 s |

Those are the tests' own seeds. On others, 5 of 10,000 tablets with six URLs passed 5 s, by 0.14 s at most. That is about as many as before, when it was by 0.6 s. None of 10,000 behind a balancer did.
A probe on a new connection takes three round trips. Sending the uploads in its place would save one, and was not built.

In the model of the run with faults, two of the three seeds that missed the limit of 300 s now take 290 and 295 s. Seed 22553 still takes 310 s: its link is down for 68 s and has 24 faults.
A fault costs about 1.8 s, in half a frame, a pause, a handshake and a question. The run itself, with 1,500 clients, has not been repeated.

## A stall of 22 s that the test's store caused

With 30 light clients and real nodes, one node was stopped for 400 ms in every 500, and another frozen after 8 s. Clients stalled far longer than in the model.
We guessed that the slow node was late to give up the lost writer, while its heartbeats kept its tablets. But it never stood aside, and both running nodes' metrics showed one node up and nothing forwarded.

Nodes see each other beat by the change of an ETag in a listing, and `cellsync fleet bucket` listed none. So nodes that started one after another took each other for dead.
Each wrote every region, and the slow one lost 55 races for its 34 commits, with nobody to leave its tablets to. The stand-in now lists ETags, as S3 and a folder do, and
`a_listing_shows_that_a_heartbeat_was_rewritten` checks that. Nodes and tablets are unchanged.

| A client's longest stall, in each run | Without ETags | With them |
| --- | --- | --- |
| Three nodes, before the stream | 10 s | 5.1, 4.6, 4.5 s |
| Three nodes | 22, 23, 13 s | 5.1, 4.2, 4.0 s |
| Six nodes | 7.3 s | 4.6 s |
| Three nodes on a folder | | 3.4 s |

The stream's runs without ETags had an earlier build. Every promise held with the stream. Before it, the three runs with ETags failed the check of the feed, which found captures out of place.
A stream does stay with a node that beats and confirms slowly. It relies on that node to stand aside, which a node that knows of no other never does.
With only a frozen node, behind HAProxy and without ETags, the longest stall was 3.4 s.

## A storm of probes

With 20,000 clients whose timers ran seconds late, 1% was confirmed. Each late reply cost a new connection every two seconds, for as long as everything was slow.
Now the gaps between probes double once five have gone with no punctual reply, and each silence lengthens the next that a stream is allowed. `a_device_probes_ever_less_while_no_reply_is_punctual` shows the first.

## A node's processor time: the target is missed

The target was a third of 0.2.0's. Two nodes shared 8 cores of an idle 32-core EPYC VM, with `cellsync fleet bucket` as their store. 2,400 light clients in 12 regions uploaded over TLS, with next to no downloads.
The figures cover 20 s of the peak, in three runs of each release in turn. The new clients send TLS records of 4 KB as tablets do, and 0.2.0's send 16 KB.

**All of this section's runs had the stand-in without ETags,** so the two nodes probably raced as writers instead of forwarding. [A later entry](whole-fleet.md#the-results) has figures, with ETags.
Those miss the target of 80% at twice the capacity too. A GB then costs 49 to 104 s of the one core instead of 34, and we took no profile to see why.

| | 0.2.0 | The stream |
| --- | --- | --- |
| Confirmed, MB/s | 53.0, 52.4, 52.6 | 54.3, 54.0, 54.2 |
| Processor seconds a GB | 37.3, 36.7, 36.6 | 39.4 (beside other runs), 37.3, 35.4 |
| Sockets a client | 5.7 | 2.3 |
| Growth of the nodes' memory, a client | 453 to 464 KB | 243 to 263 KB |

With packets of 1,400 bytes instead of bursts of 8,400 it was 43 s. **We had guessed that requests were the cost, and they weren't.** A stream saves their routing and the probes, and spends as much on
two heartbeats for each upload. The profile is flat: socket writes 12%, checking frames 7%, reading sockets 7%, the store's reads 5%, handshakes 4%, polls 4%. Decoding each frame once less and sizing its buffer were not measured alone.

What does change the cost is how busy a node is, and how long an upload is. Both nodes were held to one core, and each row is one run, from 25 s to 45 s and from 45 s to 65 s:

| Clients | Offered, MB/s | Confirmed, MB/s | Seconds a GB |
| --- | --- | --- | --- |
| 1,600 | 38 | 36.8, 37.2 | 27, 26 |
| 2,400 | 57 | 44.7, 53.3 | 22, 19 |
| 3,600 | 86 | 47.6, 52.5 | 21, 19 |
| 5,400 | 129 | 28.1, not taken | 36 |

The core is full at 37 MB/s. Past that the cloud says that it is busy, and uploads grow to 3 s. So at 1.6 times its best rate it keeps 98% of that. At 2.4 times it had 53% while clients were still being let in,
and the run ended too soon to show more. Uploads of 3 s at all times would stall tablets for 7 s at a lost node.

Letting an idle worker sleep 4 ms before it polls, so that it finds more to do, gave 41.5 s against 40.4 on two cores. It was not tried on eight.
Of the memory, half was buffers of TLS and HTTP while clients sent records of 16 KB. The target of 150 KB is missed too.

## The tablet

On the virtual clock, 15,000 captures drain in 839 s, and in 854 s with a cut every 30 s. Three real tablets that drained over TLS, with a search a second, took 1.40 processor seconds in 40 s, and 1.41 before the stream.

One drain had taken 905 s before the stream, against 0.2.0's 884 s, with as many bytes and faults. Run side by side with three tablets each, those two builds took 877 and 880 s. So the link had idled, and not because of the build.
A request was read from disk only when it was due, so probably the busy machine delayed each. A stream reads a second ahead. It took 866 s beside those two, but its link lost 9 replies where theirs lost about 60, which is worth some 20 s.

## The timings that were kept

Writes that fit in one upload go in a request of their own. More go as a stream of uploads, on one connection.
An upload takes about 1.3 s to send, or as long as a confirmation takes, up to 3 s. It takes 3 s while the cloud is busy, which costs a node less. The node's heartbeats say how much has arrived. The device keeps a round trip and one
second of bytes on their way, so the link stays full and little queues ahead of a poll.

The device ends the stream with the backlog, for a delete, when a reply names another node, when the node asks, or when a sync's budget has under 16 KB to spare.

If an upload that came alone isn't confirmed 0.5 s after its last byte, the node begins its reply anyway, with status 200 and the header
`cellsync-deferred`. It sends a zero byte then and every 0.5 s, and at last a sealed message with the real status, headers and body.
The zeros confirm nothing. They tell the device that its node is alive, so a slow store or a lost writer makes it send nothing twice.
A node that has had no answer from the store for 2 s stops sending them.

| When | The device |
| --- | --- |
| A stream's heartbeat is 0.35 s late | sends `GET /healthz` to its next URL, 0.6 s later to the one after, and so on. After a probe that fails it goes on at once, and for a minute it asks last a URL that has said it is unhealthy. |
| A URL answers before the stream does | drops the stream, and sends its unconfirmed writes to that URL, on the probe's connection |
| Any other reply is 1.2 s late, or a download falls silent for that long | probes likewise, a second apart |
| It is 0.8 s later still, and a URL has answered | sends a copy there, and takes the first reply. If that is the copy's, it stays there. A download resumes at the same byte. |
| The node of an upload that went alone answers such a probe too | sends no copy for 5 s, as the link is slow |
| A reply or a heartbeat has said in the last 90 s that the cloud is busy | lets a heartbeat be 2.5 s late. For other requests it sends no probe or copy until they stall, after 10 s, as each would cost the cloud a handshake. |
| A connection is cut | tries the same URL again, and another at every third try |
| A URL has failed for more than a cut | ignores hints to it for a minute |
| The first request to a hinted URL is cut | does the same, but probes it at the next three hints, and follows them again if it is healthy. A second such cut in a row gets no probes. |

The times grow for a while after replies have been late, but not for a request whose node alone fails its probe. A paused node answers late too. So a reply from a node that has been left
doesn't count, nor does one to an upload unless its node answered a probe meanwhile.
After five probes with no punctual reply, the gaps between probes double from 4 s to a minute.
A probe that is no longer needed gets 3 s to end, so that its connection stays open. Behind a single URL each probe opens a new connection, and a stream's second probe follows after 0.1 s.
Capacity says how to set a balancer up for that.
