# The journal

Each file here records one design decision: the problem, the options with their figures, and the choice. The files are history, so they keep
the words and figures of their day. The [manual](../docs/README.md) describes the product as it is.

The decisions come first, by subject. [Measurements](#measurements) and [designs that were replaced](#designs-that-were-replaced-or-dropped) follow. [The bugs](bugs/README.md) have an index of their own, by mechanism.

## Codes

| File | Decision |
| --- | --- |
| [codes](codes.md) | Records are trellis-coded, with no trained codebook. |
| [code-widths](code-widths.md) | A record gets as many bits as its neighbourhood needs, measured from an anchor. |
| [batch-check](batch-check.md) | Each batch of new records is checked, so that a few odd ones get finer codes. |
| [odd-records-in-the-encoder](odd-records-in-the-encoder.md) | The encoder finds odd records in their cell, however they arrive. |
| [near-ties](near-ties.md) | What no code of this size can rank, and how little that costs. |
| [scattered-shells](scattered-shells.md) | What a scattered shell loses, and why no free rule was found to mend it. |
| [finer-codes-in-slices](finer-codes-in-slices.md) | Each record's own trial chooses its bits, and finer codes travel in paced slices. |

## Search

| File | Decision |
| --- | --- |
| [leaves](leaves.md) | A device makes its own IVF leaves, apart from the cells. |
| [leaves-from-cells](leaves-from-cells.md) | Each cell is clustered alone, so a first download needs no rebuild. |
| [stopping-by-proof](stopping-by-proof.md) | A search leaves out a leaf only if it can prove that the leaf has no hit. |
| [bit-planes](bit-planes.md) | A search tests each record by the few signs where the query is largest. |
| [plane-table](plane-table.md) | How many disagreements a test by planes allows. |
| [spreading-the-planes-risk](spreading-the-planes-risk.md) | The planes' risk is spread over the hits that may be left. |
| [plane-kernels](plane-kernels.md) | The kernels for planes are written for a tablet's cores first. |
| [outlines](outlines.md) | Under a memory cap, candidates are ranked by the top planes of their codes. |
| [memory-budget](memory-budget.md) | One function deals out a process's memory, from figures that it doesn't change. |
| [searching-beside-a-download](searching-beside-a-download.md) | Downloads stream past the cache, and a move searches the old regions. |
| [scan](scan.md) | One block layout and six-bit tables serve every processor. |
| [own-vector](own-vector.md) | Every leaf is estimated, so that a record is found by its own vector. |
| [trying-to-break-recall](trying-to-break-recall.md) | The long sweeps and 29 new sets of data found no loss in the planes, the outlines or reranking. |
| [rerank-risk](rerank-risk.md) | Candidates are reranked as far as the risk of a miss repays. |
| [search-threads](search-threads.md) | Long scans are cut into shards that stay on their cores, and the caller never waits for a helper to wake. |
| [helpers-in-the-way](helpers-in-the-way.md) | A search's threads keep out of its way. |
| [regroup](regroup.md), [rebuild-cost](rebuild-cost.md) | When the leaves are rebuilt, and how that was made cheaper. |
| [scoring-by-originals](scoring-by-originals.md) | A tablet scores its own captures by their originals where their codes leave a doubt. |

## Filters, words and queries

| File | Decision |
| --- | --- |
| [filters](filters.md) | Filters are answered from an inverted index, without parsing JSON. |
| [sparse-filters](sparse-filters.md) | The matches of a filter that passes one record in a hundred are scored directly. |
| [screening-matches](screening-matches.md) | A sparse filter's matches are screened by half of each code. |
| [words](words.md) | Words and codes get a second blob in each shard of the field index. |
| [groups-and-pages](groups-and-pages.md) | Groups, pages, similar records and counts lie above the scan. |
| [searching-all-regions](searching-all-regions.md) | A search of all regions is spread over the nodes that keep their replicas. |

## A tablet's storage

| File | Decision |
| --- | --- |
| [blob-store](blob-store.md) | An index is immutable blobs in mapped files, committed through a mirrored journal. |
| [record-layout](record-layout.md) | Codes lie apart from ids and payloads, which are compressed. |
| [page-cache](page-cache.md) | The writer decides what stays in memory under a cap. |
| [bad-sectors](bad-sectors.md) | An unreadable sector becomes noted damage, and never ends the process. |
| [capture-log](capture-log.md) | Captures go to a log of their own, with one `fsync` an add. |
| [device-journal](device-journal.md) | One journal holds a device's table of writes. |
| [room-for-downloads](room-for-downloads.md) | A download leaves room for captures, and spends little of the reserve. |
| [bulk-loading](bulk-loading.md) | How a plain index takes in millions of vectors. |
| [one-budget-for-the-disk](one-budget-for-the-disk.md) | Every writer asks one budget of bytes and inodes. |

## The order of writes

| File | Decision |
| --- | --- |
| [write-order](write-order.md) | A write has one id and one timestamp, so it may arrive at any time. |
| [dating-opens](dating-opens.md) | Each run of a tablet is dated once, and the cloud records that date. |
| [listing-conflicts](listing-conflicts.md) | No rule always picks the later of two folders' writes, so the id is listed. |
| [sets-of-write-ids](sets-of-write-ids.md) | A region keeps the set of write ids that it has. |
| [last-writer-in-the-publisher](last-writer-in-the-publisher.md) | The publisher keeps each id's highest timestamp. |
| [sync-protocol](sync-protocol.md) | Receipts tell a tablet when its own writes end. |
| [clashing-adds](clashing-adds.md) | Two folders' adds of one id are listed from the log itself. |

## Sync

| File | Decision |
| --- | --- |
| [sync-boundary](sync-boundary.md) | The sync decides apart from the data and the network. |
| [one-sender](one-sender.md) | One sender serves the whole device. |
| [upload-stream](upload-stream.md) | A backlog goes as one stream, with heartbeats. |
| [upload-rounds](upload-rounds.md) | Online tablets upload in rounds, which share an object. |
| [steps](steps.md) | A tablet takes a few merged packs, which others share. |
| [epochs](epochs.md) | A retrain sends only who moves where. |
| [comparing-by-sketch](comparing-by-sketch.md) | A comparison fetches a sketch, which costs what differs. |
| [records-that-collide](records-that-collide.md) | A comparison asks for a proof, since 64-bit hashes can be made to collide. |
| [first-records](first-records.md) | The same sketch finds the records that a crew needs first. |
| [cacheable-downloads](cacheable-downloads.md) | A proxy can cache first downloads, while the cloud checks tokens. |
| [held-polls](held-polls.md) | An idle tablet keeps one poll open. |
| [shared-backoff](shared-backoff.md) | Regions that fail alike share one backoff. |
| [leaving-a-region](leaving-a-region.md) | A tablet that is leaving a region is still served. |
| [seeding-an-open-device](seeding-an-open-device.md) | A bundle can be installed while the device is open. |
| [files](files.md) | A file is named by its hash, and stays outside every log. |

## The cloud's logs and publishing

| File | Decision |
| --- | --- |
| [cloud-crates](cloud-crates.md) | The cloud's layers are crates. |
| [region-log](region-log.md) | Writes are ordered by create-if-absent on an object store. |
| [stored-uploads](stored-uploads.md) | Any node stores an upload, and the region's writer only orders it. |
| [published-trees](published-trees.md) | Published state is sorted maps that any node can take over. |
| [bounded-publishing](bounded-publishing.md) | A read waits only for the writes before it. |
| [whole-region-jobs](whole-region-jobs.md) | Who waits for work on a whole region. |
| [damaged-blobs](damaged-blobs.md) | A damaged blob is made again, and stops no region. |
| [own-http-under-s3](own-http-under-s3.md) | The S3 library runs on an HTTP client of our own. |
| [a-store-that-only-reads](a-store-that-only-reads.md) | Nodes serve reads and downloads while the store refuses writes. |

## Load and failover

| File | Decision |
| --- | --- |
| [seats-and-appointments](seats-and-appointments.md) | Under overload, tablets take turns by one mechanism of admission. |
| [appointments-for-every-request](appointments-for-every-request.md) | Past twice its capacity, a node serves a tablet with no seat only at its appointment. |
| [a-late-node-gives-up-regions](a-late-node-gives-up-regions.md) | A node's share of the regions follows a weight, which falls while it is late. |
| [shared-queues](shared-queues.md) | Every queue of a node, held against two rules. |
| [fewer-reads-for-a-fleet](fewer-reads-for-a-fleet.md) | A tablet holds its poll again after a cut. |
| [the-start-of-a-shift-change](the-start-of-a-shift-change.md) | A returning tablet makes two handshakes, and waiting for those costs no seat. |
| [failover](failover.md) | How a dead node is told from a slow one. |
| [a-full-network](a-full-network.md) | A full network is overload, and no writer's fault. |
| [tls-under-overload](tls-under-overload.md) | TLS on a cloud that is short of processor time. |
| [gathering-uploads](gathering-uploads.md) | A node wakes once for an upload, and keeps little for a slow link. |
| [what-an-upload-costs](what-an-upload-costs.md) | Uploads go to their region's writer, a stream has one task, and a writer reads no slot back. |
| [sharing-the-stores-reads](sharing-the-stores-reads.md) | Polls share commits, and writers check witnesses. |

## Backups and restores

| File | Decision |
| --- | --- |
| [backups](backups.md) | How a restored store's versions get above a lost history's. |
| [updating-a-backup](updating-a-backup.md) | A backup is brought up to date in place. |
| [one-claim-on-a-store](one-claim-on-a-store.md) | One backup or restore at a time holds a claim on a store. |
| [repair-from-a-backup](repair-from-a-backup.md) | One command copies damaged objects back from a backup. |
| [a-store-that-has-gone-back](a-store-that-has-gone-back.md) | Signed witnesses close a cloud whose store has gone back. |
| [grafting-a-lost-store](grafting-a-lost-store.md) | A restore grafts the lost logs, and uses no date. |
| [resends](resends.md) | A resend counts as earlier than the restored store's admin writes. |

## The back office

| File | Decision |
| --- | --- |
| [promotion](promotion.md) | A promotion is checked inside its commit, so a deleted capture never returns. |
| [naming-a-capture](naming-a-capture.md) | Why a capture is named by its timestamp, and what a lookup can say. |
| [the-promotion-job](the-promotion-job.md) | How the job that reads and promotes captures became 70 times as quick. |
| [rollback](rollback.md) | A rollback is a new version that sends only what differs. |
| [audit](audit.md) | Where each admin write is recorded, so that none is missed. |
| [long-commands](long-commands.md) | A long command takes effect once behind a balancer. |
| [the-back-office](the-back-office.md) | Reviewers' keys, lists and the check of a model need no new format. |
| [enrolling-in-bulk](enrolling-in-bulk.md) | An interrupted enrolment can be repeated, and loses no token. |
| [import-files](import-files.md) | How files are read, so that none is misread in silence. |
| [parquet-exports](parquet-exports.md) | How records and captures are written as Parquet. |
| [writing-on-a-condition](writing-on-a-condition.md) | A change can leave out the ids that its sender hasn't seen written. |
| [order-of-files](order-of-files.md) | Marks give each file's name an order. |

## Upgrades

| File | Decision |
| --- | --- |
| [frozen-formats](frozen-formats.md) | Each release's files and messages are kept, and tested against. |
| [one-live-format](one-live-format.md) | Nodes mix only with the release before, and stored fields have names. |
| [converting-a-folder](converting-a-folder.md) | An old folder is converted once, and its writes keep their ids. |
| [refusing-old-nodes](refusing-old-nodes.md) | One object keeps 0.3.0 off a store, so no new format shuts 0.4.0 out. |
| [refusing-old-tablets](refusing-old-tablets.md) | How the cloud knows a tablet before 0.4.0, and what stays for stored data. |

## Bindings, platforms and builds

| File | Decision |
| --- | --- |
| [bindings](bindings.md) | How the bindings are made and tested without their platforms. |
| [c-interface](c-interface.md) | The C interface takes floats and JSON. |
| [http-search](http-search.md) | What a search over HTTP costs, and how that was cut. |
| [windows](windows.md) | How a device runs on Windows. |
| [one-install](one-install.md) | One install gives the Python package and the command. |
| [build-times](build-times.md) | What takes the compiler's time, and what has been tried. |

## Tests and benchmarks

| File | Decision |
| --- | --- |
| [simulator](simulator.md), [simulator-progress](simulator-progress.md) | The simulator judges what clients see, and bounds every wait. |
| [history-checker](history-checker.md) | The promises are checked from outside, on real processes. |
| [a-model-of-restores](a-model-of-restores.md) | Random histories of restores are held against a model. |
| [porting-the-test-tablet](porting-the-test-tablet.md) | The node tests speak today's protocol. |
| [benchmark-queries](benchmark-queries.md) | The benchmark asks hard and filtered queries, of records with payloads. |
| [peer-comparison](peer-comparison.md) | Each peer is given its best settings. |
| [light-clients](light-clients.md) | The load test's clients run a tablet's own sync. |
| [the-fleet-on-one-machine](the-fleet-on-one-machine.md) | A store that drops what it can make again lets one machine run the whole fleet. |
| [the-fleet-across-machines](the-fleet-across-machines.md) | A load runs across machines, on stand-ins for the store. |
| [year](year.md) | A year is run in fast motion. |
| [baseline](baseline.md) | The commit that later versions are timed against. |

## Measurements

| File | Subject |
| --- | --- |
| [where-a-searchs-time-goes](where-a-searchs-time-goes.md) | Where a full tablet's search spends its time. |
| [planes-on-a-slow-core](planes-on-a-slow-core.md) | What each change gained on a modelled tablet. |
| [scan-pipeline](scan-pipeline.md) | What each byte that a search reads costs. |
| [tablet-overhead](tablet-overhead.md) | What a tablet pays beyond its index. |
| [load-cost](load-cost.md) | What loading a region costs. |
| [quicker-rebuilds](quicker-rebuilds.md) | What was tried to win back a first download's time. |
| [bulk-loads](bulk-loads.md) | What a bulk load reads, and where its time goes. |
| [fleet-scale](fleet-scale.md) | What broke first as the fleet grew. |
| [whole-fleet](whole-fleet.md) | Why two shift changes of 40,000 clients missed their targets. |
| [forty-thousand-on-one-machine](forty-thousand-on-one-machine.md) | The first runs of 40,000 clients on one machine. |
| [where-the-fleets-time-goes](where-the-fleets-time-goes.md) | Where the fleet's time goes, at full size. |
| [the-fleet-with-a-slow-node](the-fleet-with-a-slow-node.md) | The same with one slow node as well as the lost ones. |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes of 0.4.0 cost in the main job. |
| [promise-check-after-0-3-0](promise-check-after-0-3-0.md) | What an independent check of the promises found before 0.4.0. |
| [promise-check-of-0-5-0](promise-check-of-0-5-0.md) | What 0.5.0 promises anew, changes and withdraws, and what an independent check found. |
| [what-0-4-0-left](what-0-4-0-left.md) | What 0.4.0 fixed, and what it left. |
| [targets-of-0-5-0](targets-of-0-5-0.md) | Each target of release 0.5.0, as met, missed or not measured. |
| [targets-of-0-6-0](targets-of-0-6-0.md) | The targets for speed at the limits, as met, missed or not measured. |
| [earlier-figures](earlier-figures.md) | Measurements of earlier code. |

## Designs that were replaced or dropped

| File | What it was |
| --- | --- |
| [stop-rule](stop-rule.md), [flattered-bursts](flattered-bursts.md) | Release 0.1.0's ways to end a search. |
| [search-budget](search-budget.md) | Release 0.2.0 gave every hard query one budget. |
| [witnesses](witnesses.md) | Release 0.3.0 stopped a search by how late its nearest rows turned up. |
| [blocks](blocks.md) | A code for each block's centroid let a search skip most of a leaf. Stopping by proof ended that. |
| [residual-lists](residual-lists.md), [whitening](whitening.md) | A record's second copies were grouped by what set it apart from its leaf. There are no second copies now. |
| [leaf-hints](leaf-hints.md) | A bundle had a hint for the leaves, until leaves were made from cells. |
| [links](links.md), [walks](walks.md) | Links between rows were built twice, and lost to their costs. |
| [codes-under-a-cap](codes-under-a-cap.md) | The second bit, which outlines have replaced. |
| [upload-pacing](upload-pacing.md) | Overlapping uploads followed the link, until one stream replaced them. |
| [tablet-failover](tablet-failover.md) | How those overlapping uploads left a lost node within five seconds. |
