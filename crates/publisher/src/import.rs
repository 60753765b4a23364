//! Staging the parts of an import in the store, each as a run of originals, which a snapshot can
//! adopt as it lies.

use std::collections::BTreeSet;

use bytes::Bytes;
use cellsync_admin::{ImportPart, ImportPreview};
use cellsync_codec::{MAX_ID_BYTES, Space};
use cellsync_protocol::{Digest, check_id, check_payload};
use cellsync_store::{Error, Fault, Result};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::Publication;
use super::diff::{Difference, differences};
use super::snapshot::{IdHash, Original, Snapshot, floats};
use super::storage::{
    BlobWriter, Blobs, Entry, RunWriter, SortedRun, Tree, decode, decode_each, encode,
    unless_damaged,
};

/// How many parts are read ahead, and how many of their indexes.
const PARALLEL_PARTS: usize = 6;
const PARALLEL_READS: usize = 16;

/// The length of the first vector in a part's body.
pub fn dim_of_part(body: &[u8]) -> Result<usize> {
    Ok(records(body)?.next().ok_or_else(no_records)??.vector.len() / size_of::<f32>())
}

/// Checks every record of a part's body, as staging it would.
pub fn check_part(body: &[u8], space: &Space) -> Result<()> {
    checked_records(body, space)?.try_for_each(|record| record.map(drop))
}

fn checked_records<'a>(
    body: &'a [u8],
    space: &Space,
) -> Result<impl Iterator<Item = Result<Original<'a>>>> {
    Ok(records(body)?.map(|original| {
        let original = original?;
        let checked = check_id(original.id)
            .and_then(|()| check_payload(original.payload))
            .and_then(|()| Ok(space.check(&floats(original.vector))?));
        let id = &original.id[..original.id.floor_char_boundary(MAX_ID_BYTES)];
        checked.map_err(|cause| Error::Invalid(format!("record {id:?}: {cause}")))?;
        Ok(original)
    }))
}

fn records(body: &[u8]) -> Result<impl Iterator<Item = Result<Original<'_>>>> {
    let malformed = || Error::invalid("the body is not a whole import part of a known format");
    let records = ImportPart::records_in(body).ok_or_else(malformed)?;
    let is_whole = |original: &Original| original.vector.len().is_multiple_of(size_of::<f32>());
    Ok(decode_each(records).map(move |record| record.ok().filter(is_whole).ok_or_else(malformed)))
}

fn no_records() -> Error {
    Error::invalid("the import part has no records")
}

/// What is stored beside a part's blob.
#[derive(Serialize, Deserialize)]
pub struct Staged {
    /// Its originals, by row from 0.
    pub run: SortedRun,
    /// By row.
    pub ids: Vec<IdHash>,
}

/// Each part's originals, in order.
pub fn read_staged<'a>(blobs: &'a Blobs, staged: &[Staged]) -> BoxStream<'a, Result<Vec<Entry>>> {
    let trees = Vec::from_iter(staged.iter().map(|part| Tree::from(Some(part.run))));
    let read = move |tree: Tree| async move { tree.read(blobs, vec![0..=u128::MAX]).await };
    stream::iter(trees).map(read).buffered(PARALLEL_PARTS).boxed()
}

/// A region's staged parts.
pub struct Parts {
    blobs: Blobs,
    /// Holds each part's [`Staged`].
    folder: Path,
}

impl Parts {
    pub fn new(blobs: Blobs, folder: Path) -> Parts {
        Parts { blobs, folder }
    }

    /// A name for a part that is staged while `newest` is.
    pub fn new_name(&self, newest: &Snapshot) -> Digest {
        let nonce = u64::from_le_bytes(self.blobs.context.host.random());
        Digest((u128::from(newest.number) << 64 | u128::from(nonce)).to_be_bytes())
    }

    /// The number of the snapshot that was newest when `part` was staged. Parts expire by that, and
    /// not by anyone's clock.
    pub fn staged_at(part: Digest) -> u64 {
        (u128::from_be_bytes(part.0) >> 64) as u64
    }

    pub fn path(&self, part: Digest) -> Path {
        self.folder.clone().join(part.to_string())
    }

