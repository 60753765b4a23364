# The journal

Each file here records one design decision: the problem, the options with their figures, and the choice. The files are history, so they keep
the words and figures of their day. The [manual](../docs/README.md) describes the product as it is. [Bugs](bugs/README.md) have a folder of their own.

## Codes and search

| File | Decision |
| --- | --- |
| [codes](codes.md) | Records are trellis-coded, with no trained codebook. |
| [code-widths](code-widths.md) | A record gets as many bits as its neighbourhood needs, measured from an anchor. |
| [batch-check](batch-check.md) | Each batch of new records is checked, so that a few odd ones get finer codes. |
| [near-ties](near-ties.md) | What no code of this size can rank, and how little that costs. |
| [leaves](leaves.md) | A device makes its own IVF leaves, with spilled copies, apart from the cells. |
| [scan](scan.md) | One block layout and six-bit tables serve every processor. |
| [blocks](blocks.md) | A code for each block's centroid lets a search skip most of a leaf. |
| [own-vector](own-vector.md) | Every leaf is estimated, so that a record is found by its own vector. |
| [stop-rule](stop-rule.md), [flattered-bursts](flattered-bursts.md) | Release 0.1.0's ways to end a search, since replaced. |
| [search-budget](search-budget.md) | Release 0.2.0's one budget for every hard query, since replaced. |
| [witnesses](witnesses.md) | A search stops by how late its nearest rows turned up. |
| [residual-lists](residual-lists.md), [whitening](whitening.md) | A record's second copies are grouped by what sets it apart from its leaf. |
| [rerank-risk](rerank-risk.md) | Candidates are reranked as far as the risk of a miss repays. |
| [scan-pipeline](scan-pipeline.md) | What each byte that a search reads costs. |
| [sparse-filters](sparse-filters.md) | The matches of a filter that passes one record in a hundred are scored directly. |
| [tablet-overhead](tablet-overhead.md) | What a tablet pays beyond its index. |
| [links](links.md), [walks](walks.md) | Links between rows were built twice, and lost to their costs. |
| [search-threads](search-threads.md) | Long scans are cut into shards that stay on their cores, and the caller never waits for a helper to wake. |
| [regroup](regroup.md), [rebuild-cost](rebuild-cost.md) | When the leaves are rebuilt, and how that was made cheaper. |
| [leaves-from-cells](leaves-from-cells.md) | Each cell is clustered alone, so a first download needs no rebuild. That ended [hints](leaf-hints.md), second copies and block centroids. |
| [filters](filters.md) | Filters are answered from an inverted index, without parsing JSON. |
| [odd-records-in-the-encoder](odd-records-in-the-encoder.md) | The encoder finds odd records in their cell, however they arrive. |
| [scattered-shells](scattered-shells.md) | What a scattered shell loses, and why no free rule was found to mend it. |
| [words](words.md) | Words and codes get a second blob in each shard of the field index. |
| [groups-and-pages](groups-and-pages.md) | Groups, pages, similar records and counts lie above the scan. |

## A tablet's storage

| File | Decision |
| --- | --- |
| [blob-store](blob-store.md) | An index is immutable blobs in mapped files, committed through a mirrored journal. |
| [record-layout](record-layout.md) | Codes lie apart from ids and payloads, which are compressed. |
| [page-cache](page-cache.md) | The writer decides what stays in memory under a cap. |
| [bad-sectors](bad-sectors.md) | An unreadable sector becomes noted damage, and never ends the process. |
| [capture-log](capture-log.md) | Captures go to a log of their own, with one `fsync` an add. |
| [device-journal](device-journal.md) | One journal holds a device's table of writes. |
| [converting-a-folder](converting-a-folder.md) | An old folder is converted once, and its writes keep their ids. |
| [room-for-downloads](room-for-downloads.md) | A download leaves room for captures, and spends little of the reserve. |
| [bulk-loading](bulk-loading.md) | How a plain index takes in millions of vectors. |

## Sync

