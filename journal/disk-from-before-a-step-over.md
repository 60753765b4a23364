# A disk that went back never sent the captures that uploads had stepped over

**How it showed.** In the simulator, uploads stepped over an unreadable add, and then the disk went back to a backup from before that. The add was intact, lay below
its stream's mark, and counted as confirmed.

**Cause.** Only the ledger knew that the mark had passed it.

**Fix.** A step-over follows a raise of the generation, and the ledger now keeps the last that it saw. If an open's first reply has a higher one, the tablet asks the cloud
about each add that the marks have confirmed since the open, and sends those that it lacks.

**Test.** `a_disk_from_before_uploads_stepped_over_a_capture_still_sends_it` and `a_disk_from_before_a_capture_was_logged_again_does_not_send_it_once_more`.

**What lost.** The first try doubled held captures that had been logged again under new names, so the cloud now also looks for a held capture with the same content. It also didn't save the ledger for a raise alone. The simulator
then showed a tablet that took its own raise for another's after a power loss, and doubled captures that the cloud had erased. The ledger is now saved before a raise is asked for.

An add at the end of its stream lies above the mark, so the old disk sends it under its first name, though it has been logged again:
`nor_does_it_if_the_capture_was_the_last_of_its_stream` is expected to fail. A tablet that has lost its ledger doesn't ask. It would have to ask about every
held capture that it keeps, and would send again all that the cloud has erased.

**Cost.** A few requests, and a save of the ledger for each raise.
