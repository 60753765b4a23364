# Overloaded nodes take over a minute to reach their capacity

**How it shows.** With 8,000 clients on one core, which is about five times its capacity, two nodes confirmed 1 to 7 MB/s for the first 70 s, and 10 MB/s in the next ten. No poll was refused.
At two and a half times their capacity, tablets of 0.4.0 stored 16% less in 80 s than on nodes of 0.4.0. They stored as much from 40 s on. [The journal](../the-start-of-a-shift-change.md#on-real-processes) has the runs.

A later run, at about six times the capacity, confirmed [almost nothing for two minutes](../where-the-fleets-time-goes.md#other-failures). That was a storm of retries, which the model leaves out, and [appointments for every request](../appointments-for-every-request.md) have ended it. The first minute is still lost.

**Cause.** Handshakes, surveys, polls and first refusals come before captures, and cost a node about 7 ms for each tablet, or nine seconds of its uploads. At five times the capacity that is most of the minute.
A tablet of 0.4.0 costs more, as it probes while it waits and takes each refusal for a poor link.

**Leads.** Make a survey and a first poll cheaper. Give the appointment in the survey's reply, which saves a refused upload. Keep a waiting tablet from giving up its hello every 5 to 10 s.

**Test,** expected to fail: `nine_tenths_of_the_capacity_is_confirmed_after_a_minute_of_costly_arrivals`, in the model of seats. No test has tablets of 0.4.0.

**An earlier test** expected a busy node to spend no handshake at once on a tablet. That now holds, and `a_busy_node_has_the_handshakes_of_tablets_wait_and_not_those_of_nodes` asserts it.