    /// All of `parts`, unless one is unknown or has expired.
    pub async fn load(&self, snapshot: &Snapshot, parts: &[Digest]) -> Result<Option<Vec<Staged>>> {
        if !snapshot.accepts(parts) {
            return Ok(None);
        }
        let store = &self.blobs.context.store;
        let read = |&part| async move { store.get_value(&self.path(part)).await };
        let reads: Vec<_> = parts.iter().map(read).collect();
        let staged: Vec<_> = stream::iter(reads).buffered(PARALLEL_READS).try_collect().await?;
        Ok(staged.into_iter().collect())
    }

    /// The same for an import that is in the log. Its parts were stored, so only expiry excuses them.
    pub async fn load_logged(
        &self,
        snapshot: &Snapshot,
        parts: &[Digest],
    ) -> Result<Option<Vec<Staged>>> {
        match self.load(snapshot, parts).await? {
            None if snapshot.accepts(parts) => {
                let fault = Fault::from(format!("{} lacks a part of an import", self.folder));
                for path in parts.iter().map(|&part| self.path(part)) {
                    if self.blobs.context.store.size(&path).await?.is_none() {
                        return Err(Error::Gone(fault.blaming(path)));
                    }
                }
                Err(Error::Gone(fault))
            }
            staged => Ok(staged),
        }
    }

    /// Reads all of a logged import's `parts` from the store.
    pub async fn read_logged(&self, snapshot: &Snapshot, parts: &[Digest]) -> Result<()> {
        let staged = self.load_logged(snapshot, parts).await?.unwrap_or_default();
        read_staged(&self.blobs.uncached(), &staged).map_ok(drop).try_collect().await
    }

    pub async fn are_damaged(&self, snapshot: &Snapshot, parts: &[Digest]) -> Result<bool> {
        Ok(unless_damaged(self.read_logged(snapshot, parts).await)?.is_none())
    }
}

impl Snapshot {
    pub(super) fn accepts(&self, parts: &[Digest]) -> bool {
        parts.iter().all(|&part| Parts::staged_at(part) >= self.parts_from)
    }
}

/// The [`IdHash`]es of an import's records, rising.
#[derive(Debug)]
pub struct ImportIds(pub(super) Vec<u128>);

impl ImportIds {
    /// Refuses the import if it has the `taken` id.
    pub fn check_lacks(&self, taken: &str) -> Result<()> {
        self.0.binary_search(&IdHash::of(taken).0).map_or(Ok(()), |_| Err(would_overwrite(taken)))
    }
}

fn would_overwrite(id: &str) -> Error {
    Error::Conflict(format!(
        "the import would overwrite the record {id:?}: give other ids, or ask for that with --overwrite"
    ))
}

impl Publication {
    /// Checks and stores one [`ImportPart`].
    pub async fn stage(&self, body: Bytes) -> Result<Digest> {
        let (shared, snapshot) = (&self.shared, self.refresh().await?);
        let part = self.parts.new_name(&snapshot);
        let (space, mut writer) = (shared.space.clone(), BlobWriter::for_part(&self.blobs, part));
        let write = move || {
            let (mut run, mut ids) = (RunWriter::default(), Vec::new());
            for (row, original) in (0..).zip(checked_records(&body, &space)?) {
                let original = original?;
                ids.push(IdHash::of(original.id));
                run.push(&mut writer, row, Some(&encode(&original)));
            }
            Ok::<_, Error>((
                Staged { run: run.finish(&mut writer).ok_or_else(no_records)?, ids },
                writer,
            ))
        };
        let (staged, mut writer) = shared.offload(write).await?;
        writer.flush().await?;
        shared.context.store.put_value(&self.parts.path(part), &staged).await?;
        Ok(part)
    }

    /// Whether `part` is staged, and not about to expire.
    pub async fn is_staged(&self, part: Digest) -> Result<bool> {
        let is_young = Parts::staged_at(part).max(1) >= self.chain.floor().await?;
        if !is_young {
            return Ok(false);
        }
        match self.parts.load(&*self.refresh().await?, &[part]).await? {
            Some(staged) => self.are_stored(&staged).await,
            None => Ok(false),
        }
    }

    /// Whether none of `parts` has expired. Then no import of them so far can have been skipped.
    pub async fn accepts(&self, parts: &[Digest]) -> Result<bool> {
        Ok(self.refresh().await?.accepts(parts))
    }

