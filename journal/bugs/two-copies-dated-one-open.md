# Two live copies of a folder dated one open differently

**Found by** the author of [the dates](../dating-opens.md).

**How it showed.** A folder was copied after an add, before its open's first sync. The original found its calendar right, deleted the capture and made that final, but all its uploads were cut.
The copy synced after a reboot, under a slow calendar, and dated the add later than the delete. The capture stayed.

**Cause.** Only a shift other than 0 is recorded, so the copy can't know that the open has its date. And the original sent final writes with no further survey.

**Options.**

| Option | Outcome |
| --- | --- |
| Adopt the copy's date at the next survey | Built. It mends a delete that was not yet final. |
| Record a shift of 0 too | Every open that wrote offline then costs a request and an object, at the shift change. |
| Record 0 only before a later write of that open becomes final | It misses a delete from before the first survey. |
| Survey again before each upload until one has got through | On a link that lasts for one exchange, nothing would be uploaded. |
| **Ask within the upload** | Chosen. |

**Fix.** Until the cloud has logged an upload, one of deletes names the opens that have no agreed date, if the survey is over 5 s old. If one of them has got a date meanwhile, the cloud logs nothing, and the tablet surveys and adopts it. No message has a new field.

**Test.** `a_copy_does_not_date_an_add_above_the_originals_final_delete` failed before.

**Cost.** Such an upload waits for one listing of the store, and is about 12 bytes longer for each open. It left a narrower case, and [recording every date](two-copies-date-one-open.md) has replaced it.
