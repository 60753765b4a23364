# The checker of lives had two rules that were wrong, and two that were too wide

**Found by** [the promise check](../promise-check-after-0-3-0.md), on seeds 7103 and 7106, and by an independent reader of its rules. Those two records were not kept, and a seed fixes no timing. So each failure was matched by its description.

**A put-back folder refused an add for a record that it didn't show.** Seeds 7201 and 7207 showed that again. The backup had no `index/`, but its journal had the record's receipt. The record had been ended since, which the folder couldn't know before a sync.
With its index it would have shown the record and given the same 409. The rule had wanted the record to stand in the cloud still.

It now follows which receipts each folder may have: those of shared records in its own regions, as of its last sync or of a later try that a node may have answered, less what it has deleted. So it no longer accepts a held add, a region that the folder never had, or a try that got no byte back.

**A put-back folder's old unsent add was gone after a later delete.** No run showed that again, but this life does, with no fault. A tablet adds a key and is backed up. It is erased, and uploads another key. The back office deletes the first, and the backup is put back and syncs.
The delete has [the name's highest logged time](../../docs/protocol.md#writes-may-arrive-in-any-order), so it beats the add, which it also followed. The add counts as overruled. The rule had let every write beat the back office's that came before its upload.

It now makes an exception if a later write of the name had been sent to that region first. In return, a put-back folder must now count a write that loses when it is first sent.

**The clock's lead.** After a survey, a write's least time is now the median of the calendars that the tablet and the nodes really had, and of the store's time. An open that has received nothing goes by its calendar alone.

**Test.** `order.py` notices all 20 falsified records, of which one is new: an incomplete tablet that refuses every add.
