# Gathering uploads in the kernel

## Problem

A node of 0.4.0 spent 40 processor seconds on a GB of uploads, where a bare server needs 6, and 415 KB and 3.5 sockets on a client. The targets are 20 s, 150 KB and two sockets.
A slow link delivers an upload in some twenty packets, and the node woke for each.

## Options

| Design | Gain | Cost |
| --- | --- | --- |
| `SO_RCVLOWAT`, and a read every 250 or 500 ms | 26 to 30%, in a trial patch | Up to a tick on each confirmation. Heartbeats count stale bytes, which shrinks the tablet's window. |
| Uploads of 3 s | 22%, in a trial patch | A lost node stalls a tablet for 7 s. |
| **`SO_RCVLOWAT` at what the upload still lacks** | see below | The socket follows TLS's record heads, to know what it has already read. |

We began with the clock, but a stream states each upload's length, so the socket can wake exactly at its last byte. Other requests never set the mark, and a fast link reaches its limit of 48 KiB at once.
A heartbeat counts what the kernel has gathered without reading it. After 1.5 s the socket is read anyway, so that a cut upload's frames are logged.
Only Linux does this, as it wakes a reader when the mark is lowered. A stream over HTTP/2 shares its connection, and is read as before.

**Memory.** By the code, most of it was downloads: the server, its channel and TLS each held up to 64 KiB for a slow link. Now the server gets one chunk of 16 KiB at a time, and TLS takes no more until it has sent the last.

**Sockets.** Beside a stream and a poll, surveys and probes leave idle connections. A stream that has worked for 5 s closes those, which costs the polls one more handshake.
With it, the four models of 2,000 drains through a lost node stall for 4.9 s at most, as before.

## Measurements

These are single runs of `cellsync fleet load` with packets of 1,400 bytes, on two nodes. **The machine had four times as many runnable threads as cores,** so the clients were late, uploads were short, and a GB cost over twice what it does on an idle one.
Each table's builds ran at the same time. Each cell has two windows of 15 to 20 s.

| 1,000 clients | MB/s | Seconds a GB | Milliseconds an upload |
| --- | --- | --- | --- |
| Before | 7.3, 5.9 | 111, 138 | 1.5, 1.8 |
| With [the store's reads shared](sharing-the-stores-reads.md) | 6.7, 5.4 | 125, 144 | 1.6, 1.8 |
| And with gathering | 9.1, 7.1 | 82, 107 | 1.4, 1.6 |

| 600 clients, still downloading | MB/s | Seconds a GB | KB a client | Sockets a client |
| --- | --- | --- | --- | --- |
| Before | 10.5, 9.7 | 99, 121 | 414, 428 | 4.0, 4.0 |
| With all of this, and seats | 13.2, 12.0 | 65, 85 | 141, 186 | 3.4, 3.9 |

So gathering saves about a quarter to a third for a GB, but only a tenth for an upload, and the truth is probably between. The memory includes the nodes' caches. Neither run went on to the checker.

The sockets hardly fell, and 1.3 to 1.9 of them were idle. The light clients' `reconnect` left its old pool open for as long as a stream held it, which a tablet's HTTP library doesn't do.
So earlier counts were too high as well. That is mended, but was not measured again. The sockets in use were 2.0 to 2.1.

## Not built

In a profile after gathering, no function of ours took over 6%. The store's `GET`s took about 15%, calls between nodes 10%, writes to tablets 6% and handshakes 5%.

- **One call to each writer for many uploads.** A trial gained 4%. But its answer waits for the slowest of fifty regions' turns, which adds about 250 ms to a usual confirmation and to a lost node's stall, and lets one stuck region hold up the rest.
- **Polls on the stream's connection.** That needs new messages on both sides.

One decoding, one task for a stream, and sending a small region's uploads to its writer [were built later](what-an-upload-costs.md).
