# How large an upload should be

[One stream](upload-stream.md) has since replaced the overlapping requests that this entry describes.

15,000 captures must drain over 200 kbps within their raw time, 921 s, with ids, payloads and cuts. Packing the
floats leaves 20.9 MB, or 836 s. So round trips and cuts may cost 10% together.

The figures are from `three_days_of_captures_drain_within_their_raw_time_through_cuts` in
`crates/field`, with one value changed at a time: a real device and node on a virtual clock, a
round trip of 200 ms, no HTTP or TCP overhead. Its cuts come at fixed intervals, so the waste depends a little on
where they fall in a frame.

## Requests

The link idles for a round trip after each request. Two requests in flight would hide that, but the second's frames
depend on the first's, and may reach another node first. Long requests get nearly as much with no new states, because the
cloud keeps the whole frames of a request that is cut.

| A request lasts | 1 s | 2 s | 8 s | 30 s |
| --- | --- | --- | --- | --- |
| no cuts | 1,027 s | 913 s | 857 s | 842 s |
| a cut every 30 s | 1,044 s | 925 s | 869 s | 857 s |

8 s won, until a lost node had to be left within 5 s ([failover on the tablet](tablet-failover.md)). A link that goes silent is noticed only when the request is overdue, after twice its expected time plus 10 s.
At 30 s, one silent cut would cost more than the longer requests save in the whole drain.

The size follows the measured speed, from 64 KB up to 2 MB. If a cut request turns out to have delivered nothing, a
proxy is probably passing on only whole bodies, and the size halves.

## Followers

On a real cluster a confirmation takes 0.45 s on top of the round trip, so 106 requests idle for more than the
whole margin. 1,000 tablets missed their raw time by 4%, and the choice above was made again.

Requests of a minute would do, with a question to the cloud every few seconds to notice a silent cut. That was dropped
on paper: a killed process's socket goes on sending what it has buffered, so after a crash a minute of data would
cross the link twice. Instead a second request starts as the first one's last byte leaves. Its frames wait in the
node for 4 s anyway, and by then those ahead are logged. If they aren't, it is skipped, so only a link that has
just been punctual gets followers.

| A follower starts | No cuts | A cut every 30 s | Sent twice |
| --- | --- | --- | --- |
| never | 857 s | 869 s | 0.4% |
| 1.5 s before the expected reply | 847 s | 887 s | 3.4% |
| a measured round trip and 0.3 s before it | 846 s | 858 s | 0.4% |
| that, and a reply's delay isn't taken for slowness | 841 s | 853 s | 0.4% |

A fixed lead overlaps the two bodies, and a cut of the first one's connection in that time wastes all of the second.
With the right lead, every other request still had none: its speed was measured with the reply's delay, so the reply
came before the follower was due. When the link's speed keeps changing two- or threefold, followers waste up to a tenth.

On real sockets, followers alone gained nothing on a short drain: 121 s at the median for 2,000 captures, against 120 s.
I had blamed the idle link. The cause was that the last request also carried the captures made since the reconnection,
7 s of them, and the backlog was confirmed only with those. A request now ends where the backlog does: 116 s, and 121 s
for the slowest of eight tablets, against a raw time of 123 s.

## Frames

A cut wastes the frame in flight, and small frames pack worse.

| Writes in a frame | 4 | 8 | 16 | 64 |
| --- | --- | --- | --- | --- |
| bytes, no cuts | 21.15 MB | 20.90 MB | 20.78 MB | 20.69 MB |
| bytes, a cut every 30 s | 21.21 MB | 20.99 MB | 21.30 MB | 21.96 MB |
| time, a cut every 30 s | 878 s | 869 s | 882 s | 903 s |

8 won. With it, a cut every 10 s gives 907 s. A cut every 5 s gives 928 s, which misses: each cut costs half a frame, a
pause and a round trip to ask for the marks.

## Wrong guesses

- Sent bytes were counted when the reply came. A sync with a budget of 20 KB then moved over 40 KB, since a download
  used the same bytes meanwhile. They are now counted when the request starts.
- An upload's error was cleared by the next upload. But a receipt can confirm a write whose reply was lost, and then
  there is no next upload, so the status showed the error for good.

## A node that goes silent

A request's deadline is twice its expected time plus 10 s, so a tablet sat out 26 s on a dead node whose regions had moved
after 3.6 s. These are the waits until it tried another, over 32 moments of a drain, on the virtual clock:

| Rule | Least, median, worst |
| --- | --- |
| The deadline alone | 17.8, 21.8, 26.3 s |
| When a reply is 1.5 s late, ask this node and the next for `/healthz` (chosen) | 3.2, 5.5, 9.2 s |

A shorter deadline, or ending uploads when a poll stalls, would also end healthy ones on a slow link or store. Comparing
two nodes over one link doesn't, and costs nothing while replies are punctual. Asking every few seconds regardless would
bring the worst case under 5 s, for some 15,000 more requests a second from the fleet, and was not built.

The first measurement said 3.7 s at worst. The test had called `sync` as the node fell silent, and that polls at once.
A real tablet on loopback, with its writer paused, synced in 10.5 to 10.6 s before and 4.0 to 4.4 s after (three runs each).

Over TLS none of this would have helped a build with HTTP/2, which the `cellsync` binary got by way of the S3 client's
features. A request that timed out left its connection in the pool, and every retry went the same dead way.
