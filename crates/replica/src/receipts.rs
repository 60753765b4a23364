//! A step's receipts, which stay on the disk until the device has chosen those that it needs.
//!
//! A name inherits the receipts of every tablet that has had it, and those may not fit in memory.

use std::collections::BTreeMap;

use bytes::Bytes;
use cellsync_codec::Key;
use cellsync_protocol::v2::{self, Receipt, ReceiptPage, Receipts};
use cellsync_protocol::{Resource, WireError};

use crate::staging::Staging;
use crate::{Result, Source};

/// The envelopes of consecutive [`ReceiptPage`]s.
#[derive(Debug, Default)]
pub(crate) struct ReceiptPages {
    envelopes: Vec<Bytes>,
    /// Whether any receipt may end a held capture, which is in no pack.
    pub may_end_captures: bool,
}

impl ReceiptPages {
    /// Those of the versions above `after`, up to `through`.
    pub async fn fetch(
        staging: &Staging,
        source: &dyn Source,
        mut after: u64,
        through: u64,
    ) -> Result<ReceiptPages> {
        let mut pages = ReceiptPages::default();
        loop {
            let envelope = staging.fetch(source, &Resource::ReceiptsV2 { after, through }).await?;
            let ReceiptPage { receipts, more_after, .. } = v2::open(&envelope)?;
            cellsync_host::release(&envelope);
            pages.envelopes.push(envelope);
            pages.may_end_captures |= receipts.iter().any(may_end_capture);
            match more_after {
                None => return Ok(pages),
                Some(last) if after < last && last < through => after = last,
                Some(_) => return Err(WireError::Malformed("its receipts don't lead on").into()),
            }
        }
    }

    /// All the receipts of the keys that the device `knows`. Of several pages' others, it keeps only each
    /// live record's last, and the highest timestamp.
    pub fn for_device(&self, knows: impl Fn(Key) -> bool) -> Result<Receipts> {
        if let [only] = &self.envelopes[..] {
            return Ok(v2::open(only)?);
        }
        let (mut kept, mut live, mut highest) = (Receipts::default(), BTreeMap::new(), None);
        for envelope in &self.envelopes {
            let page: ReceiptPage = v2::open(envelope)?;
            cellsync_host::release(envelope);
            kept.of_format_1 = kept.of_format_1.or(page.of_format_1);
            for receipt in page.receipts {
                match receipt {
                    Receipt::Winner { key, .. } | Receipt::Lost { key, .. } if !knows(Key(key)) => {
                        highest = highest.max(Some((receipt.timestamp(), key)));
                        match receipt {
                            Receipt::Winner { vector: Some(_), .. } => {
                                _ = live.insert(key, receipt)
                            }
                            Receipt::Winner { .. } => _ = live.remove(&key),
                            _ => {}
                        }
                        continue;
                    }
                    Receipt::Cleared { .. } => live.clear(),
                    _ => {}
                }
                kept.receipts.push(receipt);
            }
        }
        // For a key that the device doesn't know, this only moves its clock.
        kept.receipts.extend(highest.map(|(timestamp, key)| Receipt::Lost { key, timestamp }));
        kept.receipts.extend(live.into_values());
        Ok(kept)
    }
}

fn may_end_capture(receipt: &Receipt) -> bool {
    match receipt {
        Receipt::Winner { timestamp, vector, .. } => vector.is_none() || timestamp.is_of_cloud(),
        Receipt::Lost { .. } | Receipt::Cleared { .. } => true,
    }
}

#[cfg(test)]
mod tests {
    use cellsync_protocol::v2::{Timestamp, VectorHash};

    use super::*;

    fn winner(key: u64, time: u64, is_live: bool) -> Receipt {
        let (timestamp, vector) = (Timestamp::of_cloud(time), is_live.then_some(VectorHash(time)));
        Receipt::Winner { key, timestamp, vector, is_promotion: false, check: None }
    }

    #[test]
    fn of_unknown_keys_only_live_records_and_the_highest_time_are_kept() {
        let page = |receipts| v2::seal(&ReceiptPage { receipts, ..Default::default() }).into();
        let envelopes = vec![
            page(vec![winner(1, 1, true), winner(2, 2, true), winner(3, 3, true)]),
            page(Vec::from_iter((3..1000).map(|key| winner(key, 10 + key, false)))),
            page(vec![winner(1, 5, false)]),
        ];
        let pages = ReceiptPages { envelopes, may_end_captures: true };
        let highest = Receipt::Lost { key: 999, timestamp: Timestamp::of_cloud(1009) };
        let due = [winner(1, 1, true), winner(1, 5, false), highest, winner(2, 2, true)];
        assert_eq!(pages.for_device(|key| key == Key(1)).unwrap().receipts, due);
    }
}
