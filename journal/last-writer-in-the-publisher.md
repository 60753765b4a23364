# Where the highest timestamp is kept

## The problem

Once writes may reach a log in any order, something must remember each id's winner and tombstone for good. A region's state is in every
checkpoint, so it can't grow with records. The publisher's trees can.

## Choices

- **A tree of its own, keyed by device and id.** In the catalog, a timestamp would cost every record, and a deleted id has no entry there. With the
  device first, an upload's look-ups fall into a few blocks, and a rollback can address a receipt from the key alone.
- **No look-up without a timestamp.** The log stamps every write of a device whose highest time is above 0. So an unstamped write can't meet an entry,
  and imports of ordinary ids read nothing new.
- **Receipts are a second tree.** Serving them from the timestamps would save space, but an entry says what holds now, and a step needs what held at its version.
- **Condensing keeps the highest `Winner` as well as the last.** The first plan kept only the last. But a held capture that the back office deleted
  stays deleted through a rollback, and the last `Winner` is then lower than the capture. A tablet that had missed the delete would have gone on finding it.
  Reading condenses in the same way as collection, so a download has the same bytes before and after, and can resume.
- **A promotion stops searching at a bound.** With adds out of order, the newest add of an id need not be the highest, and finding the highest would read
  the index of 30 days. Each upload logs the highest time of its device's earlier adds, so an add that came in order ends the search at once. Earlier deletes
  are looked up in the publisher's tree, which need only have reached the add.

A rollback that keeps deletes was designed for restores, and dropped: a restore publishes the lost slots again without their upserts instead.

`records_and_receipts_do_not_depend_on_the_order_of_arrival` plays each random history twice, once with devices' writes delayed, and holds both to a plain model.
Payloads may differ between the two, since a patch goes to whichever record has arrived.
Its seed 150 found that an entry must be stored even if a snapshot's writes leave it as it was. After a region's deletion, an upsert and a delete with the
deletion's own timestamp made no entry, so a rollback to between them brought the record back with no receipt.

## Each write's timestamp

| Write | Its timestamp |
| --- | --- |
| A tablet's add or delete | is the one that the tablet gave it. |
| An upsert, a delete or an import by the back office | beats all that the cloud has logged from that tablet. |
| A promotion, which publishes a capture that the cloud was holding | is that of the capture, so a delete that arrives later still ends the record. |
| A patch of a payload | is that of its record. |
