//! A device with no threads of its own.
#![allow(unused_variables, missing_docs)]

use std::path::Path;
use std::sync::Arc;

use cellsync_host::Host;
use cellsync_protocol::Collection;

use crate::{Capture, Found, Options, Record, Result, Search, Status, SyncOptions, Transport};

#[derive(Clone, Debug)]
pub struct Engine {}

impl Engine {
    pub fn open(
        host: Host,
        transport: Arc<dyn Transport>,
        dir: &Path,
        options: &Options,
    ) -> Result<Engine> {
        todo!()
    }
    pub fn collection(&self) -> &Collection {
        todo!()
    }
    pub fn search(&self, search: Search<'_>) -> Result<Found> {
        todo!()
    }
    pub fn add(&self, captures: &[Capture<'_>]) -> Result<Vec<String>> {
        todo!()
    }
    pub fn delete(&self, ids: &[impl AsRef<str>]) -> Result<()> {
        todo!()
    }
    pub fn get(&self, id: &str) -> Result<Option<Record>> {
        todo!()
    }
    pub fn status(&self) -> Status {
        todo!()
    }
    /// One short step of upkeep. Returns whether there is more.
    pub fn maintain(&self) -> Result<bool> {
        todo!()
    }
    /// Checks about `bytes` more of the stored data. Returns true at the end of each full pass.
    pub fn scrub(&self, bytes: u64) -> Result<bool> {
        todo!()
    }
    pub async fn seed(&self, bundle: &cellsync_replica::Bundle) -> Result<()> {
        todo!()
    }
    pub async fn sync(&self, options: SyncOptions) -> Result<Status> {
        todo!()
    }
    pub async fn upload_forever(&self) {
        todo!()
    }
    pub async fn download_forever(&self) {
        todo!()
    }
    pub async fn maintain_forever(&self) {
        todo!()
    }
    pub fn verify(host: &Host, dir: &Path) -> Result<Vec<String>> {
        todo!()
    }
}
