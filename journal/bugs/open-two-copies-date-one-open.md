# A folder downloads before it hears of its copy's date

**Found by** the author of [the fix for two copies](two-copies-dated-one-open.md), whose history this shares.

**How it shows.** The original downloads the add that its copy has dated later, before its own delete gets through. It shows the deleted capture, and counts the delete as overruled. Its next upload mends the order, but not the count.

**Cause.** Only an upload or a survey asks for dates, and a poll doesn't.

**What was tried.** That fix ended the lasting loss, except for a date that is recorded within 5 s of the original's survey or beside its upload, past its 16 oldest opens, or where a node of 0.3.0 takes the upload.
A poll that shows a higher time of the name could call for a survey. But so would every first upload whose reply is lost, which holds up downloads on poor links. That was not built.

**Test,** expected to fail: `an_add_that_a_copy_has_dated_later_stays_deleted_until_the_original_can_upload`.
