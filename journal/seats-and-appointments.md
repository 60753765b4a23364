# Seats and appointments

## Problem

Two overloaded nodes confirmed less than one, and stood aside in turn. A node refused polls before uploads, so deletes waited behind bulk.
Five rules judged load, each by its own sign: the shedder's two urgencies, the halving budget, the detection of a full link, and standing aside.

[Later work](the-start-of-a-shift-change.md) has changed how seats return, and the queue of handshakes no longer costs any. A node now also [waits out the loss of a peer](where-the-fleets-time-goes.md#the-fixes-each-alone) before its first cut.
The rules for appointments below have since given way to [a book that covers every request](appointments-for-every-request.md).

## Design

Only a tablet with a seat uploads captures. [The manual](../docs/capacity.md#overload) has the rules.

- **The gate reads the frames.** A size can't tell a survey or a delete from a capture, and a refused tablet of 0.4.0 halves its uploads. So each chunk is checked just before it is logged, streamed or not.
- **The limit follows a delay,** as congestion control does, since seats past the capacity only lengthen a queue. The load is the larger of two ratios: tasks' lateness to 120 ms, and what load adds to the lower quartile of confirmations to 2 s.
  After two late rounds of a second, the seats are divided by its cube root, unless it is falling. Only uploads that began after a cut judge it. A prompt round adds up to 40%.
- **There is no limit until the first cut.** Any slow start would either delay a shift change that fits, or be quicker than a store's feedback.
- **Appointments are spread, and at most a minute away.** Returning tablets are what fills free seats, so a book that ran minutes ahead would leave a node idle after too deep a cut.
- **A tablet that has waited its share takes the oldest seat,** so none starves though no drain ends.
- **A node stands aside only for what seats can't mend:** it is late, or its calls of the store hang, with no crowd to blame.

## In a model

`admission/seats/tests.rs` puts tablets through one queue in virtual time. A refusal costs the processors a second of one tablet's upload, and an arrival three. The figures are percent of the capacity, at five times that.

| Law, with the processors as the limit | 40 to 50 s | 50 to 60 s | The next three minutes |
| --- | ---: | ---: | --- |
| Square root, growth of 40% | 72 | 91 | 91, 91, 92 |
| Square root, 15% | 16 | 62 | 94, 94, 95 |
| Cube root, 20% | 25 | 89 | 93, 94, 94 |
| **Cube root, 40%** | 72 | 92 | 93, 93, 94 |

With the store as the limit it is 100% throughout. 6,700 tablets on a node with room, and 1,340 more later, meet no refusal. Nor does a stall of the store of 3 to 60 s.

A store that turns slow at any load first took the seats down to 32, and three minutes to recover. Now a delay that outlasts three cuts and half of the seats counts as the store's own. The dip is to 40% of the seats, and lasts under two minutes.
The first form of that rule took a real queue for the store's own delay, because tablets lengthen their uploads as they are cut. So it is dropped again once the delay rises by half.

## On real processes

Two nodes shared one core with three busy loops, and took 2,000 light clients over TLS, which offer over five times what they can confirm. Each run was made once, on a machine with four times as much work as cores.
The clients had a retrain to catch up with. 450 clients got 8.2 to 8.5 MB/s from 0.39 cores.

| Nodes, and tablets | Cores | MB/s until 60 s | To 90 | To 120 | To 150 | To 180 | Polls refused | Writers given up |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Before | 0.30 | 0 | 3.6 | 6.1 | 6.2 | | 13,600 | 5 |
| Seats, with no queue of handshakes | 0.30 | 0 | 0 | | | | 0 | 14 |
| **Seats, and four handshakes a round** | 0.40 | 1.0 | 4.1 | 10.2 | 10.3 | 4.8 | 0 | 0 |
| The same, with tablets of 0.4.0 | 0.40 | 0.9 | 1.3 | 3.9 | 6.0 | 2.5 | 0 | 0 |
| Seats, and one handshake a round | 0.40 | 1.2 | 1.3 | 3.1 | 8.3 | 3.1 | 0 | 0 |

No node stood aside in these. With 2,500 clients on about one core, the old nodes stood aside nine times in two minutes.

**The aim of 90% within a minute is missed.** The first 90 s go to handshakes, surveys and downloads, which come first by design, while the seats stay at their least.
**The fall after 150 s is not explained.** It hit three runs that shared the machine at the same moment, so it may be the machine's.
**Tablets of 0.4.0 get their polls answered, but confirm fewer captures than the old rules let through.** The likely cause is that each refusal halves their uploads and ends their streams: they made twice as many single requests.

## Wrong guesses

- **That seats could replace the queue of handshakes.** Without it the nodes took 56 s to answer on an open connection, and did worse than before. The queue stays, now for every tablet, and counts as lateness while it stands.
- **That the median shows a standing queue.** With one write in fifty slow, two stalls in a row cost a lightly loaded node its seats, in `one_slow_write_in_fifty_holds_up_few_confirmations`. Three late rounds in place of two didn't mend that.
  Forgetting late rounds after a silent one did, but would miss a store whose commits are seconds apart. The figures above were taken with the median.
- **That a full link needed only fewer seats.** The node also failed its trials of the store, and stood aside. It now makes none while a crowd's uploads are being confirmed.
- **That the write to a store of 500 bytes a second was a matter of admission.** No tablet takes part in it, and [it stays open](bugs/open-slow-write-that-shows-no-progress.md). So do [the unluckiest tablets](bugs/open-unluckiest-tablets-miss-their-limits.md), whose models have no load.
