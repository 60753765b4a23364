//! A region, as a sync reaches it.

use std::io;
use std::sync::Arc;

use cellsync_protocol::{Route, Step, v2};
use cellsync_replica::{Download, Part, Source};
use cellsync_sync::{Cursor, LocalError};

use super::Region;
use crate::Error;

/// A pack lies on the disk while it is staged, and again as records and leaves.
const DISK_BYTES_PER_PACK_BYTE: u64 = 3;
/// About what staging a step takes beside its pack: a folder, the receipts, and a commit.
const STAGING_BYTES: u64 = 64 << 10;
/// The same without the commit, for which the replica has its own reserve.
const LEAST_STAGING_BYTES: u64 = 16 << 10;

/// How downloads are let onto a full disk. A delete must reach it, so a step that fits the reserve is
/// downloaded even then. It is installed unless it only adds records, and no later step waits behind it.
#[derive(Debug, Default)]
pub(super) struct Admission {
    /// The cloud's newest version, as far as is known.
    head: u64,
    /// Whether the step under way was let in on those terms.
    uses_reserve: bool,
    /// The head for which a step was last turned down. It isn't downloaded again.
    refused_head: Option<u64>,
    /// How many records the latest download leads to.
    pub target_count: Option<u64>,
}

impl Region {
    /// Whether a step under way needs the space that the reserve has given up.
    pub fn is_using_reserve(&self) -> bool {
        self.admission.lock().uses_reserve
    }

    /// How many records the latest download leads to.
    pub fn target_count(&self) -> Option<u64> {
        self.admission.lock().target_count
    }

    fn make_room(&self, step: &Step) -> crate::Result<()> {
        let (reserve, lender) = (&self.context.reserve, self.replica_reserve());
        let pack_bytes = if let Route::Pack { bytes, .. } = step.route { bytes } else { 0 };
        let bytes = pack_bytes.saturating_mul(DISK_BYTES_PER_PACK_BYTE);
        // An empty index takes its own reserve with its first record, and fails without room for that.
        let admitted =
            reserve.admit(bytes.saturating_add(if lender.size() == 0 { STAGING_BYTES } else { 0 }));
        let fits_reserve = matches!(admitted, Err(Error::DiskFull))
            && step.route != Route::Compare
            && reserve.could_hold(bytes, &lender)?;
        let mut admission = self.admission.lock();
        let Admission { head, uses_reserve, refused_head, .. } = &mut *admission;
        *uses_reserve = fits_reserve && *refused_head != Some(*head);
        if !*uses_reserve {
            return admitted;
        }
        drop(admission);
        reserve.release_for(pack_bytes + STAGING_BYTES)?;
        Ok(lender.release_for(pack_bytes + LEAST_STAGING_BYTES)?)
    }

    /// Gives the reserves to a step that deserves it, and turns down any other.
    fn spend_reserve_on(&self, step: &Step, part: &mut Part) -> crate::Result<()> {
        let head = self.admission.lock().head;
        let held = self.cursor()?.manifest.map_or(0, |manifest| manifest.count);
        if step.target.count > held && step.target.version >= head && !part.removes_records() {
            self.admission.lock().refused_head = Some(head);
            // The next poll may name a step that has deletes too.
            self.abandon();
            return Err(Error::DiskFull);
        }
        part.allow_reserve();
        self.context.reserve.release_for(u64::MAX)
    }
}

#[async_trait::async_trait]
impl cellsync_sync::Region for Region {
    type Download = Download;
    type Part = Part;

    fn name(&self) -> &Arc<str> {
        &self.name
    }

    fn is_searched(&self) -> bool {
        self.records.lock().shown.is_some()
    }

    fn first_download(&self) -> Option<v2::Download> {
        let of_records = self.target_count()?;
        let records = self.records.lock();
        let view = records.shown.as_ref().map(|it| &it.view).filter(|it| it.manifest.is_none())?;
        Some(v2::Download { records: view.snapshot.count() as u64, of_records })
    }

    fn cursor(&self) -> Result<Cursor, LocalError> {
        Ok(Region::cursor(self)?)
    }

    fn version(&self) -> Option<u64> {
        let view = self.context.view.load();
        let (version, _) = view.region(&self.name).filter(|view| view.is_complete())?.version?;
        Some(version)
    }

    fn needs_settling(&self) -> bool {
        let state = self.state();
        // A tablet at its limit would otherwise poll after every capture.
        let most = state.home().facts.keep_captures.map(|keep| keep.saturating_add(keep / 100));
        most.is_some_and(|most| state.home().holds_more_than(most))
    }

    fn note_head(&self, head: u64) {
        self.admission.lock().head = head;
    }

    fn begin(&self, step: Step) -> cellsync_replica::Result<Download> {
        self.make_room(&step).map_err(|error| match error {
            Error::Io(error) => error,
            _ => io::Error::new(io::ErrorKind::StorageFull, error),
        })?;
        Region::begin(self, step)
    }

    async fn download(
        &self,
        download: &mut Download,
        source: &dyn Source,
    ) -> cellsync_replica::Result<Part> {
        download.next(source).await
    }

    fn admit(&self, bytes: u64) -> Result<(), LocalError> {
        if self.admission.lock().uses_reserve {
            Ok(())
        } else {
            Ok(self.context.reserve.admit(bytes)?)
        }
    }

    fn install(
        &self,
        step: &Step,
        mut part: Part,
    ) -> Result<cellsync_replica::Result<bool>, LocalError> {
        let (uses_reserve, is_last) = (self.admission.lock().uses_reserve, part.is_last());
        let admitted = if uses_reserve { self.spend_reserve_on(step, &mut part) } else { Ok(()) };
        let outcome = admitted.and_then(|()| Region::install(self, step, part, true));
        self.admission.lock().uses_reserve &= !is_last && matches!(outcome, Ok(Ok(())));
        Ok(outcome?.map(|()| is_last))
    }

    fn abandon(&self) {
        self.admission.lock().uses_reserve = false;
        Region::abandon(self);
    }

    fn settle(&self, head: u64, confirmed: u64, keep_captures: u64) {
        Region::settle(self, head, confirmed, keep_captures);
    }
}
