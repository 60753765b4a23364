//! Letting an append stand in for a read.
//!
//! To win a slot is to find the log's end, and an append checks the floor and the slot before as a read
//! does. So those who would read just before an append need only its listing of later slots.

use std::sync::Arc;

use cellsync_protocol::v2::LogPosition;
use tokio::sync::oneshot;

use super::{Log, State, Tip};
use crate::Result;

/// Those who wait for an append.
pub(super) type Readers<S> = Vec<oneshot::Sender<Arc<Tip<S>>>>;

impl<S: State> Log<S> {
    /// The tip of this node's next append to begin, which is as good as that of
    /// [`Log::refresh_checking_for_gap`]. There is none if it fails, or finds a later slot.
    pub async fn next_append(&self) -> Option<Arc<Tip<S>>> {
        let (reader, tip) = oneshot::channel();
        self.readers.lock().push(reader);
        tip.await.ok()
    }

    /// [`Log::has_filled_gap`]. It sends the `readers` away unless the slot is the log's last.
    pub(super) async fn check_after(
        &self,
        created: LogPosition,
        readers: &mut Readers<S>,
    ) -> Result<bool> {
        readers.retain(|reader| !reader.is_closed());
        if !readers.is_empty() && self.slots.any_after(created.slot).await?.is_none() {
            return Ok(false);
        }
        readers.clear();
        self.has_filled_gap(created).await
    }
}
