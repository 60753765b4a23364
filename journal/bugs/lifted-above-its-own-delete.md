# An add was lifted above its own delete

## The bug

A tablet added a key and deleted it, and had sent neither. Another copy of its folder had written that key with a later time. The receipt
for that write settled the delete, which made the delete's time final. The add was already replaced, so no receipt touched it. The next survey
lifted the add alone, above everything, and the deleted capture became the record.

The design says that final writes are a prefix of a folder's writes. Receipts broke that, and the design's own model didn't show it.

## How it was found

The simulator's racing writers found it, in about one of 400 such runs. It needs two open copies of one folder.

## The fix

Before a lift, a write becomes final if its key has a later write that is final. Making the whole prefix final would also have done, but other
keys' writes would then have lost where a lift can still save them.

The same runs found two ways in which a write lost and the status didn't count it. Both came from a download that ran beside the upload, and
brought the winner a version before the receipt that says that the write has lost. A delete now counts when such a winner settles it, and an add
is remembered until the device is next in step. That memory is not saved, so a restart between the two versions still leaves the add uncounted.

## A lift that the journal never got

Uploads go on while the disk refuses the journal. So a lifted delete was sent, and a restart gave it and the correction that followed it their first
times back. The correction then lost to its own delete. Now no frame is read for an upload until every lift has been saved.
