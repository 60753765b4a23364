//! An index, and the manifest that it holds.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use cellsync_codec::{Anchors, CellSum, Space};
use cellsync_host::{Disk, MemoryDisk};
use cellsync_index::{FewRecords, Index, LeanSnapshot, Size, Snapshot};
use cellsync_protocol::{CellState, Manifest, Route, Step, WireError, content_digest, open};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::bad_copy::BadCopy;
use crate::download::{Content, First, Progress};
use crate::first::{self, FirstPart};
use crate::forecast::{Claim, Lessons};
use crate::staging::{STAGING_DIR, Staging, give_up_staged};
use crate::{Download, Error, Part, Result, apply};

const INDEX_DIR: &str = "index";
/// The first byte of a note.
const NOTE_FORMAT: u8 = 1;
/// A smaller pack is cheaper to download again after a restart than to remember by a commit.
const REMEMBERED_PACK_BYTES: u64 = 16 << 10;
/// Stands for the epoch of records that have come from versions of several.
const MIXED_EPOCHS: u32 = u32::MAX;
/// How often first records may keep a download from claiming its version. They may never stop
/// changing, and each such download leaves a far shorter one.
const MAX_OVERTAKINGS: u8 = 2;
const CHECK_STEP_BYTES: u64 = 64 << 20;

/// What each commit of the index says about itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Note {
    manifest: Option<Manifest>,
    /// The epoch that the records are grouped by, known even during the first download.
    epoch: u32,
    cell_versions: Vec<u64>,
    /// Without it a restart would poll again, be given a newer step and waste what it had staged.
    /// Its filter comes last in the note, as earlier releases lack it.
    pending: Option<Step>,
    /// The version that the last part led to. It follows the rest, as earlier releases lack it.
    #[serde(skip)]
    records_version: u64,
    /// It comes last of all.
    #[serde(skip)]
    claim: Claim,
}

impl Note {
    fn decode(bytes: &[u8]) -> Result<Note> {
        match bytes.split_first() {
            None => Ok(Note::default()),
            // A note that claims nothing is always safe: the records are compared again.
            Some((&NOTE_FORMAT, body)) => Ok(Note::decode_body(body).unwrap_or_default()),
            Some((&format, _)) => Err(cellsync_index::Error::Format(format.into()).into()),
        }
    }

    fn decode_body(body: &[u8]) -> postcard::Result<Note> {
        let (mut note, rest) = postcard::take_from_bytes::<Note>(body)?;
        let manifest = note.manifest.as_ref().or(note.pending.as_ref().map(|step| &step.target));
        let assumed = manifest.map_or(0, |manifest| manifest.version);
        let (records_version, rest) = postcard::take_from_bytes(rest).unwrap_or((assumed, &[]));
        let (first, rest) =
            if rest.is_empty() { (None, rest) } else { postcard::take_from_bytes(rest)? };
        if let Some(step) = &mut note.pending {
            step.first = first;
        }
        Ok(Note { records_version, claim: postcard::from_bytes(rest).unwrap_or_default(), ..note })
    }

    fn encode(&self) -> Vec<u8> {
        let first = self.pending.as_ref().and_then(|step| step.first.as_ref());
        postcard::to_io(&(self, self.records_version, first, self.claim), vec![NOTE_FORMAT])
            .expect("writing to memory can't fail")
    }

    /// Whether these cells and anchors are exactly its manifest's.
    fn describes(&self, cells: &[CellSum], anchors: &Anchors) -> bool {
        let versions = self.cell_versions.iter().copied().chain(std::iter::repeat(0));
        let cells = cells.iter().zip(versions).map(|(&sum, version)| CellState { version, sum });
        let content = content_digest(cells, anchors.digest());
        self.manifest.as_ref().is_some_and(|manifest| manifest.content == content)
    }
}

/// What a search of the region sees.
#[derive(Clone, Debug)]
pub struct View {
    /// The records.
    pub snapshot: Snapshot,
    /// None until the first download is complete.
    pub manifest: Option<Manifest>,
    /// Whether the snapshot is exactly that manifest. With a manifest, false means damage.
    pub complete: bool,
    /// During a first download, those of the records that were wanted first, unless they are many.
    pub first_records: Option<FewRecords>,
}

