# Online tablets upload in rounds

The fleet captures 2,315 records a second, mostly one at a time. Each upload became a slot of its own, until the nodes' pace of commits capped that
at about 470 objects a second. The target is 50, so each of 300 regions may make one object in six seconds.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| The writer holds each lone upload for up to 20 s | A tablet has one lane for uploads, so its next delete would wait too. Every timeout that detects a lost node or an overload would need an exception. |
| Each tablet saves its adds up for 20 s | A tablet makes one add in 17 s, so that saves next to nothing. A region's tablets must also act together. |
| One object for many regions, as for long uploads | Only a slot of the region's own log confirms a write. |
| The cloud tells a region's tablets when to upload, and gathers what arrives for 1 s | |

The moment comes with each poll, and not with an upload's reply. A poll ends as soon as the region's mode changes, so no shared add waits. It is also renewed after a
suspension, through which a tablet's clock may have stood still.

Rounds are 20 s apart, which leaves 10 s of the allowed 30 for the link. The gathering is short because a delete that is made during it waits for its end.

## Result

Single runs of `cellsync fleet load --changes 0 --captures-per-day 5000 --online-s N`, with 133 light clients for each region, on a busy shared machine.

| | Before (10 regions, 100 s) | With rounds (4 regions, 80 s) |
| --- | ---: | ---: |
| PUTs a second that captures add, for each region | 5.8 | 0.07 |
| The same for 300 regions, extrapolated | capped by the nodes' pace | about 22 |
| From an add to its confirmation, p50 and worst | 0.6 and 3.6 s | 11.3 and 22.0 s |

A round took 1.3 slots. In the others a few uploads came more than a second after the first.

## A wrong guess

The first runs showed 0.24 to 0.33 PUTs a second for each region, and we blamed the machine's late timers. The slots' sizes showed the cause: those clients had never uploaded,
and a device's first survey logs a slot at once, which also ends the gathering. That happens once in a tablet's life, so the run above has `--captures 2`.

## What it doesn't do

Tablets of 0.2.0 still make a slot for each upload. A tablet that polls while an add waits shows as behind until its round.
