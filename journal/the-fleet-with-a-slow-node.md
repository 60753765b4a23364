# Where the fleet's time goes, with a slow node and lost ones

## The question

One machine [can't run the main job](where-the-fleets-time-goes.md#earlier-on-one-machine), and three nodes on one can't show how weights behave among thirteen, beside a region with a tenth of the fleet.
So the question for several machines is: with weights, appointments and resumed polls, do 40,000 clients get 90% of their links, a confirmation's p99 of 3 s, no stall over 10 s, a tail of 120 s and at most 2,000 `GET`s a second, when three nodes are silently lost and one falls to a quarter of its speed?

The machines are those of the last run, since six nodes filled their tunnels, nodes of 4 cores were full, and so were drivers of 2.
