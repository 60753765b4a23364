# The start of a shift change

## Problem

[40,000 clients](forty-thousand-on-one-machine.md) opened 6.5 connections each in ten seconds, and little was confirmed for 30 s while processors stood idle. Temporary counters on 8,000 clients and four nodes showed why.

- **Probes took the turns of the requests that they were probing for.** In the first 10 s a client opened 5.2 connections, of which 1.6 were probes. The queue served the newest hello first, so a probe overtook its request.
  Its answer said that the cloud was busy, so its connection went unused, and the request waited until it stalled. Hints caused 0.8 more, as each tablet began at a random URL.
- **The queue of handshakes took every seat.** It counted as twice the allowed lateness, though tasks ran only 15 ms late. So the seats fell to 53 of 2,700, and took 15 s to grow back. The lower quartile had no part in this.
- **Free seats stood empty.** Those who were refused had appointments 20 to 40 s away, and only 100 a second returned.
- **The polls beside a download came in a wave** at 30 s, each on a third connection, and that backed the queue up again.

## What changed

| Change | What it gains |
| --- | --- |
| A tablet starts at the URL that ranks highest for its region. | Hints followed in the first 10 s fell from 1,519 to 100 for 2,000 clients. |
| After 90 s with no reply it sends no probes, and leaves its URL after 5 s. | Connections for probes in that time fell from 3,240 to 102. |
| The queue goes in order until its oldest has waited 3 s, and its turns grow with a round's length. It costs no seat. | 6,000 clients on three nodes met no refusal at their start. |
| Answers to uploads stand in for the polls beside a pack. | About 490 connections in 5 s, for 2,000 clients, fell to 25. |
| With no network, one try in twelve is a detour, and not one in three. | Hints followed after cuts fell from over 100 in 5 s to about 10. |
| Appointments and regrowth go by the most uploads that a recent round confirmed. | In the model, 20 to 30 s after a burst of other work, 85% is confirmed instead of 29%. It costs 3% at 1.4 times the capacity. |
| A download may be silent a second longer, and its second probe waits 1.5 s. | Not measured. Silent downloads caused most of the remaining probes. |
| A stream that follows another begins with a short upload. | The worst of 4,000 modelled stalls fell from 5.27 to 4.86 s, after the other changes had moved the seeds' timing. |

These were built together, so each figure is the counter that its change aims at, and no run has one change alone.

## On real processes

Each is one run, on a machine with three to six times as much work as cores. So the counts mean more than the rates. The checker passed wherever a run went to its end.

| Run | Result |
| --- | --- |
| 4,000 clients, two nodes on two cores | 2.5 connections a client in the first 10 s, with their cuts. 69% of the links from 10 to 25 s. |
| 8,000 clients, four nodes on four cores | Connections in the first 10 s fell from 5.6 a client to 3.2. Confirmed bytes from 10 to 45 s **fell** from 23% of the links to 16%, on a busier machine and with the first two wrong guesses below. |
| 6,000 clients, three nodes, one lost at 60 s | 2.6 connections a client, and no refusal before the loss. 60% of the links, and 460 had caught up by 125 s. The clients' timers were 453 ms late, so this shows the machine. |
| 8,000 clients with little to download, two nodes on one core | Arrivals filled the core for 55 s, and 10 MB/s was confirmed at 70 s. No poll of 40,958 was refused. |

Only the last run has the final seats. So do these, of 4,000 tablets of 0.4.0 and two nodes on one core. They give the growth of the stand-in's memory in MB/s, for each ten seconds.

| Nodes | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 0.4.0 | 0 | 12 | 27 | 35 | 37 | 34 | 43 | 38 |
| With the first two wrong guesses | 6 | 3 | 1 | 2 | 9 | 20 | 33 | 43 |
| **Final** | 13 | 11 | 4 | 11 | 35 | 49 | 33 | 32 |

**The targets for overload are [missed](bugs/open-tls-at-twice-the-capacity.md), and those for a cloud with room are not shown.** What stands in the way is the cost of an arrival.
The handshake's arithmetic is only 9% of a node's profile at the start. The rest is flat, and is spread over surveys, polls, downloads and uploads.

## Wrong guesses

- **That shorter appointments would do.** Half of the shortage's length, in place of twice it, refilled seats sooner. But at five times the capacity the model's refusals rose from 13,000 to 23,000, and it confirmed 56% in place of 94% at the end of the first minute.
- **That handshakes could have an eighth of the time.** Their first requests cost several times as much, so tasks ran 300 ms late with no seats to blame. They have a sixteenth, and overloaded nodes still run that late, so less may be better.
- **That shorter appointments on a lightly loaded node would be free.** Load swings under overload too, and the model's worst minute fell from 89% to 86%. Quicker growth at any light load overshot likewise.
- **That a stream's second probe could wait for the first one's handshake.** One modelled tablet in 1,500 then stalled for 5.1 s, so a lost node's tablet still costs the others two handshakes or more.
- **That a tablet should leave its guess at once if the cloud names none of its URLs.** That costs a handshake for nothing, so it waits for its next cut.

## Not tried

A crowded region's tablets all begin at its writer, which then sends most of them on. With a third of the fleet in one region, that node gets several times its share of the first handshakes.
