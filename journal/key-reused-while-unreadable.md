# An unreadable add was lost if its key was deleted and added again

## How it showed

A capture was unreadable when its turn to upload came, and the app had deleted its key and added it again, or did so
soon after. Only the second capture reached the feed.

## Cause

The second add overtook the first. Sending the first afterwards would have replaced it.

## Fix

Later adds of the key join a queue in the ledger, and uploads step over them too. Once all can be read, one call logs
them again in their order, with a delete between each two. Other keys don't wait.

A sibling: only the log showed that a deleted add had been logged again, so it was sent once more if that segment was
away at an open. The ledger now notes it.

## What lost

Waiting without a limit keeps a capture that the app wants on a failing disk, for the sake of one that it has deleted.
And deleting and adding again is just what a person does about a bad sector. So the wait ends after an hour, and the
first capture is then not sent. Nor is it if an open missed it altogether, so that its key was unknown, or if a crash
falls between the second add's sync and the ledger's.

Sending both again afterwards doubles the second, and undoes what the back office has done to it. An add that goes only
to the feed would close the gap, but needs a new message.

## Test

`tablets::reused` in the field tests. The one for an outage of two hours is expected to fail.

## Cost

The later capture may wait an hour. A queued add, and each call that logs writes again, saves the ledger.
