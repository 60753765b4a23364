# A delete whose file was missing stopped hiding its record, or was never sent

**How it showed.** An independent tester of the tablet opened it without its newest segment. A shared capture that had been deleted there was returned. And if the app added the key again in a region
that holds, the record stayed in the region for good.

**Cause.** An absent write hid a record only if its key had no other write, and the deleted add was one. The new add overtook the absent delete, which was then no longer the last write to its key.

**Fix.** A record stays hidden while the last write to its key may be absent. The ledger lists the records whose deletes are unsent, and an add of such a key logs the delete again before it.

**Test.** `a_delete_that_is_absent_hides_its_record_and_is_not_overtaken_by_a_held_add`.

**What failed.** A conflict for that add broke the test in which an app deletes a key and adds it again, as the guide tells it to. Sending the delete late would end the new capture.
The delete was at first logged again also if an absent add had followed it. An independent tester showed that a retried correction then arrived twice: `a_correction_that_is_retried_while_it_is_absent_arrives_once`.

**Cost.** Eight bytes in the ledger for each such record. A delete that a kill has kept the ledger from seeing has [a file of its own](kill-hid-a-delete-from-the-ledger.md).

**Later.** Leaving that delete out lost it: in a region that holds, the retry overtook it, and the old record stayed. Reading the code found that. [It is logged again once more](retry-of-an-absent-add.md), as a precaution.
