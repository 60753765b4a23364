//! Serving what is published: downloads to devices, and records as given to the back office.

mod keyed;
mod receipts;
mod sketches;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_codec::{AnchorId, Cell, Member, Record};
use cellsync_protocol::{
    Anchor, AnchorList, CellMembers, CellRecords, Digest, MAX_FETCH_RECORDS, Manifest, MemberLists,
    Pick, Proof, RecordLists, Resource, Table, records_name, seal,
};
use cellsync_region::history::RawRecord;
use cellsync_store::{Error, Result};
use futures::FutureExt;
use futures::stream::{self, BoxStream, StreamExt};

use super::Publication;
use super::metadata::RegionMetadata;
use super::publish::Latest;
use super::snapshot::{Coded, IdHash, Link, Original, Snapshot};
use super::storage::{Entry, Scan, decode, decode_each, encode_onto};

/// The most members that a request for several cells may list.
const MAX_MEMBERS: u64 = 1 << 19;

impl Publication {
    /// A resource's envelope. It is [`Error::Gone`] if it isn't kept, or was never published.
    pub async fn resource(&self, device: &str, resource: &Resource) -> Result<Bytes> {
        let version = match *resource {
            Resource::Pack(digest) => return self.pack(digest).await,
            Resource::Receipts { .. } => {
                return Err(Error::invalid("receipts are served only in format 2"));
            }
            Resource::ReceiptsV2 { after, through } => {
                return self.receipt_page(device, after, through).await;
            }
            _ => resource.version().expect("every other resource has one"),
        };
        let _turn = self.shared.context.jobs.downloads.reserve(device, &self.name, 1).await;
        self.in_version(version, |snapshot, metadata| self.part_of(snapshot, metadata, resource))
            .await
    }

    /// The [`records_name`] of a request for records, and a tag that changes whenever they do. The
    /// name alone needn't, as other records may have the same sums.
    pub async fn name_and_tag_of(&self, resource: &Resource) -> Result<(Digest, Digest)> {
        let Resource::Records { version, picks } = resource else {
            return Err(Error::invalid("only records are downloaded by name"));
        };
        self.in_version(*version, |_, metadata| async move {
            let states = picks.iter().map(|pick| metadata.table.get(usize::from(pick.cell)));
            let tag = Digest::of_value(&(picks, Vec::from_iter(states)));
            Ok((records_name(&metadata.table, picks), tag))
        })
        .await
    }

    /// The manifest of a version that can still be downloaded.
    pub async fn manifest(&self, version: u64) -> Result<Manifest> {
        let snapshot = self.snapshot_at(&*self.covering(version).await?, version).await?;
        // Memory may still have a snapshot that the store has let go.
        let is_kept = snapshot.number.max(1) >= self.chain.floor().await?;
        if is_kept { Ok(snapshot.manifest) } else { Err(not_kept(version)) }
    }

    /// Reads the snapshot of `version`. It is [`Error::Gone`] only if the newest snapshot agrees.
    async fn in_version<T, F: Future<Output = Result<T>>>(
        &self,
        version: u64,
        read: impl Fn(Snapshot, RegionMetadata) -> F,
    ) -> Result<T> {
        let mut newest = self.covering(version).await?;
        loop {
            let attempt = async {
                let snapshot = self.snapshot_at(&newest, version).await?;
                let metadata =
                    RegionMetadata::load(&self.shared.space, &self.blobs, &snapshot).await?;
                read(snapshot, metadata).await
            };
            match attempt.await {
                // A device that heard "gone" of the newest version would ask for it again at once.
                Err(error) if version == newest.manifest.version => {
                    newest = self.newer_if_gone(&newest, error).await?
                }
                // A later version may do without what is damaged.
                Err(Error::Gone(cause) | Error::Damaged(cause)) => {
                    let tried = std::mem::replace(&mut newest, self.refresh().await?);
                    if newest.number == tried.number {
                        return Err(Error::Gone(cause));
                    }
                }
                done => return done,
            }
        }
    }

    /// Reads a snapshot that has the receipts of a step to the version `through`.
    pub(super) async fn reading_receipts<T, F: Future<Output = Result<T>>>(
        &self,
        through: u64,
        read: impl Fn(Latest) -> F,
    ) -> Result<T> {
        let read = &read;
        let if_kept = |snapshot: Latest| async move {
            // Below the links' floor, the receipts may have been condensed.
            match (snapshot.versions_from..=snapshot.manifest.version).contains(&through) {
                true => read(snapshot).await.map(Some),
                false => Ok(None),
            }
        };
        self.reading(through, if_kept).await?.ok_or_else(|| not_kept(through))
    }

