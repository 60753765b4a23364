# Some records before the rest

**Problem.** A crew that is sent to another region needs the few hundred records near it. They lie in as many cells, and a first download goes cell by cell for about 11 hours.

**Finding them.** The sizes are calculated for 470 of 2M records. Only the last option was built.

| Option | Against it |
| --- | --- |
| Fetch their cells first | About 230 MB. |
| List their positions, and order the usual requests by that | The table and all anchors come first: a megabyte or more, which is 40 s. The list is sent again to learn of each delete. |
| A [sketch](comparing-by-sketch.md) of the matching records, then those records by key, with just their anchors | Chosen. With no change among them, asking again costs 32 symbols, or 700 bytes. |

**Their deletes.** The rest is of version V, and a delete comes in a later version W.

| Option | Against it |
| --- | --- |
| Begin a comparison with W at each change | The table and megabytes of member lists each time, so frequent changes would starve the rest. |
| Hide the record, and claim V at the end | An answer would name a version that it doesn't match. |
| Remove it at once, finish V without claiming it, and then compare with W | Chosen. That comparison costs what differs. The replica remembers W's step, so a restart brings nothing back. |

**Two mistakes.** After a restart, the poll could be answered before the first records had been checked, and the next was 30 s away. So an app with short lives missed deletes. A poll now follows that
check. But then first records that changed four times a second overtook every closing comparison, and the download never ended. So the third in a row is an ordinary step.

**Measured** on real processes: a node with a folder as its store, restarted before each run, and a link of 200 kbps with no added delay. The region had 2M synthetic records of 540 bytes, with 64 dimensions and long payloads.
The processes shared six cores of a busy machine.

| What | Result |
| --- | --- |
| Until about 470 records were searchable, which alone take 10.1 s | 14.4, 14.8 and 14.8 s, and 314 to 317 KB |
| A delete of one of them, sent just then | 15.4 to 15.9 s, at the next poll |
| The whole download, once | 1,080.6 MB, against 1,076.9 MB with no filter |

**Limits.** Deletes wait until all the matching records have come, which matters only for a wide filter. If the filter changes during a download, a matching record that is staged and not yet committed is fetched again.
The scan was not timed on a bucket.
