//! A region, as a sync reaches it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use cellsync_protocol::{Step, v2};
use cellsync_replica::{FirstRecords, Part, Source};
use cellsync_sync::{Cursor, LocalError};

use super::Region;
use crate::disk::KeptDownload;
use crate::{Error, ErrorKind};

#[async_trait::async_trait]
impl cellsync_sync::Region for Region {
    type Download = Arc<KeptDownload>;
    type Part = Part;

    fn name(&self) -> &Arc<str> {
        &self.name
    }

    fn is_searched(&self) -> bool {
        self.records.lock().shown.is_some()
    }

    fn first_download(&self) -> Option<v2::Download> {
        let of_records = self.target_count()?;
        let arrived = self.admission.lock().arrived_records.load(Relaxed);
        let records = self.records.lock();
        let view = records.shown.as_ref().map(|it| &it.view).filter(|it| it.manifest.is_none())?;
        Some(v2::Download { records: arrived.max(view.snapshot.count() as u64), of_records })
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
        self.state().home_mut().note_head(head);
    }

    fn forget_version(&self, count: u64) -> bool {
        // An ordinary step can draw on the reserve, so a full disk still gets its receipts.
        !self.context.budget.is_short() && Region::forget_version(self, count).unwrap_or(false)
    }

    fn note_mode(&self, holds_captures: bool) {
        self.state().home_mut().note_mode(holds_captures);
    }

    fn should_compare(&self, step: &Step) -> bool {
        // If the disk fails, so does the step.
        Region::should_compare(self, step).unwrap_or(false)
    }

    fn begin(&self, step: Step) -> cellsync_replica::Result<Self::Download> {
        self.begin_if_room(step).unwrap_or_else(|error| {
            Err(match error {
                Error::Io(error) => error.into(),
                _ if error.kind() == ErrorKind::DiskFull => {
                    io::Error::new(io::ErrorKind::StorageFull, error).into()
                }
                _ => io::Error::other(error).into(),
            })
        })
    }

    fn should_begin_again(&self, download: &Self::Download) -> bool {
        download.try_lock().is_ok_and(|it| it.is_none()) || self.has_gained_room()
    }

    async fn download(
        &self,
        download: &mut Self::Download,
        source: &dyn Source,
    ) -> cellsync_replica::Result<Part> {
        self.next_part(download, source).await
    }

    fn first_records(download: &Self::Download) -> FirstRecords {
        download
            .try_lock()
            .ok()
            .and_then(|it| Some(it.as_ref()?.first_records()))
            .unwrap_or_default()
    }

    fn renew_first_records(&self, download: &mut Self::Download, later: &Step) {
        if let Some(replica) = &*self.replica.lock()
            && let Ok(Some(download)) = download.try_lock().as_deref_mut()
        {
            replica.renew_first_records(download, later);
        }
    }

    fn admit(&self, bytes: u64) -> Result<(), LocalError> {
        Ok(self.admit_download(bytes)?)
    }

    fn install(
        &self,
        step: &Step,
        part: Part,
    ) -> Result<cellsync_replica::Result<bool>, LocalError> {
        let is_last = part.is_last();
        Ok(self.install_if_room(step, part, true)?.map(|()| is_last))
    }

    fn has_doubts(&self, doubt: v2::Doubt) -> bool {
        let state = self.state();
        let is_put_off = doubt != v2::Doubt::IsLogged && state.home().are_doubts_put_off;
        !is_put_off && state.home().doubts(doubt).next().is_some()
    }

    fn put_off_doubts(&self) {
        self.state().home_mut().are_doubts_put_off = true;
    }

    fn doubts(
        &self,
        doubt: v2::Doubt,
        most: usize,
    ) -> Result<Vec<(v2::WriteId, String)>, LocalError> {
        // The first may only be evidence for the next.
        let most = most.max(if doubt == v2::Doubt::IsMissing { 2 } else { 1 });
        let (numbers, names): (Vec<_>, Vec<_>) =
            self.state().home().doubts(doubt).take(most).unzip();
        let originals = names.into_iter().zip(self.read(&numbers)?);
        Ok(originals.filter_map(|(name, original)| Some((name, original?.key))).collect())
    }

    fn settle_doubts(&self, doubt: v2::Doubt, answers: &[(v2::WriteId, bool)]) {
        let mut state = self.state();
        let moment = state.table.confirmation_moment(self.context.tuning.retention);
        state.home_mut().settle_doubts(doubt, answers, moment);
        self.publish(&mut state);
        drop(state);
        // The cloud can be asked again.
        _ = self.save_journal();
        self.context.table.lock().show_confirmed();
    }

    fn abandon(&self) {
        Region::abandon(self);
    }

    fn settle(&self, head: u64, confirmed: u64, keep_captures: u64) {
        Region::settle(self, head, confirmed, keep_captures);
    }
}
