# Leaving a paused writer took most of a tablet's five seconds

**How it showed.** In two fault runs on a very busy machine, three tablets at 200 kbps stalled for 5.1 to 5.2 s beside a paused or cut-off writer. The limit is 5.

**Cause.** A node took up to 3.5 s to find the writer dead, and the tablet's link needs most of the rest. The other way out, silence, counted its 3.5 s from each request's arrival, though pings
had gone unanswered since the pause.

**Fix.** Silence counts from the writer's last answer of any kind, and 2.5 s is enough. That is still longer than the gap between two pings that each take as long as they may. A request waits at least 1 s, in case
it was this node that was paused.

**Test.** `a_paused_writer_is_left_within_three_seconds_of_its_pause`.

**Cost.** A pause of 2.5 to 3.5 s now moves a node's regions until its next answer to a ping.
