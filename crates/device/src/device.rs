//! An [`crate::Engine`] on the real machine, with the threads that drive it.
#![allow(unused_variables, missing_docs)]

use std::path::Path;
use std::time::Duration;

use cellsync_protocol::Collection;

use crate::{Capture, Found, Options, Record, Result, Search, Status, SyncOptions};

#[derive(Debug)]
pub struct Device {}

impl Device {
    pub fn open(dir: impl AsRef<Path>, options: Options) -> Result<Device> {
        todo!()
    }
    pub fn collection(&self) -> &Collection {
        todo!()
    }
    pub fn search(&self, vector: &[f32], k: usize) -> Result<Found> {
        todo!()
    }
    pub fn search_with(&self, search: Search<'_>) -> Result<Found> {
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
    pub fn status(&self) -> Result<Status> {
        todo!()
    }
    pub fn sync(&self, timeout: Duration) -> Result<Status> {
        todo!()
    }
    pub fn sync_with(&self, options: SyncOptions) -> Result<Status> {
        todo!()
    }
    pub async fn sync_async(&self, options: SyncOptions) -> Result<Status> {
        todo!()
    }
    pub fn close(&self) {
        todo!()
    }
    pub fn verify(dir: impl AsRef<Path>) -> Result<Vec<String>> {
        todo!()
    }
}