| File | Decision |
| --- | --- |
| [write-order](write-order.md) | A write has one id and one timestamp, so it may arrive at any time. |
| [one-sender](one-sender.md) | One sender serves the whole device. |
| [leaving-a-region](leaving-a-region.md) | A tablet that is leaving a region is still served. |
| [sync-protocol](sync-protocol.md) | Receipts tell a tablet when its own writes end. |
| [steps](steps.md) | A tablet takes a few merged packs, which others share. |
| [epochs](epochs.md) | A retrain sends only who moves where. |
| [upload-pacing](upload-pacing.md) | An upload's size follows the link. |
| [upload-stream](upload-stream.md) | A backlog goes as one stream, with heartbeats. |
| [upload-rounds](upload-rounds.md) | Online tablets upload in rounds, which share an object. |
| [held-polls](held-polls.md) | An idle tablet keeps one poll open. |
| [tablet-failover](tablet-failover.md) | How a tablet leaves a lost node within five seconds. |
| [cacheable-downloads](cacheable-downloads.md) | A proxy can cache first downloads, while the cloud checks tokens. |
| [sync-boundary](sync-boundary.md) | The sync decides apart from the data and the network. |
| [frozen-formats](frozen-formats.md) | Each release's files and messages are kept, and tested against. |
| [comparing-by-sketch](comparing-by-sketch.md) | A comparison fetches a sketch, which costs what differs. |
| [first-records](first-records.md) | The same sketch finds the records that a crew needs first. |
| [shared-backoff](shared-backoff.md) | Regions that fail alike share one backoff. |

## The cloud

| File | Decision |
| --- | --- |
| [region-log](region-log.md) | Writes are ordered by create-if-absent on an object store. |
| [sets-of-write-ids](sets-of-write-ids.md) | A region keeps the set of write ids that it has. |
| [last-writer-in-the-publisher](last-writer-in-the-publisher.md) | The publisher keeps each id's highest timestamp. |
| [one-live-format](one-live-format.md) | Nodes mix only with the release before, and stored fields have names. |
| [refusing-old-nodes](refusing-old-nodes.md) | One object keeps 0.3.0 off a store, so no new format shuts 0.4.0 out. |
| [a-store-that-has-gone-back](a-store-that-has-gone-back.md) | Signed witnesses close a cloud whose store has gone back. |
| [grafting-a-lost-store](grafting-a-lost-store.md) | A restore grafts the lost logs, and uses no date. |
| [damaged-blobs](damaged-blobs.md) | A damaged blob is made again, and stops no region. |
| [seats-and-appointments](seats-and-appointments.md) | One mechanism of admission for overload. |
| [the-start-of-a-shift-change](the-start-of-a-shift-change.md) | A returning tablet makes two handshakes, and waiting for those costs no seat. |
| [tls-under-overload](tls-under-overload.md) | TLS on a cloud that is short of processor time. |
| [own-http-under-s3](own-http-under-s3.md) | The S3 library runs on an HTTP client of our own. |
| [stored-uploads](stored-uploads.md) | Any node stores an upload, and the region's writer only orders it. |
| [promotion](promotion.md) | A promotion is checked inside its commit, so a deleted capture never returns. |
| [failover](failover.md) | How a dead node is told from a slow one. |
| [published-trees](published-trees.md) | Published state is sorted maps that any node can take over. |
| [bounded-publishing](bounded-publishing.md) | A read waits only for the writes before it. |
| [whole-region-jobs](whole-region-jobs.md) | Who waits for work on a whole region. |
| [rollback](rollback.md) | A rollback is a new version that sends only what differs. |
| [backups](backups.md) | How a restored store's versions get above a lost history's. |
| [updating-a-backup](updating-a-backup.md) | A backup is brought up to date in place. |
| [build-times](build-times.md) | What takes the compiler's time, and what has been tried. |
| [naming-a-capture](naming-a-capture.md) | Why a capture is named by its timestamp, and what a lookup can say. |
| [the-promotion-job](the-promotion-job.md) | How the job that reads and promotes captures became 70 times as quick. |
| [audit](audit.md) | Where each admin write is recorded, so that none is missed. |
| [long-commands](long-commands.md) | A long command takes effect once behind a balancer. |
| [cloud-crates](cloud-crates.md) | The cloud's layers are crates. |
| [searching-all-regions](searching-all-regions.md) | A search of all regions is spread over the nodes that keep their replicas. |

## Interfaces, tests and benchmarks

