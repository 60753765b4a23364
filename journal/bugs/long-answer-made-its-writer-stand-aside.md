# A long relayed answer made its healthy writer stand aside

**Found by** an independent test of the cloud under load, on release 0.5.0.

**How it showed.** One page of 8 MB, read through another node over a link of 1 MB/s, had its writer called stuck. That then gave up all its regions for 10 s. A relayed download from a late node did the same on a quick link.

**Cause.** A writer has a request in hand only until its answer begins. From then on pings said that it lacked the request, while the other node was still receiving the answer. A late node was also slow to send, since each 16 KB waited for two turns of its tasks.

**Fix.** Each piece of an answer now counts as a sign of its writer's life, and as word that the request is not missing. That holds for writers of 0.5.0 too. Answers go to other nodes in pieces of 512 KB.
The finder's proposal, to stop asking once the answer has begun, would have let a command wait for ever on an answer that stands still.

**Tests.** `tests/faults/cloud/long_relayed_reply_makes_its_writer_stand_aside.py`, `a_long_answer_costs_its_writer_nothing_unless_it_stands_still` and `another_node_gets_a_long_reply_in_few_turns`.

**Cost.** An answer of unknown length may keep 512 KB for another node, in place of 16 KB.
