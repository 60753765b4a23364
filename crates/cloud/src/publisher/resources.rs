//! Serving what is published: downloads to devices, and records as given to the back office.

use std::sync::Arc;

use bytes::Bytes;
use cellsync_codec::{AnchorId, Cell, Record};
use cellsync_protocol::{
    Anchor, AnchorList, CellMembers, CellRecords, MAX_FETCH_RECORDS, MemberLists, Pick, Receipts,
    RecordLists, Resource, Table, seal,
};
use futures::stream::{self, BoxStream, StreamExt};

use super::edition::{Coded, Edition, IdHash, Link, Original, Place};
use super::outline::Outline;
use super::storage::{Entry, Scan, decode, decode_each, encode_onto};
use super::{Publication, ledger};
use crate::region::history::Given;
use crate::{Error, Result};

/// The most members that a request for several cells may list.
const MAX_MEMBERS: u64 = 1 << 19;

impl Publication {
    /// A resource's envelope. It is [`Error::Gone`] if it isn't kept, or was never published.
    pub async fn resource(&self, device: &str, resource: &Resource) -> Result<Bytes> {
        let version = match *resource {
            Resource::Pack(digest) => return self.pack(digest).await,
            Resource::Receipts { after, through } => {
                return self.receipts(device, after, through).await;
            }
            Resource::Table { version }
            | Resource::Anchors { version, .. }
            | Resource::Members { version, .. }
            | Resource::Records { version, .. } => version,
        };
        let _turn = self.blobs.shared.downloads.acquire().await;
        let mut newest = self.covering(version).await?;
        loop {
            match self.part_of_version(&newest, version, resource).await {
                Err(gone @ Error::Gone(_)) => {
                    let tried = std::mem::replace(&mut newest, self.refresh().await?);
                    if newest.number == tried.number {
                        return Err(gone);
                    }
                }
                done => return done,
            }
        }
    }

    async fn receipts(&self, device: &str, after: u64, through: u64) -> Result<Bytes> {
        let read = |edition: super::publish::Newest| async move {
            // Below the links' floor, the ledger may have been condensed.
            let is_kept = (edition.versions_from..=edition.manifest.version).contains(&through);
            if !is_kept {
                return Ok(None);
            }
            ledger::read(&self.blobs, &edition.trees.ledger, device, after, through).await.map(Some)
        };
        let receipts = self.reading(through, read).await?.ok_or_else(|| not_kept(through))?;
        Ok(seal(&Receipts(receipts)).into())
    }

    /// The last edition that had `version`.
    pub(super) async fn edition_at(&self, newest: &Edition, version: u64) -> Result<Edition> {
        if version == newest.manifest.version {
            return Ok(newest.clone());
        }
        let link = newest.trees.links.get(&self.blobs, version.into()).await?;
        let link: Link = decode(&link.ok_or_else(|| not_kept(version))?)?;
        let (cache, name) = (&self.blobs.cache, (&self.name, link.target.digest()));
        if link.edition == 0 {
            return Ok(Edition::default());
        } else if let Some(edition) = cache.get::<Arc<Edition>>(&name) {
            return Ok(Edition::clone(&edition));
        }
        let edition = self.chain.read(link.edition, link.edition).await?[0].entry.clone();
        let bytes = edition.trees.each().iter().map(|tree| size_of_val(tree.runs())).sum();
        cache.insert(&name, Arc::new(edition.clone()), bytes);
        Ok(edition)
    }

    async fn part_of_version(
        &self,
        newest: &Edition,
        version: u64,
        resource: &Resource,
    ) -> Result<Bytes> {
        let edition = self.edition_at(newest, version).await?;
        let outline = Outline::load(&self.blobs, &edition).await?;
        let envelope = match resource {
            Resource::Anchors { ids, .. } => anchors(&outline, ids)?,
            Resource::Members { cells, .. } => self.members(&edition, &outline, cells).await?,
            Resource::Records { picks, .. } => self.records(&edition, &outline, picks).await?,
            _ => seal(&Table {
                cells: outline.table.to_vec(),
                anchors: outline
                    .anchors
                    .iter()
                    .map(|(id, bytes)| (id, Table::anchor_hash(bytes)))
                    .collect(),
                mean_record_bytes: (edition.record_bytes / edition.manifest.count.max(1)) as u32,
            }),
        };
        Ok(envelope.into())
    }

    async fn members(
        &self,
        edition: &Edition,
        outline: &Outline,
        cells: &[Cell],
    ) -> Result<Vec<u8>> {
        if count_members(outline, cells)? > MAX_MEMBERS && cells.len() > 1 {
            return Err(Error::Invalid(format!("the cells have more than {MAX_MEMBERS} members")));
        }
        let list = |cell, members: Vec<(u64, Record)>| {
            Ok(CellMembers {
                cell,
                digests: members.iter().map(|one| one.0.to_le_bytes()).collect(),
            })
        };
        Ok(seal(&MemberLists(self.each_cell(edition, outline, cells, list).await?)))
    }

