# An update traded sound captures for zeros

**Found by** an independent test of the operator's tools.

**How it showed.** An object of uploads was damaged in the store after a backup. When it expired, the node wrote zeros into the attachment of its held captures. The next update took that, and removed the backup's sound object.

**Cause.** The update trusted the store's attachment to replace the object.

**Fix.** Before it removes such objects, it makes the attachments from them itself.

**Tests.** `a_backup_keeps_held_captures_whose_object_the_store_has_damaged_and_then_erased`.

**Cost.** An update reads those captures twice, on the one night that their objects go.