/// One region's folder. The caller holds its lock.
#[derive(Debug)]
pub struct Replica {
    disk: Arc<dyn Disk>,
    dir: PathBuf,
    index: Index,
    note: Note,
    bad_copy: BadCopy,
    /// How many downloads have ended behind their first records.
    overtakings: u8,
    lessons: Arc<Mutex<Lessons>>,
    /// As in [`View`].
    first_records: Option<FewRecords>,
    /// See [`Replica::set_moving`].
    is_moving: bool,
}

impl Replica {
    /// Opens the folder, or creates it.
    pub fn open(disk: Arc<dyn Disk>, dir: &Path, space: Space) -> Result<Replica> {
        let index = Index::open(disk.clone(), &dir.join(INDEX_DIR), space)?;
        let note = Note::decode(index.snapshot().note())?;
        let mut replica = Replica {
            disk,
            dir: dir.to_owned(),
            index,
            note: Note::default(),
            bad_copy: BadCopy::default(),
            overtakings: 0,
            lessons: Arc::default(),
            first_records: Some(FewRecords::default()),
            is_moving: false,
        };
        replica.take_note(note);
        Ok(replica)
    }

    /// Takes the note of the last commit.
    fn take_note(&mut self, note: Note) {
        let is_loading = note.manifest.is_none();
        // They stay first when the filter changes, or a bundle's step has none.
        let earlier = self.first_records.take().or(self.version().map(|_| FewRecords::default()));
        self.first_records = earlier.filter(|_| is_loading).and_then(|earlier| {
            match note.pending.as_ref().and_then(first::filter_of) {
                Some(filter) => self.index.snapshot().few_passing(&filter, &earlier),
                None => Some(earlier),
            }
        });
        self.note = note;
        self.index.set_loading(is_loading);
        self.set_moving(self.is_moving);
    }

    /// Says whether searches still have a region that this one is to replace. While its view has
    /// [`View::first_records`], they then take only those, and it leaves the memory to the other.
    pub fn set_moving(&mut self, is_moving: bool) {
        self.is_moving = is_moving;
        self.index.set_withheld(is_moving && self.first_records.is_some());
    }

    /// Whether the open dropped records that the disk [may yet give](Index::is_provisional).
    pub fn is_provisional(&self) -> bool {
        self.index.is_provisional()
    }

    /// Opens the folder again if the disk now gives a file that it refused, and says whether it did.
    pub fn recover(&mut self, space: &Space) -> Result<bool> {
        let has_regained = self.index.is_worth_opening_again();
        if has_regained {
            *self = Replica::open(self.disk.clone(), &self.dir, space.clone())?;
        } else if self.note.manifest.is_some() && self.view().complete {
            // The refused files had no record. If the disk fails now, a later call gives them up.
            _ = self.accept_loss();
        }
        Ok(has_regained)
    }

    /// Takes the records that the open dropped for lost, so that they can be downloaded again. It
    /// fails while the disk refuses all reads, as that may pass.
    pub fn accept_loss(&mut self) -> Result<()> {
        if self.is_provisional() {
            self.index.check_disk()?;
            self.index.give_up_refused_files();
        }
        Ok(())
    }

    /// The last commit.
    pub fn view(&self) -> View {
        let snapshot = self.index.snapshot();
        let complete =
            !snapshot.is_damaged() && self.note.describes(snapshot.cells(), snapshot.anchors());
        let (manifest, first_records) = (self.note.manifest.clone(), self.first_records.clone());
        View { snapshot, manifest, complete, first_records }
    }

    /// The version that its records are of, also during a first download.
    pub fn records_version(&self) -> u64 {
        self.note.records_version
    }

    /// A step that was begun and not finished, even before a restart. Finish it before polling.
    pub fn pending(&self) -> Option<&Step> {
        self.note.pending.as_ref()
    }

    /// Gives up its version, so that the next step is a first download.
    pub fn forget_version(&mut self) -> Result<()> {
        let note = Note { manifest: None, pending: None, ..self.note.clone() };
        self.index.begin().commit(&note.encode())?;
        self.take_note(note);
        Ok(())
    }

    /// Starts a step, or takes it up again. One that leads backwards is refused.
    pub fn begin(&mut self, step: Step) -> Result<Download> {
        self.check_direction(&step)?;
        let is_long = match step.route {
            Route::Stay => false,
            Route::Pack { bytes, .. } => bytes > REMEMBERED_PACK_BYTES,
            Route::Compare => step.target.count > 0,
        };
        if is_long && self.pending() != Some(&step) {
            let note = Note { pending: Some(step.clone()), ..self.note.clone() };
            self.index.begin().commit(&note.encode())?;
        }
        self.stage_on(self.disk.clone(), step)
    }