| File | Decision |
| --- | --- |
| [import-files](import-files.md) | How files are read, so that none is misread in silence. |
| [http-search](http-search.md) | What a search over HTTP costs, and how that was cut. |
| [bindings](bindings.md) | How the bindings are made and tested without their platforms. |
| [simulator](simulator.md), [simulator-progress](simulator-progress.md) | The simulator judges what clients see, and bounds every wait. |
| [porting-the-test-tablet](porting-the-test-tablet.md) | The node tests speak today's protocol. |
| [refusing-old-tablets](refusing-old-tablets.md) | How the cloud knows a tablet before 0.4.0, and what stays for stored data. |
| [history-checker](history-checker.md) | The promises are checked from outside, on real processes. |
| [benchmark-queries](benchmark-queries.md) | The benchmark asks hard and filtered queries, of records with payloads. |
| [peer-comparison](peer-comparison.md) | Each peer is given its best settings. |
| [light-clients](light-clients.md) | The load test's clients run a tablet's own sync. |
| [fleet-scale](fleet-scale.md) | What broke first as the fleet grew. |
| [gathering-uploads](gathering-uploads.md) | A node wakes once for an upload, and keeps little for a slow link. |
| [what-an-upload-costs](what-an-upload-costs.md) | Uploads go to their region's writer, a stream has one task, and a writer reads no slot back. |
| [sharing-the-stores-reads](sharing-the-stores-reads.md) | Polls share commits, and writers check witnesses. |
| [whole-fleet](whole-fleet.md) | Why two shift changes of 40,000 clients missed their targets. |
| [a-full-network](a-full-network.md) | A full network is overload, and no writer's fault. |
| [helpers-in-the-way](helpers-in-the-way.md) | A search's threads keep out of its way. |
| [screening-matches](screening-matches.md) | A sparse filter's matches are screened by half of each code. |
| [bulk-loads](bulk-loads.md) | What a bulk load reads, and where its time goes. |
| [quicker-rebuilds](quicker-rebuilds.md) | What was tried to win back a first download's time. |
| [earlier-figures](earlier-figures.md) | Measurements of earlier code. |
| [year](year.md) | A year is run in fast motion. |
| [baseline](baseline.md) | The commit that later versions are timed against. |
| [windows](windows.md) | How a device runs on Windows. |
| [c-interface](c-interface.md) | The C interface takes floats and JSON. |
| [one-install](one-install.md) | One install gives the Python package and the command. |
| [parquet-exports](parquet-exports.md) | How records and captures are written as Parquet. |
| [enrolling-in-bulk](enrolling-in-bulk.md) | An interrupted enrolment can be repeated, and loses no token. |

## Release 0.4.0

- [One claim on a store](one-claim-on-a-store.md)
- [Records whose hashes collide](records-that-collide.md)
- [Stopping by proof](stopping-by-proof.md)
- [Each open is dated once](dating-opens.md)
- [A resend counts as earlier than the restored store's admin writes](resends.md)
- [The whole fleet on one machine](the-fleet-on-one-machine.md)
- [A model of random restores](a-model-of-restores.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [The promise check after 0.3.0](promise-check-after-0-3-0.md)
- [What 0.4.0 fixed, and what it left](what-0-4-0-left.md)

## Release 0.5.0

- [Listing conflicts](listing-conflicts.md)
- [Seeding an open device, and changing the model](seeding-an-open-device.md)
- [Files, named by their hash](files.md)
- [Reviewers' keys, lists, and the check of a model](the-back-office.md)
- [Repairing a store from a backup](repair-from-a-backup.md)
- [Searching by bit planes](bit-planes.md)
- [Full codes under a memory cap](codes-under-a-cap.md)
- [Outlines](outlines.md)
- [What loading a region costs](load-cost.md)
- [Where a search's time goes](where-a-searchs-time-goes.md)
- [The kernels for bit planes](plane-kernels.md)
- [How many disagreements a test by planes allows](plane-table.md)
- [Spreading the planes' risk](spreading-the-planes-risk.md)
- [Planes on a slow core](planes-on-a-slow-core.md)
- [Seats and appointments](seats-and-appointments.md)
- [A store that only reads](a-store-that-only-reads.md)
- [The first runs of 40,000 clients on one machine](forty-thousand-on-one-machine.md)
- [The whole fleet across machines, and what its driver costs](the-fleet-across-machines.md)
- [Where the fleet's time goes, at full size](where-the-fleets-time-goes.md)
