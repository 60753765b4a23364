//! A *hint*: the outcome of one index's rebuild and calibration, for another that has about the same
//! records. It is never needed, and so it is dropped at the least doubt.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{CALIBRATION, Drift, LEAVES, SearchIndex, churn};
use crate::Result;
use crate::blob_store::BlobStore;
use crate::leaves::Memberships;
use crate::records::Records;
use crate::search::Calibrated;

/// The seed of the checksum that follows a hint, so one of any other format fails it.
const FORMAT: u64 = 2;
/// Release 0.2.0's hints are laid out alike.
const FIRST_FORMAT: u64 = 1;

#[derive(Serialize, Deserialize)]
struct Hint<'a> {
    /// How many rows had come or gone since the rebuild.
    changed: u64,
    #[serde(borrow)]
    memberships: Memberships<'a>,
    /// The formats of its maker's leaves and calibration. A release with others calibrates anew.
    formats: [u32; 2],
    /// A [`Calibrated`], and then [`KEEPS_STRAYS_APART`] unless its maker is an older release.
    calibrated: Vec<u8>,
}

const KEEPS_STRAYS_APART: bool = true;

impl SearchIndex {
    /// Describes the index for [`SearchIndex::follow`], once upkeep has settled it.
    pub fn hint(&self, records: &Records) -> Option<Vec<u8>> {
        let calibrated = self.calibrated(records).filter(|_| self.is_settled(records))?;
        let hint = Hint {
            changed: churn(records).saturating_sub(self.drift.rebuilt_at),
            memberships: Memberships::of(&self.tree, records),
            formats: [LEAVES.format, CALIBRATION.format],
            calibrated: postcard::to_stdvec(&(calibrated, KEEPS_STRAYS_APART)).expect("plain data"),
        };
        let mut bytes = postcard::to_stdvec(&hint).expect("plain data");
        bytes.extend(xxh3_64_with_seed(&bytes, FORMAT).to_le_bytes());
        Some(bytes)
    }

    /// Takes the leaves and the stop rule that a `hint` describes, if that saves a rebuild.
    pub fn follow(&mut self, hint: &[u8], records: &Records, store: &mut BlobStore) -> Result<()> {
        let Some(hint) = self.needs_rebuild(records).then(|| read(hint)).flatten() else {
            return Ok(());
        };
        if let Some(lacking) = hint.memberships.follow(&mut self.tree, records, store)? {
            self.tree.insert_singly(&lacking, records, store)?;
            let changed = hint.changed.saturating_add(lacking.len() as u64);
            self.drift = Drift { rebuilt_at: churn(records).saturating_sub(changed), loose: 0 };
            self.hides_strays = hint.changed > 0
                && postcard::from_bytes::<(Calibrated, bool)>(&hint.calibrated).is_err();
            self.generation += 1;
            self.calibration = None;
            store.remove(CALIBRATION.id);
            // A rule that was chosen for many more rows says too little about these.
            let is_alike = hint.formats == [LEAVES.format, CALIBRATION.format]
                && hint.memberships.count() <= records.count() + records.count() / 16;
            let calibrated = postcard::from_bytes::<Calibrated>(&hint.calibrated);
            if let Some(calibrated) = calibrated.ok().filter(|_| is_alike) {
                self.save_calibration(calibrated, self.drift.rebuilt_at, records, store)?;
            }
        }
        self.finish(records, store)
    }
}

fn read(bytes: &[u8]) -> Option<Hint<'_>> {
    let (body, &checksum) = bytes.split_last_chunk()?;
    let is_intact = [FORMAT, FIRST_FORMAT]
        .into_iter()
        .any(|seed| xxh3_64_with_seed(body, seed) == u64::from_le_bytes(checksum));
    is_intact.then(|| postcard::from_bytes(body).ok())?
}
