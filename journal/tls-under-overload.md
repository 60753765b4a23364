# TLS on a cloud that is short of processor time

## Problem

Three nodes on one core took a shift change of 2,000 light clients. Over plain HTTP they stored 20 MB a second, and over TLS 0.4 to 4.5. A late reply made a tablet probe
the other nodes and send a copy, each on a new connection. A node then held seven connections for each of its tablets, and made their handshakes before it could refuse anything.

The profile also showed P-384 arithmetic, which nobody had chosen: it is the default of `rcgen`.

## Options

Each figure is one run: the megabytes stored a second, from 16 s to 48 s after the clients reconnect. The machine was shared, so only large differences count.
Plain HTTP gave 24 to 27 in the same hour. An *eager* tablet behaves as 0.2.0 does. A *patient* one sends no probe or copy once the cloud has said that it is busy.

| The node | Eager tablets | Patient tablets |
| --- | --- | --- |
| 0.2.0 | 2.3 | |
| with P-256, AES-128 with SHA-256, and tickets | 2.8, 3.5, 4.1 | 19, 20, 23, 25 |
| and handshakes queued behind other work | 1.3 | 1.7, when only a 429 made a tablet patient |
| and new work refused while 128 are queued | 0.6 | 15, 17, 21 |
| the same at 16 | 6.6, 10, 11 | 11 |

- **Cheaper handshakes alone changed little.** We had expected most of the gain there. The collapse is a loop, and a smaller cost for each round doesn't end it.
- **The queue alone made it worse.** It kept the node's tasks prompt, so the node refused nothing, and no tablet learnt to stay away. The queue has to count as overload.
- **Patience gains most.** It is in the tablet, so it does nothing for those of 0.2.0.
- **The queue costs patient tablets a fifth or more.** We think that they wait for a handshake after each cut, and are then turned away.

So each kind gets the better design for it. A tablet now names `http/1.1` in its hello and skips the queue, and one of 0.2.0, which names nothing, waits in it.
One run of that design, on a machine with three times as much work as cores, stored 12 MB a second from 20 s to 40 s, where plain HTTP stored 22. That is short of the 80% that we aim for.

The price of patience is that a node which is lost while the whole cloud is busy is left after 10 s, and not 5. A node doesn't say that it is busy while half of the
others have time, so one slow node doesn't have that effect.

## Tickets

rustls keeps 256 sessions by default, and a node serves 8,000 tablets.

| Design | Verdict |
| --- | --- |
| A larger cache, or rustls's own ticket keys | A session ends with its node, and fails behind a balancer. A restart is just when many tablets reconnect. |
| A rotating key in the store | Not built. It needs an object, its rotation and its erasure, and with the operator's certificate it would let a reader of the store pose as a node. |
| A key derived from the authority's private key, or from the operator's (chosen) | Whoever has that key can pose as a node already. |

A key that never changes would open recorded sessions of TLS 1.2, so those get no ticket. TLS 1.3 makes a new key exchange at each resumption, and nodes take no early data.
