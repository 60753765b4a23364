# One file that the system refused kept a tablet from opening

## How it showed

The open failed if a summary, a copy of deletes, one half of the ledger or a file of the index of captures couldn't be
opened, and for any file of which the file system said `EBADMSG` or `EUCLEAN`. After a kill it also failed on a full
disk that needs room to overwrite, as btrfs does. And an identity that couldn't be read was replaced, even by that of a
plain index.

## Cause

Only a read that gave `EIO` counted as damage. The open wrote the log's last call again, and had to succeed.

## Fix

Those errors count as unreadable, also when a file is opened. The last call is written again before the next one
instead, if there is no room at the open. An unreadable identity fails the open, as an unreadable ledger does.

The replica's files and the reserve have [a fix of their own](unusable-index-files.md).

## Test

`refusals` in the device's tests.

## Cost

None.