    /// The last snapshot that had `version`.
    pub(super) async fn snapshot_at(&self, newest: &Snapshot, version: u64) -> Result<Snapshot> {
        if version == newest.manifest.version {
            return Ok(newest.clone());
        }
        let link = newest.trees.links.get(&self.blobs, version.into()).await?;
        let link: Link = decode(&link.ok_or_else(|| not_kept(version))?)?;
        let (cache, name) = (&self.blobs.cache, (&self.name, link.target.digest()));
        if link.snapshot == 0 {
            return Ok(Snapshot::default());
        } else if let Some(snapshot) = cache.get::<Arc<Snapshot>>(&name) {
            return Ok(Snapshot::clone(&snapshot));
        }
        let snapshot = self.stored_snapshot(version, link.snapshot).await?;
        let bytes = snapshot.trees.each().iter().map(|tree| size_of_val(tree.runs())).sum();
        cache.insert(&name, Arc::new(snapshot.clone()), bytes);
        Ok(snapshot)
    }

    /// The snapshot with the `number` that the link from `version` names, or the earlier one that
    /// stood in for it while it was damaged. It may have been put back since.
    async fn stored_snapshot(&self, version: u64, number: u64) -> Result<Snapshot> {
        let mut fault = None;
        for tried in (1..=number).rev() {
            match self.chain.read(tried, tried).await {
                Ok(slots) if slots[0].entry.manifest.version == version => {
                    return Ok(slots[0].entry.clone());
                }
                Ok(slots) if slots[0].entry.manifest.version < version => break,
                Ok(_) => {}
                Err(error @ Error::Damaged(_)) => _ = fault.get_or_insert(error),
                Err(Error::Gone(_)) if fault.is_some() => break,
                Err(error) => return Err(error),
            }
        }
        Err(fault.unwrap_or_else(|| not_kept(version)))
    }

    async fn part_of(
        &self,
        snapshot: Snapshot,
        metadata: RegionMetadata,
        resource: &Resource,
    ) -> Result<Bytes> {
        let envelope = match resource {
            Resource::Anchors { ids, .. } => anchors(&metadata, ids)?,
            Resource::Members { cells, .. } => self.members(&snapshot, &metadata, cells).await?,
            Resource::Records { picks, .. } => self.records(&snapshot, &metadata, picks).await?,
            Resource::Proof { picks, .. } => self.proof(&snapshot, &metadata, picks).await?,
            Resource::Sketch { set, symbols, .. } => {
                self.sketch(&snapshot, &metadata, set, symbols.clone()).boxed().await?
            }
            Resource::Cells { cells, .. } => self.cell_list(&snapshot, &metadata, cells).await?,
            Resource::Keyed { target, keys } => {
                self.keyed_records(&snapshot, &metadata, *target, keys).await?
            }
            _ => seal(&Table {
                cells: metadata.table.to_vec(),
                anchors: metadata
                    .anchors
                    .iter()
                    .map(|(id, bytes)| (id, Table::anchor_hash(bytes)))
                    .collect(),
                mean_record_bytes: (snapshot.record_bytes / snapshot.manifest.count.max(1)) as u32,
            }),
        };
        Ok(envelope.into())
    }

    async fn members(
        &self,
        snapshot: &Snapshot,
        metadata: &RegionMetadata,
        cells: &[Cell],
    ) -> Result<Vec<u8>> {
        check_few_members(metadata, cells)?;
        let list = |cell, members: Vec<(Member, Record)>| {
            Ok(CellMembers {
                cell,
                digests: members.iter().map(|one| one.0.digest.to_le_bytes()).collect(),
            })
        };
        Ok(seal(&MemberLists(self.each_cell(snapshot, metadata, cells, list).await?)))
    }

    async fn records(
        &self,
        snapshot: &Snapshot,
        metadata: &RegionMetadata,
        picks: &[Pick],
    ) -> Result<Vec<u8>> {
        let cells: Vec<Cell> = picks.iter().map(|pick| pick.cell).collect();
        count_members(metadata, &cells)?;
        let spans = picks.iter().flat_map(|pick| &pick.positions);
        if spans.map(|span| span.len().max(1)).sum::<usize>() > MAX_FETCH_RECORDS {
            return Err(Error::Invalid(format!(
                "a download may have {MAX_FETCH_RECORDS} records at most"
            )));
        }
        let all: Arc<[Pick]> = picks.into();
        let choose = move |cell, members: Vec<(Member, Record)>| {
            let mut chosen = Vec::new();
            picked(&all, cell, &members)?
                .iter()
                .for_each(|record| encode_onto(&mut chosen, record));
            Ok(chosen)
        };
        let chosen = self.each_cell(snapshot, metadata, &cells, choose).await?;
        let seal = move || {
            let lists = cells.iter().zip(&chosen).map(|(&cell, records)| {
                Ok(CellRecords { cell, records: decode_each(records).collect::<Result<_>>()? })
            });
            Ok(seal(&RecordLists(lists.collect::<Result<_>>()?)))
        };
        self.shared.offload(seal).await
    }

