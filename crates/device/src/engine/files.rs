//! An app's calls about files, and how a sync reaches them.

use std::future::pending;

use cellsync_protocol::files::FileName;
use cellsync_sync::{Arrival, FileFolder, FileQueues, LocalError, Outgoing, Wanted};

use super::{Core, Engine};
use crate::saved_state::Access;
use crate::{Error, MAX_WANTED_FILES, Status, SyncOptions};

type Result<T, E = Error> = std::result::Result<T, E>;

fn parse(name: &str) -> Result<FileName> {
    name.parse().map_err(|error| Error::Invalid(format!("{error}")))
}

impl Engine {
    fn check_has_cloud(&self) -> Result<()> {
        match self.core.context.is_plain {
            true => Err(Error::Invalid("files need a cloud, and a plain index has none".into())),
            false => Ok(()),
        }
    }

    /// See [`crate::Device::put_file`].
    pub fn put_file(&self, bytes: &[u8]) -> Result<String> {
        self.check_has_cloud()?;
        let region = self.core.regions.load().all[0].name.clone();
        self.core.measure_captures();
        let mark = self.core.mark_of_holds(&region);
        Ok(self.core.files.put(bytes, region, mark)?.to_string())
    }

    /// See [`crate::Device::file`].
    pub fn file(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let (name, files) = (parse(name)?, &self.core.files);
        // In this order, as a confirmation takes a file from the one to the other.
        match files.read_unconfirmed(name)? {
            None if !self.core.is_wiped() => files.read_cached(name),
            found => Ok(found),
        }
    }

    /// See [`crate::Device::want_files`].
    pub fn want_files(&self, names: &[impl AsRef<str>]) -> Result<()> {
        self.check_has_cloud()?;
        if names.len() > MAX_WANTED_FILES {
            return Err(Error::Invalid(format!(
                "{} files are wanted, but at most {MAX_WANTED_FILES} can wait",
                names.len()
            )));
        }
        let names = names.iter().map(|name| parse(name.as_ref())).collect::<Result<Vec<_>>>()?;
        self.core.files.want(&names)
    }

    /// See [`crate::Device::sync_files`].
    pub async fn sync_files(&self, options: SyncOptions) -> Result<Status> {
        let Some(files) = &self.file_syncer else { return self.sync(options).await };
        self.offload(|core| core.files.load().and_then(|()| core.files.load_outbox())).await?;
        files.sync(&options, |rest| async { Box::pin(self.sync(rest)).await.map(drop) }).await?;
        if let Some(loss) = self.core.files.loss() {
            return Err(Error::Damaged(loss));
        }
        Ok(self.status())
    }

    /// Sends and fetches files whenever the other two loops leave the link free. Without a cloud it
    /// waits for ever.
    pub async fn move_files_forever(&self) {
        let Some(files) = &self.file_syncer else { return pending().await };
        files.move_forever().await;
    }
}

impl Core {
    /// It is `u64::MAX` while a region holds its captures, and after each such time another number.
    pub(super) fn mark_of_holds(&self, region: &str) -> u64 {
        let table = self.context.table.lock();
        let Some((_, home)) = table.homes().find(|(name, _)| &***name == region) else { return 0 };
        // Release 0.5.0 has marked its files with the first alone.
        let last_held = home.facts.may_be_held_through.unwrap_or(0);
        last_held.saturating_add(home.facts.ended_holds.unwrap_or(0))
    }

    fn is_wiped(&self) -> bool {
        matches!(self.saved.lock().access, Access::Wiping | Access::Wiped)
    }
}

impl FileFolder for Core {
    fn file_queues(&self) -> &FileQueues {
        &self.files.queues
    }

    fn has_been_in_step(&self, region: &str) -> bool {
        self.files.regions_in_step.lock().contains(region)
    }

    fn may_be_held(&self, (_, region, mark): &Outgoing) -> bool {
        *mark == u64::MAX || *mark != self.mark_of_holds(region)
    }

    fn read_outgoing(&self, file: &Outgoing) -> Result<Option<Vec<u8>>, LocalError> {
        Ok(self.files.read_to_send(file)?)
    }

    fn confirm_file(&self, file: &Outgoing, has_deleted: bool) -> Result<(), LocalError> {
        Ok(self.files.confirm(file, has_deleted, || self.is_wiped())?)
    }

    fn prepare_piece(&self, name: FileName) -> Result<Wanted, LocalError> {
        Ok(self.files.prepare_piece(name)?)
    }

    fn settle_cached(&self, name: FileName, is_deleted: bool) -> Result<(), LocalError> {
        Ok(self.files.settle_cached(name, is_deleted)?)
    }

    fn write_piece(&self, name: FileName, offset: u64, bytes: &[u8]) -> Result<(), LocalError> {
        Ok(self.files.write_piece(name, offset, bytes)?)
    }

    fn finish_piece(
        &self,
        name: FileName,
        offset: u64,
        file_bytes: u64,
    ) -> Result<Arrival, LocalError> {
        Ok(self.files.finish_piece(name, offset, file_bytes, || self.is_wiped())?)
    }
}
