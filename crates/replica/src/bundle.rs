//! A region at one version in one file, to seed a tablet with no network.
//!
//! The file is a run of envelopes: a head, the table, the anchors, and each cell's records. Releases up to
//! 0.4.0 appended a hint for their leaves, which is passed over.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_codec::{Cell, Key, Record};
use cellsync_host::{fetch, release};
use cellsync_protocol::v2::LogPosition;
use cellsync_protocol::{
    AnchorList, CellMembers, CellRecords, Collection, Kind, Manifest, MemberLists, Message, Pick,
    Proof, RecordLists, Resource, Route, Step, Table, WireError, open, seal, sealed_len, unseal,
};
use futures::{Stream, StreamExt, TryFutureExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::batches::{self, whole_cells};
use crate::read_ahead::ReadAhead;
use crate::{Error, Provenance, Result, Sink, Source};

/// What a bundle says that it holds.
#[derive(Debug, Serialize, Deserialize)]
pub struct BundleHead {
    /// The collection that it was made from.
    pub collection: Collection,
    /// The region.
    pub region: String,
    /// The version of that region.
    pub manifest: Manifest,
}

impl BundleHead {
    /// Reads only the start of a bundle's file.
    pub fn of(bytes: &Bytes) -> Result<BundleHead> {
        Ok(open(&next_envelope(&mut bytes.clone())?)?)
    }
}

impl Message for BundleHead {
    const KIND: Kind = Kind::BundleHead;
}

/// The head as it is written. Earlier releases ignore its last bytes, and wrote none.
#[derive(Serialize, Deserialize)]
struct HeadSection<T> {
    head: BundleHead,
    provenance: Option<Provenance>,
    /// [`Times`] and then the [`Bundle::origin`]. Release 0.4.0 wrote only the first, and 0.3.0 neither.
    rest: T,
}

type Times = Option<BTreeMap<Key, u64>>;

impl<T: Serialize> Message for HeadSection<T> {
    const KIND: Kind = Kind::BundleHead;
}

/// A checked bundle, which serves as the [`Source`] of its own [`Bundle::step`]. It holds no secret.
#[derive(Debug)]
pub struct Bundle {
    head: BundleHead,
    provenance: Option<Provenance>,
    origin: Option<LogPosition>,
    table: Bytes,
    anchors: Vec<Bytes>,
    /// Each cell's envelopes, with the positions of their records.
    cells: BTreeMap<Cell, Vec<(Range<u32>, Bytes)>>,
    /// Whether each cell leaves the memory once it has been read.
    is_streamed: bool,
}

impl Bundle {
    /// The bundle of `manifest`, made from `source` piece by piece. It is always the same bytes.
    pub fn sections(
        collection: Collection,
        region: String,
        manifest: Manifest,
        origin: Option<LogPosition>,
        source: Arc<dyn Source>,
    ) -> impl Stream<Item = Result<Bytes>> + Send {
        let (version, head) = (manifest.version, BundleHead { collection, region, manifest });
        let sections = async move {
            let mut provenance = source.provenance(version).await?;
            let times: Times = provenance.as_mut().and_then(|past| past.times.take());
            let head = seal(&HeadSection { head, provenance, rest: (times, origin) });
            let table: Table = open(&read_whole(&*source, &Resource::Table { version }).await?)?;
            let mut resources =
                batches::of_anchors(version, &table, table.anchors.iter().map(|a| a.0).collect());
            let everything = Vec::from_iter(whole_cells(&table));
            resources.extend(
                batches::of_records(version, &table, &everything).map(|batch| batch.resource),
            );
            let rest =
                stream::iter(resources).then(move |resource| section(source.clone(), resource));
            let start = Bytes::from([head, seal(&table)].concat());
            Ok::<_, Error>(stream::iter([Ok(start)]).chain(rest))
        };
        sections.try_flatten_stream()
    }

    /// Checks a whole file, which is best mapped.
    pub fn open(bytes: Bytes) -> Result<Bundle> {
        Bundle::open_with(bytes, false)
    }

    /// The same. If it `is_streamed`, it pushes nothing out of memory, but is read from the disk each time.
    pub fn open_with(mut bytes: Bytes, is_streamed: bool) -> Result<Bundle> {
        let head = next_envelope(&mut bytes)?;
        let times = open::<HeadSection<Times>>(&head).ok().and_then(|section| section.rest);
        let origin = open::<HeadSection<(Times, _)>>(&head).ok().and_then(|section| section.rest.1);
        let provenance = open::<HeadSection<()>>(&head).ok().and_then(|section| section.provenance);
        let provenance = provenance.map(|past| Provenance { times, ..past });
        let head: BundleHead = open(&head)?;
        let table = next_envelope(&mut bytes)?;
        open::<Table>(&table)?;
        let (anchors, cells) = Default::default();
        let mut bundle = Bundle { head, provenance, origin, table, anchors, cells, is_streamed };
        let (mut count, mut read_ahead) = (0, ReadAhead::new([bytes.clone()]));
        while !bytes.is_empty() {
            if count > 0 && count == bundle.head.manifest.count {
                break;
            }
            let envelope = next_envelope(&mut bytes)?;
            read_ahead.advance(envelope.len());
            if unseal(&envelope)?.0 == Kind::AnchorList as u8 {
                bundle.anchors.push(envelope);
                continue;
            }
            let [list] = &open::<RecordLists>(&envelope)?.0[..] else {
                return Err(WireError::Malformed("its cells are run together").into());
            };
            count += list.records.len() as u64;
            let earlier = bundle.cells.entry(list.cell).or_default();
            let start = earlier.last().map_or(0, |(positions, _)| positions.end);
            earlier
                .push((start..start.saturating_add(list.records.len() as u32), envelope.clone()));
            if is_streamed {
                release(&envelope);
            }
        }
        if count == bundle.head.manifest.count { Ok(bundle) } else { Err(WireError::Cut.into()) }
    }

    /// The collection that it was made from.
    pub fn collection(&self) -> &Collection {
        &self.head.collection
    }

    /// The region that it holds.
    pub fn region(&self) -> &str {
        &self.head.region
    }

    /// The step that brings a replica to the bundle's version.
    pub fn step(&self) -> Step {
        let target = self.head.manifest.clone();
        Step { target, route: Route::Compare, receipts_after: None, restored: false, first: None }
    }

    /// The past of its version, unless an earlier release made it.
    pub fn provenance(&self) -> Option<&Provenance> {
        self.provenance.as_ref()
    }

    /// A slot by which the region's log had reached its version, unless an earlier release made it.
    pub fn origin(&self) -> Option<LogPosition> {
        self.origin
    }

    fn records(&self, cell: Cell) -> Result<Vec<Record<'_>>> {
        let mut records = Vec::new();
        for (_, envelope) in self.cells.get(&cell).ok_or(Error::Gone)? {
            fetch(envelope);
            records.extend(open::<RecordLists>(envelope)?.0.into_iter().flat_map(|l| l.records));
        }
        Ok(records)
    }

    /// Notes that a cell has been read.
    fn pass(&self, cell: Cell) {
        let envelopes = self.cells.get(&cell).filter(|_| self.is_streamed).into_iter().flatten();
        envelopes.for_each(|(_, envelope)| release(envelope));
    }

    fn members(&self, cell: Cell) -> Result<CellMembers> {
        let digests = self.records(cell)?.iter().map(|r| r.digest().to_le_bytes()).collect();
        self.pass(cell);
        Ok(CellMembers { cell, digests })
    }

    fn picked(&self, pick: &Pick) -> Result<CellRecords<'_>> {
        let all = self.records(pick.cell)?;
        let mut records = Vec::new();
        for run in &pick.positions {
            records.extend(all.get(run.start as usize..run.end as usize).ok_or(Error::Gone)?);
        }
        Ok(CellRecords { cell: pick.cell, records })
    }

    fn answer(&self, resource: &Resource) -> Result<Vec<u8>> {
        Ok(match resource {
            Resource::Table { .. } => self.table.to_vec(),
            Resource::Anchors { ids, .. } => {
                let mut anchors = Vec::new();
                for envelope in &self.anchors {
                    let list = open::<AnchorList>(envelope)?.0.into_iter();
                    anchors.extend(list.filter(|anchor| ids.binary_search(&anchor.id).is_ok()));
                }
                seal(&AnchorList(anchors))
            }
            Resource::Members { cells, .. } => {
                seal(&MemberLists(cells.iter().map(|&c| self.members(c)).collect::<Result<_>>()?))
            }
            Resource::Records { picks, .. } => {
                let mut lists = Vec::new();
                for pick in picks {
                    lists.push(seal(&RecordLists(vec![self.picked(pick)?])));
                    self.pass(pick.cell);
                }
                let lists = lists.iter().map(|one| Ok(open::<RecordLists>(one)?.0));
                seal(&RecordLists(lists.flatten_ok().collect::<Result<_>>()?))
            }
            Resource::Proof { picks, .. } => {
                let mut hashes = Vec::new();
                for pick in picks {
                    hashes.extend(self.picked(pick)?.records.iter().map(Proof::hash));
                    self.pass(pick.cell);
                }
                seal(&Proof::of(hashes))
            }
            _ => return Err(Error::Gone),
        })
    }
}

