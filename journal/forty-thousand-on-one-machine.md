# The first runs of 40,000 clients on one machine

These have [seats](seats-and-appointments.md), [gathered uploads](gathering-uploads.md) and the cheaper driver. Nothing has been tuned or profiled at this size.
The command was `cellsync fleet load --bucket --clients 40000 --regions 300 --nodes 6 --lose-node-at-s 60`.

These runs added `--vectors 4200 --changes-per-write 300 --stop-at-s 130`, on idle large VMs of 32 cores. The checker passed in each.

| 40,000 clients, six nodes, one lost | Two runs on one VM | One on a slower VM | Target |
| --- | --- | --- | --- |
| Of the links, confirmed from 10 to 130 s | 32% and 35% | 4.5% | 90% |
| Confirmation, p99 | 34 and 31 s | 62 s | 3 s |
| A client's longest stall | 128 s | 129 s | 5 s |
| The driver's timers, late at p99 | 200 and 241 ms | 412 ms | under 40 ms, or the machine is the limit |

A further run on the first VM, which then waited for its host's processors, confirmed about 16%.

## What is known

Three runs were of 7054a9bc, and one on a slower Xeon was of 8fcf76c0, whose seats go by the lower quartile. So the gap between them may not be the machine's alone. All four passed the checker.
I cut the first three runs' output too short, so their verdict is only their exit code.

| | A quicker VM, the second of its runs | The slower VM |
| --- | ---: | ---: |
| Connections a second, in the first 10 s | 27,800 | 26,200 |
| Failed requests in that time | 45,800 | 67,000 |
| Confirmed before and after the loss at 60 s, MB/s | 200 and 387 | 1 and 74 |
| Cores of the nodes, and of the driver | 15.6 and 12.3 | 12.5 and 10.9 |
| The store's GETs a second | 3,400 | 2,500 |
| Polls refused | 0 | 0 |
| Caught up by 130 s | | 7,566 |
| A client's sockets, and its memory on a node | | 2.07 and 301 KB |

## Where to look

- **The start is a storm of connections.** 40,000 clients opened over 260,000 in ten seconds, and little was confirmed for 30 s. Handshakes probably wait in the queue until their clients give up and ask again.
- **The machine is full.** The driver's timers were five to ten times as late as its own limit, so it shares the blame, and the nodes' lateness that it causes costs seats. The whole rate needs the two sides together to spend under 30 s on a GB. They spent 90.
  Much of that is catching up, as each client downloads 2.4 MB, so measure it apart from uploads.
- **Some clients confirm nothing in the whole run.** A turn comes only after 120 s, so so short a run can't show whether any starves.
- **GETs are over twice the model's 1,460.** The model has no downloads.

Later runs still filled the machine, which leaves [two questions for several machines](where-the-fleets-time-goes.md#what-one-machine-cant-show).
