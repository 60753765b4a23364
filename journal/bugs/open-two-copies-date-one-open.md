# Two live copies of a folder date one open differently

**Found by** the author of [the dates](../dating-opens.md).

**How it shows.** A folder is copied after an add, before its open's first sync. The original finds its calendar right, deletes the capture and makes that final, but all its uploads are cut.
The copy syncs after a reboot, under a slow calendar, and dates the add later than the delete. The capture stays.

**Cause.** Only a shift other than 0 is recorded, so the copy can't know that the open has its date.

**Options.**

| Option | Outcome |
| --- | --- |
| Adopt the copy's date at the next survey | Built. It mends a delete that was not yet final. |
| Record a shift of 0 too | It would end the bug. But every open that wrote offline then costs a request and an object, at the shift change. `the_cloud_keeps_a_date_only_for_writes_under_a_wrong_calendar` rules that out. |
| Survey again before each upload until one has got through | On a link that lasts for one exchange, nothing would be uploaded. |
| Record 0 only before a later write of that open becomes final | The best lead. It needs a flag in `Date`, as a shift of 0 only asks. It was not built. |

**Test,** expected to fail: `a_copy_does_not_date_an_add_above_the_originals_final_delete`.
