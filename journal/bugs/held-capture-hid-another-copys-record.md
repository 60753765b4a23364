# A held capture hid the record that another copy of its tablet had shared

**How it showed.** An independent tester of the tablet held a capture, made the region share, and added the same key on a second copy of the tablet. The first copy went on returning its old
capture in complete answers, and never found the record. Commit c35b7ec has it too.

**Cause.** A shared add makes a `Touched` only if it replaces a record. The first copy got just a `Logged` of a stream that it doesn't have, which names no key.

**Fix.** When a step's receipts show another copy, the tablet adds a `Touched` of its own for each held capture whose key the step brings as a new record. It goes before that copy's first receipt, so it ends only
older captures. The keys are read from the download before it is installed, so they are saved with the other receipts, and no crash parts them from the version.
A `Touched` from the cloud for every share would be exact, but costs a receipt for each capture.

**What failed.** A held capture's receipt waits for the next version, so it often comes in the same step, and the record may then be the older of the two. A `Touched` of its key shows that, but the cloud
makes none before it has logged a write of the device. Sparing the captures of a device's first receipts left the plain case unfixed, so they aren't spared.

An independent tester of the fix showed a regression: a record that a rollback revived passed for the other copy's, and ended the later held capture. A rollback now tells the device of each record that it brings back,
by a `Touched` of the key's complement, which ends nothing. That costs 9 bytes for each: `a_held_capture_outlasts_a_revived_record_when_another_copy_shares`.

**Left.** The tablet can't tell which records are new in a first download, after a restore, or with a damaged or older replica. The held capture then hides the record as before, until its id is deleted or overwritten again.
And the fix errs the other way if one step has another copy's add, and also a record with a held capture's id that no receipt explains: one that the back office wrote before the device's very first write.
That record is then shown in the capture's place. The cloud keeps the capture. Only a cloud that knew which ids have held captures could be exact.

**Tests.** `a_held_capture_gives_way_to_one_that_another_copy_shares`, by a pack and by comparing, with a kill at each change of the disk. `a_devices_first_capture_outlasts_an_older_record_when_another_copy_shares` is expected to fail.

**Cost.** None unless receipts show another copy. A comparison's records are then decoded twice.
