//! Calls that concern the whole cloud.

use bytes::Bytes;
use cellsync_server::MAX_RECORDS;
use reqwest::Method;

use super::{Result, decode, escape};
use crate::*;

impl Client {
    /// Trains a new epoch, and returns once every region has published it.
    pub async fn retrain(&self) -> Result<Retrained> {
        decode(self.send(Method::POST, "retrain", Bytes::new()).await?).await
    }

    /// Nodes, regions, epochs and devices.
    pub async fn status(&self) -> Result<Status> {
        self.get("status").await
    }

    /// A page of the admin writes, from the start or after a cursor.
    pub async fn audit(&self, after: Option<&str>) -> Result<Audit> {
        self.get(&format!("audit?limit={MAX_RECORDS}&after={}", escape(after.unwrap_or_default())))
            .await
    }

    /// Makes devices follow the history that the store now holds.
    pub async fn restore(&self, restore: Restore) -> Result<Restored> {
        self.post("restore", &restore).await
    }

    /// Reads and checks the whole store.
    pub async fn verify(&self) -> Result<Verified> {
        self.get("verify").await
    }
}
