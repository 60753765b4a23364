# A download leaves room for captures, and spends little of the reserve

## A region that doesn't fit

A moved tablet whose disk held either region but not both filled the disk with the new one, and then refused captures.

A first download now leaves a week of captures free, or half of what would be free without it if that is less. The half counts what the download has taken already, or each
restart would take half of the rest. Later steps are exempt, since any of them may bring a delete.

The size is checked twice. Before the first byte, a lower bound of five bits a value refuses a region that plainly can't fit. The table's mean record size would refuse sooner, but payloads
are compressed on the disk, so it could refuse a region that fits. From then on each chunk is checked against the real free space.

## Deletes on a disk that another app keeps full

The cloud's deletes stopped after 26 KB of downloads, or after one delete, against the promised 85 KB. Each step freed at least 64 KB of the reserve before its download, and all of it for its install.

| Try | Result |
| --- | --- |
| Stage the step in memory, and free only three times its pack, for the install alone | 153 deletes and 85,679 bytes arrived on a real disk that was refilled every 50 ms. But a test of 300 deletes stopped at the 89th: the replica's own reserve had run out, so it could no longer compact. |
| Also refill the replica's reserve from the device's after each step | All 300 arrive. |

A step that turns out to need more gets the whole reserve at its next try.