    /// Starts a short step that takes no room on the disk until it is installed. A restart begins it anew.
    /// A comparison fails as on a full disk if the records that it lacks take over `most_bytes`.
    pub fn begin_in_memory(&mut self, step: Step, most_bytes: u64) -> Result<Download> {
        self.check_direction(&step)?;
        give_up_staged(&*self.disk, &self.dir);
        Ok(Download { most_bytes, ..self.stage_on(MemoryDisk::new(0), step)? })
    }

    fn check_direction(&self, step: &Step) -> Result<()> {
        match &self.note.manifest {
            Some(held) if step.target.version <= held.version && step.target != *held => {
                Err(WireError::Malformed("its step leads backwards").into())
            }
            _ => Ok(()),
        }
    }

    fn stage_on(&mut self, disk: Arc<dyn Disk>, step: Step) -> Result<Download> {
        self.note.pending = Some(step.clone());
        let staging =
            Staging::open(disk, self.dir.join(STAGING_DIR), &step, self.bad_copy.clone())?;
        let epochs_differ = self.epoch_with(step.target.epoch) == MIXED_EPOCHS || step.restored;
        let base = LeanSnapshot::from(self.index.snapshot());
        let (from, mut first) = (self.version(), First::default());
        if from.is_none() && self.overtakings < MAX_OVERTAKINGS {
            first.begin(&base, &step, &staging);
        }
        let cell_versions = self.note.cell_versions.clone();
        let progress = Progress::Begun { base: Box::new(base), cell_versions, epochs_differ };
        Ok(Download {
            step,
            staging,
            from,
            progress,
            arrived: Arc::default(),
            first,
            most_bytes: u64::MAX,
            room: None,
            record_size: Arc::new(
                self.note.claim.record_size.map_or_else(OnceLock::new, OnceLock::from),
            ),
            lessons: self.lessons.clone(),
        })
    }

    /// Has a download bring its first records up to a `later` step's version, and then go on as before.
    pub fn renew_first_records(&self, download: &mut Download, later: &Step) {
        download.first.begin(&self.index.snapshot(), later, &download.staging);
    }

    /// Commits a part. Only the last brings a manifest.
    ///
    /// It also derives the planes of the records that the part brings to searches, which would
    /// otherwise scan them. It leaves all others to upkeep, so that they hold back no delete.
    pub fn install(&mut self, part: Part) -> Result<()> {
        let is_withheld = self.is_moving && self.first_records.is_some();
        let unplaned_rows = if is_withheld { 0 } else { self.index.unplaned_rows() };
        let outcome = match self.commit(&part) {
            Err(Error::Index(cellsync_index::Error::FailedRead)) => self.commit(&part),
            outcome => outcome,
        };
        match outcome {
            Ok(()) => {
                self.overtakings += u8::from(part.is_overtaken);
                // The commit stands even if this fails, and the next step clears up.
                let _ = part.free_staged();
                drop(part);
                self.index.derive_planes_but_for(unplaned_rows);
                Ok(())
            }
            Err(
                Error::Mismatch | Error::Wire(_) | Error::Index(cellsync_index::Error::Invalid(_)),
            ) => {
                // Comparing needs no starting point, so it mends whatever kept a pack from fitting.
                let is_pack = matches!(part.step.route, Route::Pack { .. });
                let retry = is_pack && part.from == self.version();
                self.note.pending = retry.then_some(Step { route: Route::Compare, ..part.step });
                part.staging.clear_with_spares()?;
                if !is_pack {
                    // Damage that nothing has found yet would spoil every later comparison too.
                    self.check_all()?;
                }
                Err(Error::Mismatch)
            }
            Err(error) => {
                if matches!(&error, Error::Index(it) if it.is_disk_full()) {
                    self.lessons.lock().note_full_disk(part.passing_bytes);
                }
                Err(error)
            }
        }
    }

