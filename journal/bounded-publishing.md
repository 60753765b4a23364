# Bounding the wait for publishing

## The problem

Reads of a steadily written region hung until the writes stopped. One job asked to publish "all", which was never
reached, and every reader waited for that job to end. And 1.5 million upserts were confirmed in 17 s, after which reads
waited for 62 s and the store held 4.3 GB for 0.39.

## Waits

Each caller now names a goal, a version or a slot, and is woken by the commit that meets it, whoever asked for that.
Bounding the jobs alone wasn't enough: a reader could still join a later caller's job, with an import in it.

An import that may not overwrite had the same fault in another form. It was refused whenever anything had been
upserted since its check, so it failed in any busy region. Its second check now holds other writes back.

## Slowing writers

**By age:** a write waits until all that is older than a second is published. Logging is about five times as quick
as publishing, and more in a large region, so one second of writes is no bound on the wait. Not built.

**By count:** chosen. At most 20,000 records are unpublished, which is two snapshots' worth. With four writers of 5,000
records of 64 values, on a crowded machine, the worst read waited 3.6, 4.9 and 7.5 s in three runs. In the last, the node got less than one core.

## Stored bytes

I expected smaller backlogs to store less. They didn't: 4.6 GB. Most of it was merging, as a run was rewritten whenever a
quarter as much had come after it. Keys that only rise, those of originals and packs, now extend a large run without
rewriting it, and other large runs are merged at one to one. That left 1.3 GB published, beside 0.38 GB of log.

My first version used that ratio only for large updates. The next small update then made every merge that had been put off, which a
test of one record's cost caught. The ratio now depends on the run.

## An import larger than the cache disk

The plan was to refuse it before the log. But another node, with less room, may be the one to publish it, so the publisher
needed a way to do without the disk in any case. Scanning the import once for each batch of cells would read 3 GB 32 times.
Spilling to the store writes and reads it once more, and leaves nothing to refuse.