    async fn proof(
        &self,
        snapshot: &Snapshot,
        metadata: &RegionMetadata,
        picks: &[Pick],
    ) -> Result<Vec<u8>> {
        let cells: Vec<Cell> = picks.iter().map(|pick| pick.cell).collect();
        check_few_members(metadata, &cells)?;
        if !picks.iter().all(|pick| pick.positions.is_sorted_by(|a, b| a.end <= b.start)) {
            return Err(Error::invalid("the positions in a cell must rise"));
        }
        let all: Arc<[Pick]> = picks.into();
        let hash = move |cell, members: Vec<(Member, Record)>| {
            Ok(Vec::from_iter(picked(&all, cell, &members)?.iter().map(Proof::hash)))
        };
        let hashes = self.each_cell(snapshot, metadata, &cells, hash).await?;
        Ok(self.shared.offload(move || seal(&Proof::of(hashes.into_iter().flatten()))).await)
    }

    /// What `take` makes of each cell's members and records, in `Member` order. It reads a few
    /// cells at a time.
    async fn each_cell<T: Send + 'static>(
        &self,
        snapshot: &Snapshot,
        metadata: &RegionMetadata,
        cells: &[Cell],
        take: impl Fn(Cell, Vec<(Member, Record)>) -> Result<T> + Clone + Send + 'static,
    ) -> Result<Vec<T>> {
        let shared = &self.shared;
        let mut taken = Vec::with_capacity(cells.len());
        for some in self.stretches(snapshot, metadata, cells) {
            let ranges = some.iter().map(|&cell| IdHash::range(cell)).collect();
            let (entries, take) =
                (snapshot.trees.cells.read(&self.blobs, ranges).await?, take.clone());
            let work =
                move || some.iter().map(|&cell| take(cell, members_of(cell, &entries)?)).collect();
            taken.extend(shared.offload::<Result<Vec<T>>>(work).await?);
        }
        Ok(taken)
    }

    /// Cuts `cells` into stretches that are small enough to be read at once.
    fn stretches(
        &self,
        snapshot: &Snapshot,
        metadata: &RegionMetadata,
        mut cells: &[Cell],
    ) -> Vec<Vec<Cell>> {
        let mean_bytes = snapshot.record_bytes / snapshot.manifest.count.max(1);
        let mut stretches = Vec::new();
        while !cells.is_empty() {
            let mut bytes = 0;
            let fits = |&&cell: &&Cell| {
                bytes += u64::from(metadata.table[usize::from(cell)].sum.count) * mean_bytes;
                bytes <= self.shared.tuning.blob_bytes as u64
            };
            let count = cells.iter().take_while(fits).count().max(1);
            stretches.push(cells.split_off(..count).expect("it is within").to_vec());
        }
        stretches
    }

    /// The place among `ids` of the first that the snapshot in memory lacks. It reads their originals,
    /// so that a patch of a lost original is refused.
    pub async fn first_absent(&self, ids: &[String]) -> Result<Option<usize>> {
        let hashes = &Vec::from_iter(ids.iter().map(|id| IdHash::of(id).0));
        let keys = &Vec::from_iter(BTreeSet::from_iter(hashes.iter().copied()));
        self.reading(0, |snapshot| async move {
            let found = snapshot.originals_of(&self.blobs, keys).await?;
            Ok(hashes.iter().position(|&id| !found.contains_key(&IdHash(id))))
        })
        .await
    }

    /// A record as it was given, if the snapshot in memory has it.
    pub async fn record(&self, id: &str) -> Result<Option<RawRecord>> {
        self.reading(0, |snapshot| async move { self.record_in(&snapshot, id).await }).await
    }

    /// The records that have these `ids`, as they were given, at `version` or later.
    pub async fn records_among(&self, version: u64, ids: &[String]) -> Result<Vec<RawRecord>> {
        let hashes = &Vec::from_iter(BTreeSet::from_iter(ids.iter().map(|id| IdHash::of(id).0)));
        let read =
            |snapshot: Latest| async move { snapshot.originals_of(&self.blobs, hashes).await };
        let originals = self.reading(version, read).await?;
        originals.values().map(|original| Ok(decode::<Original>(original)?.into())).collect()
    }

    pub(super) async fn record_in(&self, snapshot: &Latest, id: &str) -> Result<Option<RawRecord>> {
        let found = snapshot.originals_of(&self.blobs, &[IdHash::of(id).0]).await?;
        let original = found.into_values().next();
        original.map(|original| Ok(decode::<Original>(&original)?.into())).transpose()
    }

    /// Every record of the newest version as it was given, oldest first, a few megabytes at a time.
    pub fn export(self: Arc<Self>) -> BoxStream<'static, Result<Vec<RawRecord>>> {
        self.export_covering(0)
    }

    /// The same, but it fails if the store has lost the edition of a `version` that was published.
    pub fn export_covering(
        self: Arc<Self>,
        version: u64,
    ) -> BoxStream<'static, Result<Vec<RawRecord>>> {
        let next = move |(this, begun): (Arc<Self>, Option<(Latest, Scan)>)| async move {
            let (snapshot, scan) = match begun {
                Some(begun) => begun,
                None => {
                    // As text they take three times as much.
                    let bytes = this.shared.tuning.blob_bytes / 4;
                    let snapshot = this.refresh().await?;
                    if snapshot.manifest.version < version {
                        let cause = format!("version {version} has to be published again");
                        return Err(Error::Unavailable(cause));
                    }
                    (snapshot.clone(), snapshot.trees.originals.scan(0, bytes))
                }
            };
            let read = || async {
                let mut scan = scan.clone();
                let Some(originals) = scan.next(&this.blobs).await? else { return Ok(None) };
                Ok(Some((snapshot.with_pending_payloads(&this.blobs, originals).await?, scan)))
            };
            let Some((originals, scan)) = this.outlasting_repairs(read).await? else {
                return Ok(None);
            };
            let given =
                originals.iter().map(|(_, original)| Ok(decode::<Original>(original)?.into()));
            Ok(Some((given.collect::<Result<_>>()?, (this, Some((snapshot, scan))))))
        };
        stream::try_unfold((self, None), next).boxed()
    }
}

