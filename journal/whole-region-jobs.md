# Work on a whole region, and who waits for it

Times are for 2,020,000 real text vectors, on 8 cores of a machine at a load average of about 50.

## The first search

A node searches a copy that it builds like a tablet. The first search waited for the download and for
all the upkeep after it: 54 to 77 s.

| Option | Verdict |
| --- | --- |
| Build the copy at import | 1 GB of disk and two processor minutes for each of 300 regions, most never searched. Not built. |
| Answer after the download, with upkeep behind | Needed anyway, but the download and its leaves still take tens of seconds. |
| Read only the nearest cells | Quick, but how many cells give the promised recall depends on the data, and on the filter. Not built. |
| **Score every code until the copy is ready** | 0.5 s from a folder. It reads all 637 MB, so from S3 it takes what the network takes. |

We do the second and the last. The scan also replaced the retries around a damaged copy: it is dropped,
and the search goes on without it.

## An import waited for the store

On a folder an import took about as long as its processor time allowed, so we took it to be bound by
that. On Ceph it used 1.5 to 2.5 of 8 cores for 55 to 65 s after staging: 18 s to read the parts, 27 s to
encode with one `PUT` at a time in between, and 15 s to read them all again for the audit.

Blobs are now stored in the background, and a draft reads those that are on their way from memory.
Loading, encoding and writing out overlap, and the audit sees the originals as they are routed. It costs
memory: the peak rose from 555 to 870 MB.

On a folder it took 52, 48 and 51 s before, and 40, 33 and 29 s after, with the same 117 processor seconds.
The second figures also have twelve parts staged at once, and not six.

## Deletes during an erasure

An erasure copies all 3.9 GB, and it held the region's publisher throughout, even while it waited for
its turn. The copy now starts from one edition and runs beside the publisher. Afterwards the runs that
the newest edition still shares with that one are replaced by the copy, and only the rest is written.

The copy's blobs can't be named for an edition, whose number isn't known yet. They are named like the
parts of an import, which any edition may adopt until they expire.

## Deletes during an epoch

Versions are in log order, so whatever is logged after an epoch waits for its regrouping. A retrain used
to log it in four regions for each node, which then regrouped one at a time, perhaps behind an import. Now
a writer logs it when it can start. The pause that is left is one regrouping, 14 processor seconds.

Regrouping ahead of the log, and patching the result with the changes since, would end that too. It was not
built: a tablet must download the moves before the next delete anyway, which takes it far longer.
