# A node of 0.5.0 that came back lost the files that it confirmed

**Found by** an independent test of this release's fixes of files.

**How it showed.** The last node of 0.5.0 was down during a delete by age, and came back. It confirmed two of the expired files again. No upgraded node served them, and the next delete erased them.

**Cause.** That release knows no [marks](../order-of-files.md), so it wrote to a generation that had ended. Deletes were refused only while such a node was seen to be up.

**Fix.** A node of 0.5.0 compares the place's identity with the cloud's copy before each write. So before the first mark that it would get wrong, the copy's bits are inverted. It then answers 409 `other_file_store`, and tablets keep their files.
Every write of this release reads both identities anyway, and puts that fence back if a restore or an operator has undone it. It also replaces a damaged identity, which 0.5.0 takes for a match.
A node that is paused may be past its comparison. So one that is silent now counts too, until its heartbeat is removed after ten minutes. By then the client of such a write has given up.

| Also weighed | Why not |
| --- | --- |
| Fence at once, and look for no older node | For the whole of an upgrade, the office's calls would fail on each node of 0.5.0. |
| Fence only at the first delete | Until then no mark could say that a file is held, and a share would show before it had won. |
| A slot in the control log that 0.5.0 can't read | It would stop that release's records and commands too, for the sake of files. |
| Count a copy that is newer than its delete as live | The delete's erasure can still land after it, and a backup's copy would undo a delete. |

**What is left.** A node of 0.5.0 trusts its last comparison for reads, shares and deletes. So one that wakes after over ten minutes makes those as its release does, until it gets a put or an upload. It sees and erases only copies of generation 0.
A restored store has no `files-identity`, so a node of 0.5.0 that starts on it is let in until one of this release writes a file. The manual's restores use nodes of this release.

**Tests.** `tests/faults/files/restarted_old_node_loses_confirmed_files.py`, `each_write_keeps_0_5_0_out_again_whatever_has_become_of_the_identities` and `beside_a_node_of_0_5_0_deletes_are_refused_and_its_writes_count`.

**Cost.** One write, once. A node of 0.5.0 that was killed and not replaced at its address holds deletes of files up for about 12 minutes. One that was stopped while a file was written serves no files until it is upgraded.