fn anchors(metadata: &RegionMetadata, ids: &[AnchorId]) -> Result<Vec<u8>> {
    if ids.len() > MAX_FETCH_RECORDS {
        return Err(Error::Invalid(format!(
            "a download may have {MAX_FETCH_RECORDS} anchors at most"
        )));
    }
    let anchor = |&id: &AnchorId| match metadata.anchors.get(id) {
        Some(bytes) => Ok(Anchor { id, bytes }),
        None => Err(Error::Invalid(format!("the version has no anchor {id}"))),
    };
    Ok(seal(&AnchorList(ids.iter().map(anchor).collect::<Result<_>>()?)))
}

/// Those of a cell's `members` that its pick names.
fn picked<'a>(
    picks: &[Pick],
    cell: Cell,
    members: &[(Member, Record<'a>)],
) -> Result<Vec<Record<'a>>> {
    let mut records = Vec::new();
    for span in &picks[picks.partition_point(|pick| pick.cell < cell)].positions {
        let outside = || Error::Invalid(format!("cell {cell} has no records {span:?}"));
        let members = members.get(span.start as usize..span.end as usize).ok_or_else(outside)?;
        records.extend(members.iter().map(|&(_, record)| record));
    }
    Ok(records)
}

fn check_few_members(metadata: &RegionMetadata, cells: &[Cell]) -> Result<()> {
    if count_members(metadata, cells)? > MAX_MEMBERS && cells.len() > 1 {
        return Err(Error::Invalid(format!("the cells have more than {MAX_MEMBERS} members")));
    }
    Ok(())
}

/// Checks that `cells` exist and rise.
fn count_members(metadata: &RegionMetadata, cells: &[Cell]) -> Result<u64> {
    let counts =
        cells.iter().map(|&cell| Some(u64::from(metadata.table.get(usize::from(cell))?.sum.count)));
    let count = counts.sum::<Option<u64>>().filter(|_| cells.is_sorted_by(|a, b| a < b));
    count.ok_or_else(|| Error::invalid("the cells must be the version's, in rising order"))
}

/// The members and records that `entries` of the tree of cells have in `cell`, in `Member` order.
fn members_of(cell: Cell, entries: &[Entry]) -> Result<Vec<(Member, Record<'_>)>> {
    let range = IdHash::range(cell);
    let entries = &entries[entries.partition_point(|entry| entry.0 < *range.start())..];
    let mut members = Vec::new();
    for (key, coded) in entries.iter().take_while(|entry| range.contains(&entry.0)) {
        let Coded { record, .. } = decode(coded)?;
        let key = IdHash::split(*key).1.key();
        members.push((Member { key, digest: record.digest(), cell }, record));
    }
    members.sort_by_key(|&(member, _)| member);
    Ok(members)
}

fn not_kept(version: u64) -> Error {
    Error::gone(format!("version {version} is not kept"))
}
