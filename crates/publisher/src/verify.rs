//! Checking that all of a region's kept snapshots can be read, and that the newest agrees with itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use cellsync_codec::{AnchorId, CellSum, Space};
use cellsync_protocol::{Pack, content_digest, open};
use cellsync_region::history::{Change, History, LoggedChange};
use cellsync_store::log::Slot;
use cellsync_store::{Error, Fault, Result};
use parking_lot::Mutex;

use super::Publication;
use super::metadata::{RegionMetadata, Router};
use super::publish::Latest;
use super::snapshot::{CatalogEntry, Coded, IdHash, Original, Snapshot, Trees};
use super::storage::{BlobId, Blobs, Extent, Tree, decode, encode, unless_damaged};

/// So many of an earlier snapshot are in memory at once, while many snapshots are read together.
const EXTENTS_AT_ONCE: usize = 32;

/// An order-independent summary of a set of records, to compare trees without holding them.
#[derive(Default, PartialEq)]
struct Tally(CellSum);

impl Tally {
    fn add(&mut self, id: IdHash, detail: impl serde::Serialize) {
        self.0.add(xxhash_rust::xxh3::xxh3_64(&encode(&(id, detail))));
    }
}

impl Publication {
    /// Reads all that is published, and lists what is wrong with it.
    pub async fn verify(&self) -> Result<Vec<Fault>> {
        let (blobs, mut earlier_fault) = (&self.blobs.uncached(), None);
        let check = async {
            earlier_fault = self.verify_chain(blobs).await?;
            self.refresh().await?;
            self.reading(
                0,
                |snapshot| async move { check(&self.shared.space, blobs, &snapshot).await },
            )
            .await
        };
        let mut faults = match check.await {
            Err(Error::Damaged(fault)) => vec![fault],
            faults => faults?.into_iter().map(Fault::from).collect(),
        };
        if faults.is_empty() {
            faults.extend(earlier_fault);
        }
        let in_region = |fault: &str| format!("region {}: {fault}", self.name);
        Ok(faults.into_iter().map(|fault| fault.reworded(in_region)).collect())
    }

    /// Reads the snapshots from the number `first` on, and what they have that the one before lacks.
    pub async fn verify_from(&self, first: u64) -> Result<()> {
        let (blobs, mut seen) = (&self.blobs.uncached(), BTreeSet::new());
        if first > self.chain.floor().await?
            && let Some(slots) = unless_damaged(self.chain.read(first - 1, first - 1).await)?
        {
            let before = &slots[0].entry;
            let indexes =
                before.every_tree().into_values().flat_map(Tree::runs).map(|run| run.index);
            seen.extend(indexes.chain(before.centroids).map(|it| (it.blob, it.checksum)));
        }
        let seen = &Mutex::new(seen);
        let check = |slot: Arc<Slot<Snapshot>>| async move {
            match read_unseen(blobs, &slot.entry, seen).await {
                Err(Error::Gone(cause)) => Err(Error::Damaged(cause)),
                read => read,
            }
        };
        self.chain.verify_sound_slots(first, |_| Vec::new(), check).await.map(drop)
    }

    /// Checks the chain, and returns the first fault in what the newest snapshot does without.
    async fn verify_chain(&self, blobs: &Blobs) -> Result<Option<Fault>> {
        let newest = self.refresh().await?;
        let runs = newest.every_tree().into_values().flat_map(Tree::runs);
        let seen =
            &Mutex::new(BTreeSet::from_iter(runs.map(|run| (run.index.blob, run.index.checksum))));
        let fault = &OnceLock::new();
        let check = |slot: Arc<Slot<Snapshot>>| async move {
            match read_unseen(blobs, &slot.entry, seen).await {
                Err(Error::Damaged(cause) | Error::Gone(cause)) => {
                    // It may have been collected meanwhile.
                    if slot.number >= self.chain.floor().await? {
                        fault.get_or_init(|| cause);
                    }
                    Ok(())
                }
                read => read,
            }
        };
        let verified = self.chain.verify_with(|_| Vec::new(), check).await.map(drop);
        let in_earlier = |fault: &str| format!("in an earlier version, {fault}");
        let in_blobs = fault.get().map(|fault| fault.clone().reworded(in_earlier));
        Ok(self.chain.passed_over(verified).await?.or(in_blobs))
    }

    /// Checks that the store has all that it takes to publish the log up to the slot `last`.
    pub async fn verify_unpublished(&self, history: &dyn History, last: u64) -> Result<()> {
        let check = |snapshot: Latest| async move {
            let mut slot = snapshot.slot;
            if slot < last && slot + 1 < history.floor().await? {
                return Err(Error::gone(format!(
                    "{} lacks what was published from slots that its log no longer has",
                    self.folder
                )));
            }
            while slot < last {
                let commits = history.after(slot).await?;
                slot = commits.last().map_or(last, |commit| commit.slot);
                for LoggedChange { change, .. } in
                    commits.into_iter().flat_map(|commit| commit.changes)
                {
                    if let Some(cause) = self.damage_for(&snapshot, &change, history).await? {
                        let in_rollback =
                            |cause: &str| format!("a rollback can't be made: {cause}");
                        return Err(Error::Gone(cause.reworded(in_rollback)));
                    }
                    let Change::Import { parts, .. } = change else { continue };
                    self.parts.read_logged(&snapshot, &parts).await?;
                }
            }
            Ok(())
        };
        self.refresh().await?;
        self.reading(0, check).await
    }
}

