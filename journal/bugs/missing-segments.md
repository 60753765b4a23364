# A missing segment let its name and its numbers be used again

## How it showed

Each of these lost adds that had returned:

- A new segment was away at the open after a kill. The next add made a file of the same name.
- Two opens in a row each missed the newest segment. The second left no numbers free.
- The segment that had cut off a failed call was away, so that call's remains passed for its writes.
- The newest segment was removed under a running tablet, which went on appending to it.

Answers also said `complete: true` while adds that the ledger hadn't seen were unreadable. And a torn delete whose copy
had survived was later reported as damage.

## Cause

Only the folder's listing said which segments there were.

## Fix

The ledger has the segments' names and the size of the newest, and is saved before a new one takes a write. A missing
segment ends the one before, keeps its serial, and has numbers left free. A call checks that its file still has a name.

## What failed

Calling every unread end incomplete made one bad sector among known writes spoil a week of answers. Now the end must be
longer than the ledger knew it.

## Test

`refusals` in the device's tests.

## Cost

One `fstat` for each call, and a save of the ledger within the call that starts a segment.
