# A folder downloaded before it heard of its copy's date

**Found by** the author of [the first fix for two copies](two-copies-dated-one-open.md), whose history this shares.

**How it showed.** The original downloaded the add that its copy had dated later, before its own delete got through. It showed the deleted capture, and counted the delete as overruled.

**Cause.** A right calendar's date wasn't recorded, so a copy could give the open another. The first fix had uploads ask again, but a poll doesn't ask.

**Fix.** Every open that has written before its survey has its date recorded. The cloud keeps no shift of 0, so one unit of time stands for none, which 0.4.0's nodes and folders already understand.
The asking within an upload is gone from the tablet. Nodes still answer it for tablets of 0.4.0.

**What was weighed.** A poll that shows a higher time of the name could call for a survey. But so would every first upload whose reply is lost, which holds up downloads on poor links.

**Test.** `an_add_that_a_copy_has_dated_later_stays_deleted_until_the_original_can_upload`.

**Cost.** A survey after such opens takes one more request, and each of them a small object. So that survey, and the downloads behind it, need a store that takes writes, as they did only under a wrong calendar. The journal keeps each such open's span for as long as its writes, and a restore has them all recorded again. The cost at a shift change was not measured.
A date still waits for the next survey if a node of 0.3.0 answers, or if the open's first write falls between its survey's last reply and the taking of it.
