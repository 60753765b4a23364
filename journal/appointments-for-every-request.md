# Appointments for every request

## Problem

8,000 clients on two nodes with half a core confirmed 150 captures a second, where 1,200 clients got 12,000 or more. They made 1,600 connections a second: a tablet gives up on a handshake after 5 s and is back within one. Only a refused capture sent it away, and few got that far.
A trial that refused every request of a tablet with no seat confirmed 14,100, but only a quarter of its clients caught up. One that served every survey and first poll confirmed 190, and one in which tablets backed off, 230.

## Design

[The manual](../docs/capacity.md#overload) has the rules. They need nothing new of a tablet.

- **Work wins past twice the capacity.** Each waiting tablet costs time by being online, so no node can both answer every poll and keep its uploads at any load. A node is *packed* once those who wait have outnumbered the seated for 10 s. It goes by what it has lately carried if that is more, so that one deep cut refuses no poll.
- **Only tablets that want a seat count as waiting.** If idle ones did, each refused poll would keep the node packed.
- **A book spaces the returns,** at one for 18 uploads that the node has lately confirmed in a second. That replaces the minute's cap, the bound by the shortage's age, and the first appointment's spread.
- **A visit ends by what the tablet asks,** which is captures in one lane and a held poll in the other. The lanes share an appointment, but each adds its own random time, so they come up to 50 s apart. A download waits for the survey, and may be sent to another node, so it needs no appointment unless its lane has been given one.
- **Some walk in.** A book is one node's, and behind a balancer a tablet mostly returns to another. So a node takes three tablets that it doesn't know for each that it books, except while handshakes queue.
- **The token comes first,** against a read of the control log that is under 0.5 s old. A revocation waits that long before it returns, so no revoked token gets an appointment.

## What it costs

At a packed node a tablet's deletes, both ways, and an order to wipe wait for its appointment, which is up to 275 s with what a tablet adds. So does its witness of a store that has gone back. Deletes behind a download of over 256 KiB wait for a seat.
Nothing calls a tablet back when the load ends. A new one asks again after 100 s and its random addition, and once for each `sync`. One of 0.5.0 waits its appointment out.

## Wrong guesses

- **That those who were refused a seat would show the storm.** Almost nobody got as far as asking, and the first build stayed in the storm for 90 s. Tablets in the queue of handshakes now count as waiting, and the first polls are refused after 11 s.
- **That a fixed rate of returns would do.** At the start a node has confirmed nothing, and a slow book then leaves its seats empty: in the model it had under 80% of its capacity after a minute. So the rate also follows how fast appointments are being given. In the model a half of that passes, and two fifths fail. In a rush of handshakes it is a quarter, which is a guess from what a first visit costs.
- **That the book could start afresh after 10 s with no refusal.** That happens between two cuts of the seats, and each fresh book added to the old ones. In the model, at four times the capacity, refusals fell from 59 to 21 a second once only an idle node did so, and the capacity used rose from 87 to 96%.

## On real processes

[Later runs on an idle machine](targets-of-0-6-0.md) kept over 80% of the capacity, but that capacity was about 30% lower than 0.5.0's, and the 1,200 clients had polls refused. The cause is not traced. The runs below came first.

**The target is not shown:** it is 80% of the capacity from 90 s on, and all caught up in six minutes. These are single runs of `tools/benchmarks/overload.sh`, with clients of 0.5.0, downloads of 21 kB and no link-time optimization. The checker passed in each.
The machine had three to seven times as much work as cores, so a gigabyte cost the nodes 100 to 235 s in place of 25 to 36, and 8,000 clients were some 20 to 35 times their capacity. Even the 1,200 had polls refused, so the shares flatter.

| Build | The nodes' cores | The storm ended at | Captures a second from 90 s | Of what 1,200 got | Caught up by 320 s |
| --- | ---: | ---: | ---: | ---: | ---: |
| The first | 0.4 | 170 s | 1,600 | 77% | under 1,352 |
| And handshakes count as waiting | 0.8 | 70 s | 6,800 | 140% | 5,174 |
| And the book's present rates | 0.7 | 90 s | 4,500 | 158% | 4,654 |

In that hour, on 0.4 cores, 1,200 clients got 630 captures a second from nodes of 0.5.0, and 1,900 from the first build. The rule that lets a download follow its poll came after these runs, and none had the main job's downloads.

What stands in the way of catching up is the storm's length: a tablet that is first refused at 70 s may return 275 s later. One whose visit falls into the storm often fails to finish it, and goes to the end of the book.