    fn commit(&mut self, part: &Part) -> Result<()> {
        if part.from != self.version() {
            return Err(Error::Mismatch);
        }
        match &part.content {
            Content::First(first) => return self.commit_first_records(&part.step, first),
            Content::Sample(sample) => return sample.measure(self.index.snapshot().anchors()),
            _ => {}
        }
        let Manifest { epoch, version: records_version, .. } = part.step.target;
        let epoch = if part.ahead.is_empty() { epoch } else { self.epoch_with(epoch) };
        let mut note = Note { epoch, records_version, ..self.note.clone() };
        let mut change = self.index.begin();
        if part.may_use_reserve {
            change.allow_reserve();
        }
        match &part.content {
            Content::Nothing | Content::First(_) | Content::Sample(_) => {}
            Content::Pack(bytes) => {
                apply::pack(&change.base(), &mut change, &mut note.cell_versions, &open(bytes)?)?
            }
            Content::Batches { plan, is_first, envelopes, .. } => {
                if *is_first {
                    apply::plan(&mut change, &mut note.cell_versions, plan, &part.ahead)?;
                }
                apply::records(&mut change, envelopes, &part.ahead)?;
            }
        }
        if part.is_last() {
            note.manifest = Some(part.step.target.clone());
            note.pending = None;
            note.claim = Claim { own_bytes: note.claim.own_bytes, ..Claim::default() };
            if !note.describes(change.cells(), change.anchors()) {
                return Err(Error::Mismatch);
            }
        } else {
            note.manifest = None;
            note.claim.granted_bytes = note.claim.granted_bytes.or(part.final_bytes);
            note.claim.record_size = part.record_size;
        }
        change.commit(&note.encode())?;
        self.take_note(note);
        Ok(())
    }

    fn commit_first_records(&mut self, step: &Step, first: &FirstPart) -> Result<()> {
        if first.keys.is_empty() {
            return Ok(());
        }
        let epoch = self.epoch_with(step.target.epoch);
        // After a restart, a step to any earlier version would bring deleted records back.
        let mut note = Note { epoch, pending: Some(step.clone()), ..self.note.clone() };
        if self.index.snapshot().count() == 0 {
            note.records_version = step.target.version;
        }
        let mut change = self.index.begin();
        apply::first_records(&change.base(), &mut change, first)?;
        *first.outcome.lock() = Some(change.commit(&note.encode())?.into());
        self.take_note(note);
        Ok(())
    }

    /// The epoch that the records are grouped by, once some of `epoch` have joined them.
    fn epoch_with(&self, epoch: u32) -> u32 {
        if self.note.epoch == epoch || self.index.snapshot().count() == 0 {
            epoch
        } else {
            MIXED_EPOCHS
        }
    }

    fn version(&self) -> Option<u64> {
        self.note.manifest.as_ref().map(|manifest| manifest.version)
    }

    /// Forgets the pending step. A restart may bring it back, to be abandoned again.
    pub fn abandon(&mut self) {
        self.note.pending = None;
    }

    /// See [`Index::leave_free`].
    pub fn leave_free(&mut self, bytes: u64) {
        self.index.leave_free(bytes);
    }

    /// See [`Index::awaited_bytes`]. A first download has no such upkeep.
    pub fn awaited_bytes(&self) -> u64 {
        if self.note.manifest.is_some() { self.index.awaited_bytes() } else { 0 }
    }

    /// See [`Index::size`].
    pub fn size(&self) -> Size {
        self.index.size()
    }

    /// Its claim on the disk. The next commit saves any change.
    pub fn claim(&mut self) -> &mut Claim {
        &mut self.note.claim
    }

    /// See [`Index::reclaim`].
    pub fn reclaim(&mut self) -> Result<bool> {
        Ok(self.index.reclaim()?)
    }

    /// Whether [`Replica::maintain`] has anything to do.
    pub fn is_busy(&self) -> bool {
        // During a first download, each part would undo the upkeep done after the last.
        let worthwhile = self.note.manifest.is_some() || self.index.snapshot().is_damaged();
        match worthwhile {
            true => self.index.is_busy(),
            false => self.index.must_free_memory() || self.index.lacks_planes(),
        }
    }

    /// One short step of [`Index::maintain`].
    pub fn maintain(&mut self) -> Result<()> {
        if self.is_busy() {
            self.index.maintain()?;
        }
        Ok(())
    }

    /// See [`Index::scrub`].
    pub fn scrub(&mut self, bytes: u64) -> Result<bool> {
        Ok(self.index.scrub(bytes)?)
    }

    /// Checks every blob, wherever the daily check stands.
    fn check_all(&mut self) -> Result<()> {
        // The first pass may be half done.
        for _ in 0..2 {
            while !self.scrub(CHECK_STEP_BYTES)? {}
        }
        Ok(())
    }

    /// Reads a whole folder without changing it, and describes each fault.
    pub fn verify(disk: Arc<dyn Disk>, dir: &Path, space: Space) -> Result<Vec<String>> {
        Ok(Index::verify(disk, &dir.join(INDEX_DIR), space)?)
    }
}