#[async_trait::async_trait]
impl Source for Bundle {
    async fn read(&self, resource: &Resource, offset: u64, sink: &mut Sink<'_>) -> Result<()> {
        sink(self.answer(resource)?.get(offset as usize..).unwrap_or_default())
    }

    fn envelopes(&self, resource: &Resource) -> Option<Vec<Bytes>> {
        let Resource::Records { picks, .. } = resource else { return None };
        let mut envelopes = Vec::new();
        for pick in picks {
            let ([span], cell) = (&pick.positions[..], self.cells.get(&pick.cell)?) else {
                return None;
            };
            let first = cell.iter().position(|(held, _)| held.start == span.start)?;
            let last = cell.iter().position(|(held, _)| held.end == span.end)?;
            envelopes.extend(cell.get(first..=last)?.iter().map(|(_, envelope)| envelope.clone()));
        }
        Some(envelopes)
    }
}

async fn section(source: Arc<dyn Source>, resource: Resource) -> Result<Bytes> {
    let envelope = read_whole(&*source, &resource).await?;
    if matches!(resource, Resource::Anchors { .. }) {
        return Ok(envelope.into());
    }
    // One cell to an envelope lets a reader go straight to the cells that it lacks.
    let cells = open::<RecordLists>(&envelope)?.0.into_iter();
    Ok(Vec::from_iter(cells.map(|cell| seal(&RecordLists(vec![cell])))).concat().into())
}

fn next_envelope(bytes: &mut Bytes) -> Result<Bytes> {
    let len = sealed_len(bytes)?;
    if len <= bytes.len() { Ok(bytes.split_to(len)) } else { Err(WireError::Cut.into()) }
}

async fn read_whole(source: &dyn Source, resource: &Resource) -> Result<Vec<u8>> {
    let mut whole = Vec::new();
    let mut sink = |bytes: &[u8]| {
        whole.extend_from_slice(bytes);
        Ok(())
    };
    source.read(resource, 0, &mut sink).await?;
    Ok(whole)
}
