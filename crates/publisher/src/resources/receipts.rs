//! Serving a device's receipts, of which it can cause any number, in bounded memory.

use std::ops::Range;

use bytes::Bytes;
use cellsync_codec::Key;
use cellsync_protocol::v2::ReceiptPage;
use cellsync_protocol::{seal, v1, v2};
use cellsync_store::limits::Reservation;
use cellsync_store::{Error, Result};

use super::{Publication, Snapshot};
use crate::{receipts, receipts_v1};

/// How many times their stored size receipts take while they are put together.
const EXPANSION: usize = 7;
/// The most that is read at once. A tablet would need over 2 GB to take more in one piece.
const MOST_BYTES: usize = 224 << 20;

impl Publication {
    /// The first [`ReceiptPage`] of a device's receipts of the versions above `after`, up to `through`.
    pub(crate) async fn receipt_page(
        &self,
        device: &str,
        after: u64,
        through: u64,
    ) -> Result<Bytes> {
        self.receipts(device, after, through, self.shared.tuning.step_bytes as usize).await
    }

    /// The same for a page of about `most_bytes`.
    pub(crate) async fn receipts(
        &self,
        device: &str,
        after: u64,
        through: u64,
        most_bytes: usize,
    ) -> Result<Bytes> {
        self.reading_receipts(through, |snapshot| async move {
            let (blobs, trees) = (&self.blobs, &snapshot.trees);
            let span = receipts::span(Key::of(device), after, through);
            let (stored_bytes, _) = trees.receipts.blocks_around(blobs, span.clone()).await?;
            // One version's receipts are never split.
            let bytes = stored_bytes.min(most_bytes.saturating_add(blobs.tuning.blob_bytes));
            let room = self.room_for_receipts(&snapshot, device, after..through, bytes).await?;
            let ((entries, more_after), of_format_1) = tokio::try_join!(
                biased;
                receipts::first_entries(blobs, &trees.receipts, span, most_bytes),
                receipts_v1::read(blobs, &trees.receipts_v1, device, after, through),
            )?;
            let make = move || {
                // Here, as the work goes on if the device leaves.
                let _room = room;
                let of_format_1 =
                    (!of_format_1.is_empty()).then(|| seal(&v1::Receipts(of_format_1)));
                let receipts = receipts::in_entries(&{ entries })?;
                Ok(v2::seal(&ReceiptPage { receipts, of_format_1, more_after }).into())
            };
            self.shared.offload(make).await
        })
        .await
    }

    /// Waits for the memory to read a device's receipts of format 1 on its `way` between two versions,
    /// and `bytes` of others.
    pub(crate) async fn room_for_receipts(
        &self,
        snapshot: &Snapshot,
        device: &str,
        way: Range<u64>,
        mut bytes: usize,
    ) -> Result<Option<Reservation>> {
        if !way.is_empty() {
            let span = receipts::span(Key::of(device), way.start, u64::MAX);
            bytes += snapshot.trees.receipts_v1.blocks_around(&self.blobs, span).await?.0;
        }
        if bytes > MOST_BYTES {
            return Err(Error::Overloaded(format!(
                "{device:?} has more receipts than fit in one piece: enroll it \
                 under a new name once it has uploaded its captures"
            )));
        }
        Ok(self.shared.context.jobs.receipts.memory(device, EXPANSION * bytes).await)
    }
}