/// Reads the extents of `snapshot` that have not been `seen` yet, by blob and checksum.
pub(super) async fn read_unseen(
    blobs: &Blobs,
    snapshot: &Snapshot,
    seen: &Mutex<BTreeSet<(BlobId, u64)>>,
) -> Result<()> {
    let is_unseen = |extent: &Extent| seen.lock().insert((extent.blob, extent.checksum));
    let mut extents = Vec::from_iter(snapshot.centroids.filter(is_unseen));
    for run in Vec::from_iter(snapshot.every_tree().into_values().flat_map(Tree::runs)) {
        if is_unseen(&run.index) {
            extents.extend(run.blocks(blobs).await?.iter().map(|it| it.extent).filter(is_unseen));
        }
    }
    for extents in extents.chunks(EXTENTS_AT_ONCE) {
        blobs.read(extents, false).await?;
    }
    Ok(())
}

async fn check(space: &Space, blobs: &Blobs, snapshot: &Snapshot) -> Result<Vec<&'static str>> {
    let (trees, RegionMetadata { table, anchors }) =
        (&snapshot.trees, RegionMetadata::load(space, blobs, snapshot).await?);
    Router::load(space, blobs, snapshot).await?;
    let [mut placed, mut catalogued, mut described, mut given] = <[Tally; 4]>::default();
    let (mut sums, mut uses) =
        (BTreeMap::<usize, CellSum>::new(), BTreeMap::<AnchorId, i64>::new());
    let (mut codes_parse, mut packs_parse, mut stored_uses) = (true, true, BTreeMap::new());

    visit(blobs, &trees.cells, |key, coded| {
        let ((cell, id), Coded { serial, record }) = (IdHash::split(key), decode(coded)?);
        sums.entry(cell.into()).or_default().add(record.digest());
        codes_parse &= anchors.check(record.code).is_ok();
        anchors.needed_by(record.code).for_each(|anchor| *uses.entry(anchor).or_default() += 1);
        placed.add(id, CatalogEntry { cell, serial });
        described.add(id, (serial, record.id, record.payload));
        Ok(())
    })
    .await?;
    visit(blobs, &trees.catalog, |id, place| {
        decode::<CatalogEntry>(place).map(|place| catalogued.add(IdHash(id), place))
    })
    .await?;
    let pending = snapshot.all_pending_payloads(blobs).await?;
    visit(blobs, &trees.originals, |serial, original| {
        let Original { id, payload, .. } = decode(original)?;
        let payload = pending.get(&serial).map_or(Ok(payload), |pending| decode(pending))?;
        given.add(IdHash::of(id), (serial as u64, id, payload));
        Ok(())
    })
    .await?;
    visit(blobs, &trees.anchor_uses, |id, uses| {
        stored_uses.insert(id as AnchorId, decode::<i64>(uses)?);
        Ok(())
    })
    .await?;
    visit(blobs, &trees.packs, |from, pack| {
        packs_parse &= open::<Pack>(pack).is_ok_and(|pack| u128::from(pack.from) == from);
        Ok(())
    })
    .await?;
    let old_catalogs = snapshot.epoch_ends.iter().map(|end| &end.1);
    let Trees { digests, links, receipts_v1, timestamps, receipts, .. } = trees;
    for tree in
        Vec::from_iter(old_catalogs.chain([digests, links, receipts_v1, timestamps, receipts]))
    {
        visit(blobs, tree, |_, _| Ok(())).await?;
    }

    let filled = table.iter().map(|state| state.sum).enumerate().filter(|(_, sum)| sum.count > 0);
    let content = content_digest(table.iter().copied(), anchors.digest());
    let checks = [
        (content == snapshot.manifest.content, "its table and anchors are not its manifest's"),
        (filled.eq(sums), "its cells don't add up to its table"),
        (codes_parse, "a code can't be decoded"),
        (placed == catalogued, "its catalog disagrees with its cells"),
        (described == given, "its originals disagree with its cells"),
        (uses == stored_uses, "its anchors' uses are miscounted"),
        (anchors.iter().map(|(id, _)| id).eq(uses.into_keys()), "it keeps an unused anchor"),
        (packs_parse, "a pack can't be read"),
    ];
    Ok(checks.into_iter().filter(|(holds, _)| !holds).map(|(_, fault)| fault).collect())
}

async fn visit(
    blobs: &Blobs,
    tree: &Tree,
    mut see: impl FnMut(u128, &[u8]) -> Result<()>,
) -> Result<()> {
    let mut scan = tree.scan(0, blobs.tuning.blob_bytes);
    while let Some(entries) = scan.next(blobs).await? {
        entries.iter().try_for_each(|(key, value)| see(*key, value))?;
    }
    Ok(())
}
