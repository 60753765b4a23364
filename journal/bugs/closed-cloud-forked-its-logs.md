# A closed cloud took the names of lost slots

**How it showed.** Two independent tests: a closed cloud confirmed revocations and answered reads, and the lost objects were then put back. Copying over everything undid the revocations. Copying only what was missing broke the control log, the editions and the audit.

**Cause.** Revocations, the padding that stops writes under way, publishing for a read and copying into the audit all appended to logs that had lost their ends.

**Fix.** A closed cloud appends to no log. A revocation waits under `revocations/`, holds on every node from there, and is logged once before the cloud opens. Backups and restores take it along. A revocation that would be refused gets the closure's 503, since the lost slots may have that name. Reads publish into an overlay in the node's memory.

**What lost.** Refusing the reads that need publishing would fail the status of any busy cloud. Answering from the last edition would deny records that the snapshot has. Switching one publisher between memory and the store could commit an edition whose blobs were in memory, so the overlay has a publisher of its own.

**Test.** Those in `crates/cloud/tests/node/gone_back/putting_back.rs`.

**Cost.** A closed node lists one folder twice a second, and keeps up to 512 MiB of editions. The audit's newest cursors hold only on that node, and until the cloud opens. A read-only key costs one more read each half second. Beside a node of another release a revocation is logged at once too, as before.

**A test of that fix found five slips.** A closed cloud made bundles of versions that were only in memory, and now makes none. Its audit lacked its revocations, and later misdated them. A node on a backup of it heeded none.
A stray object among the notes failed a backup. And a running node logged a revocation as soon as the witnessed slot was back, under the name of one still to come. It now waits until the control log has stood still for 2 s,
and the manual has the nodes stopped, since no node can know that a copy is complete.

**The simulator found a worse one.** A collection that was under way at the closure published into memory, and then erased the log's slots. Only reads may now use the overlay.

**Two more followed from it.** [A node of 0.3.0 let such a key in](old-node-let-a-closed-clouds-key-in.md), and [a stuck commit outlived the revocation](stuck-commit-in-a-closed-cloud.md). For that one's sake, a revocation now pads the logs again.