    async fn records(
        &self,
        edition: &Edition,
        outline: &Outline,
        picks: &[Pick],
    ) -> Result<Vec<u8>> {
        let cells: Vec<Cell> = picks.iter().map(|pick| pick.cell).collect();
        count_members(outline, &cells)?;
        let spans = picks.iter().flat_map(|pick| &pick.positions);
        if spans.map(|span| span.len().max(1)).sum::<usize>() > MAX_FETCH_RECORDS {
            return Err(Error::Invalid(format!(
                "a download may have {MAX_FETCH_RECORDS} records at most"
            )));
        }
        let all: Arc<[Pick]> = picks.into();
        let choose = move |cell, members: Vec<(u64, Record)>| {
            let mut chosen = Vec::new();
            for span in &all[all.partition_point(|pick| pick.cell < cell)].positions {
                let outside = || Error::Invalid(format!("cell {cell} has no records {span:?}"));
                let members =
                    members.get(span.start as usize..span.end as usize).ok_or_else(outside)?;
                members.iter().for_each(|(_, record)| encode_onto(&mut chosen, record));
            }
            Ok(chosen)
        };
        let chosen = self.each_cell(edition, outline, &cells, choose).await?;
        let seal = move || {
            let lists = cells.iter().zip(&chosen).map(|(&cell, records)| {
                Ok(CellRecords { cell, records: decode_each(records).collect::<Result<_>>()? })
            });
            Ok(seal(&RecordLists(lists.collect::<Result<_>>()?)))
        };
        self.blobs.shared.offload(seal).await
    }

    /// What `take` makes of each cell's digests and records, in `Member` order. It reads a few
    /// cells at a time.
    async fn each_cell<T: Send + 'static>(
        &self,
        edition: &Edition,
        outline: &Outline,
        mut cells: &[Cell],
        take: impl Fn(Cell, Vec<(u64, Record)>) -> Result<T> + Clone + Send + 'static,
    ) -> Result<Vec<T>> {
        let shared = &self.blobs.shared;
        let mean_bytes = edition.record_bytes / edition.manifest.count.max(1);
        let mut taken = Vec::with_capacity(cells.len());
        while !cells.is_empty() {
            let mut bytes = 0;
            let fits = |&&cell: &&Cell| {
                bytes += u64::from(outline.table[usize::from(cell)].sum.count) * mean_bytes;
                bytes <= shared.tuning.blob_bytes as u64
            };
            let count = cells.iter().take_while(fits).count().max(1);
            let some = cells.split_off(..count).expect("it is within").to_vec();
            let ranges = some.iter().map(|&cell| IdHash::range(cell)).collect();
            let (entries, take) =
                (edition.trees.cells.read(&self.blobs, ranges).await?, take.clone());
            let work =
                move || some.iter().map(|&cell| take(cell, members_of(cell, &entries)?)).collect();
            taken.extend(shared.offload::<Result<Vec<T>>>(work).await?);
        }
        Ok(taken)
    }

    /// A record as it was given, if the edition in memory has it.
    pub async fn record(&self, id: &str) -> Result<Option<Given>> {
        self.reading(0, |edition| async move {
            let Some(place) = edition.trees.catalog.get(&self.blobs, IdHash::of(id).0).await?
            else {
                return Ok(None);
            };
            let serial = decode::<Place>(&place)?.serial;
            let original = edition.trees.originals.get(&self.blobs, serial.into()).await?;
            original.map(|original| Ok(decode::<Original>(&original)?.into())).transpose()
        })
        .await
    }

    /// Every record of the newest version as it was given, oldest first, a few megabytes at a time.
    pub fn export(self: Arc<Self>) -> BoxStream<'static, Result<Vec<Given>>> {
        let next = |(this, scan): (Arc<Self>, Option<Scan>)| async move {
            let mut scan = match scan {
                Some(scan) => scan,
                None => this
                    .refresh()
                    .await?
                    .trees
                    .originals
                    .scan(0, this.blobs.shared.tuning.blob_bytes),
            };
            let Some(originals) = scan.next(&this.blobs).await? else { return Ok(None) };
            let given =
                originals.iter().map(|(_, original)| Ok(decode::<Original>(original)?.into()));
            Ok(Some((given.collect::<Result<_>>()?, (this, Some(scan)))))
        };
        stream::try_unfold((self, None), next).boxed()
    }
}

fn anchors(outline: &Outline, ids: &[AnchorId]) -> Result<Vec<u8>> {
    if ids.len() > MAX_FETCH_RECORDS {
        return Err(Error::Invalid(format!(
            "a download may have {MAX_FETCH_RECORDS} anchors at most"
        )));
    }
    let anchor = |&id: &AnchorId| match outline.anchors.get(id) {
        Some(bytes) => Ok(Anchor { id, bytes }),
        None => Err(Error::Invalid(format!("the version has no anchor {id}"))),
    };
    Ok(seal(&AnchorList(ids.iter().map(anchor).collect::<Result<_>>()?)))
}

/// Checks that `cells` exist and rise.
fn count_members(outline: &Outline, cells: &[Cell]) -> Result<u64> {
    let counts =
        cells.iter().map(|&cell| Some(u64::from(outline.table.get(usize::from(cell))?.sum.count)));
    let count = counts.sum::<Option<u64>>().filter(|_| cells.is_sorted_by(|a, b| a < b));
    count.ok_or_else(|| Error::invalid("the cells must be the version's, in rising order"))
}

/// The digests and records that `entries` of the tree of cells have in `cell`, in `Member` order.
fn members_of(cell: Cell, entries: &[Entry]) -> Result<Vec<(u64, Record<'_>)>> {
    let range = IdHash::range(cell);
    let entries = &entries[entries.partition_point(|entry| entry.0 < *range.start())..];
    let mut members = Vec::new();
    for (key, coded) in entries.iter().take_while(|entry| range.contains(&entry.0)) {
        let Coded { record, .. } = decode(coded)?;
        members.push((IdHash::split(*key).1.key(), record.digest(), record));
    }
    members.sort_by_key(|&(key, digest, _)| (key, digest));
    Ok(members.into_iter().map(|(_, digest, record)| (digest, record)).collect())
}

fn not_kept(version: u64) -> Error {
    Error::Gone(format!("version {version} is not kept"))
}
