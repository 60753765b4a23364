# A store that only reads

A full or frozen bucket answers reads and refuses writes. In 0.4.0 returning tablets then got 503 for every poll, every node failed `/healthz`, and a restarted node exited.
The store *refuses writes*, for a node, once all of that node's writes have failed for 2 s.

| What needed a write | Chosen | What lost, and why |
| --- | --- | --- |
| A poll stored its pack before it named it. | The tablet is told to compare cells, which only reads. | Serving the pack from memory fails when the download goes to another node than the poll. Comparing after any one failed write would send a fleet the dearer way for a passing fault. |
| A poll published the log's head first. | The tablet gets the newest version that is published. One that has it gets 503. | Told to wait for the head, each tablet would poll five times a second. |
| `/healthz` failed once writes did. | It fails only if another node reports no trouble with the store. | Going by standing aside alone keeps a second sick node in the balancer, as only one in four may stand aside. |
| A node's start probes the store, settles the store's time and beats. | If a plain write fails too, the node starts with all its writes refused on its own side. Each second it tries the usual start on a second handle, and writes only after that has passed. | Skipping the probe would let it write to a store that ignores create-if-absent. Starting the node anew once the store is back would cut every connection at the moment when the fleet uploads. |
| A survey records dates, and nothing was installed before one. | After a failed survey, a tablet takes the steps that bring no receipts, in the history that it knows. It settles nothing. | Taking the survey with dates that are not recorded lets receipts retire writes by times that another copy of the folder may yet overrule. |

A node that starts so goes on from the last stored time, and counts no outage until it writes. Its time can therefore only lag, as that of any node may after an outage.
It has no heartbeat, so no other node relays to it. It still reads theirs and pings them, so if only its own writes are refused it fails `/healthz` and relays to them.

Receipts are the only part of a step that is compared with a tablet's own writes. A step with none has no write to any of its ids, so installing it changes no order of writes. The cloud still checks the version that a poll names, so no tablet goes back behind a delete.

**A wrong guess.** The refused write of a survey was first taken to be only the entry that fences off uploads in format 1, and the cloud was made to put that off. But every open that has written now records a date as well, so that would have helped only tablets of 0.4.0. It was removed.

**What still waits for the store.** A tablet that has written before its open's first survey, if its step has receipts or follows a restore. A tablet of 0.4.0 whose survey must write. A feed that has never been read.

**Tests.** In `tests/faults/cloud`: `read_only_store_keeps_published_deletes_from_tablets.py`, `unsent_capture_keeps_downloads_from_a_frozen_store.py`, `node_restarts_on_a_store_that_only_reads.py` and `node_that_only_reads_checks_the_store_before_it_writes.py`.
Also `crates/field/tests/field/failed_surveys.rs`, and `a_node_that_can_only_read_is_unhealthy_only_while_another_can_write`.
