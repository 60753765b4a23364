# An unreadable add was lost if its key was deleted and added again

## How it showed

A capture was unreadable when its turn to upload came, and the app had deleted its key and added it again, or did so
soon after. Only the second capture reached the feed.

## Cause

The second add overtook the first. Sending the first afterwards would have replaced it.

The simulator found another form, with its seed 124674: a deleted add stopped being owed once its delete had expired.

## Fix

The later add goes at once. When the first can be read, it is sent as *overtaken*: it joins the feed and changes no record,
by the entry that a restore already used for such writes. Its stream's name is a hash of its own name, so the cloud takes it
once however often it is sent, and the tablet logs nothing again. Every deleted add that uploads have passed goes that way,
and stays owed for good.

An add that directly follows the first with the same vector and payload is the app's retry, or the first logged again just
before a crash. Then the first is left out.

## What lost

The first fix queued the later adds of the key behind the unreadable one, and logged them all again in order. Waiting without
a limit keeps a capture that the app wants on a failing disk, so the wait ended after an hour, and the first add was lost
after all. It was also lost if an open had missed it altogether. That queue is gone.

Having the cloud keep the gaps of each stream, and take any write late under its own name, would make logging again needless.
It was weighed and not built: receipts cover writes in order, and older clouds would still need all of today's way.

Comparing the contents of any later add was wrong too. A test that deletes a capture and adds the same one again expects it twice.

## Test

`tablets::reused` in the field tests, `a_deleted_capture_that_is_unreadable_for_longer_than_its_delete_is_kept_reaches_the_feed`,
and `an_overtaken_add_joins_the_feed_once_and_changes_no_record` on a node.

## Cost

One stream and one version for each overtaken add. Until the store has format 3, an add whose key has a later add stays pending.