    /// Checks that `parts` can be imported, and returns their ids. No id may occur twice, nor
    /// be published already unless `overwrite`.
    pub async fn check_import(&self, parts: &[Digest], overwrite: bool) -> Result<ImportIds> {
        let snapshot = self.refresh().await?;
        let staged = self.staged(&snapshot, parts).await?;
        if !self.are_stored(&staged).await? {
            return Err(Error::invalid("a part of the import is damaged: stage it again"));
        }
        let mut ids: Vec<u128> = staged.iter().flat_map(|part| &part.ids).map(|id| id.0).collect();
        let sort = move || {
            ids.par_sort_unstable();
            ids
        };
        let ids = self.shared.offload(sort).await;
        if let Some(pair) = ids.windows(2).find(|pair| pair[0] == pair[1]) {
            let id = self.staged_id(&staged, pair[0]).await?;
            return Err(Error::Invalid(format!("the import has the id {id:?} twice")));
        }
        let catalog = &snapshot.trees.catalog;
        for ids in if overwrite { Vec::new() } else { catalog.batches(&self.blobs, &ids).await? } {
            if let Some(&(taken, _)) = catalog.get_many(&self.blobs, ids).await?.first() {
                return Err(would_overwrite(&self.staged_id(&staged, taken).await?));
            }
        }
        Ok(ImportIds(ids))
    }

    /// Shows the id of each record of `parts` to `visit`. It reads them whole.
    pub async fn visit_staged_ids(
        &self,
        parts: &[Digest],
        mut visit: impl FnMut(&str),
    ) -> Result<()> {
        let _turn = self.shared.context.jobs.scans.acquire().await;
        let staged = self.staged(&*self.refresh().await?, parts).await?;
        let mut parts = read_staged(&self.blobs, &staged);
        while let Some(originals) = parts.try_next().await? {
            for (_, original) in originals {
                visit(decode::<Original>(&original)?.id);
            }
        }
        Ok(())
    }

    /// What importing `parts` would do to the newest version, and to the captures that are `held`.
    pub async fn preview_import(&self, parts: &[Digest], held: &[String]) -> Result<ImportPreview> {
        self.check_import(parts, true).await?;
        let (_turn, snapshot) =
            (self.shared.context.jobs.scans.acquire().await, self.refresh().await?);
        let (staged, mut preview) =
            (self.staged(&snapshot, parts).await?, ImportPreview::default());
        let held = BTreeSet::from_iter(held.iter().map(|id| IdHash::of(id)));
        let rows = differences(&self.blobs, &snapshot, &staged).await?;
        for (row, id) in rows.into_iter().zip(staged.iter().flat_map(|part| &part.ids)) {
            match row {
                _ if held.contains(id) => preview.changed += 1,
                Difference::Added => preview.added += 1,
                Difference::Vector | Difference::Payload => preview.changed += 1,
                Difference::Same => preview.unchanged += 1,
            }
        }
        Ok(preview)
    }

    /// Whether the store has each part's blob to its end. A logged import that lacked one would be skipped.
    async fn are_stored(&self, staged: &[Staged]) -> Result<bool> {
        let indexes = Vec::from_iter(staged.iter().map(|part| part.run.index));
        Ok(unless_damaged(self.blobs.uncached().read(&indexes, false).await)?.is_some())
    }

    /// The id that has this [`IdHash`].
    async fn staged_id(&self, staged: &[Staged], hash: u128) -> Result<String> {
        for Staged { run, ids } in staged {
            if let Some(row) = ids.iter().position(|id| id.0 == hash)
                && let Some(original) = Tree::from(Some(*run)).get(&self.blobs, row as u128).await?
            {
                return Ok(decode::<Original>(&original)?.id.into());
            }
        }
        Err(Error::Damaged("a staged part lacks one of its records".into()))
    }

    pub(super) async fn staged(
        &self,
        snapshot: &Snapshot,
        parts: &[Digest],
    ) -> Result<Vec<Staged>> {
        let unknown =
            || Error::invalid("a part of the import was never staged here, or has expired");
        let (mut staged, mut count, most) = (Vec::new(), 0, ImportPart::MAX_RECORDS);
        // A few at a time, as a request may name far more than memory holds.
        for parts in parts.chunks(PARALLEL_READS) {
            let more = self.parts.load(snapshot, parts).await?.ok_or_else(unknown)?;
            count += more.iter().map(|part| part.ids.len()).sum::<usize>();
            if count > most {
                return Err(Error::Invalid(format!("an import may have {most} records at most")));
            }
            staged.extend(more);
        }
        Ok(staged)
    }
}
