//! A version's pack as the store keeps it, and the form in which devices get it.

use std::collections::BTreeSet;

use bytes::Bytes;
use cellsync_codec::Key;
use cellsync_protocol::{Kind, Message, Pack, seal, unseal};
use cellsync_store::stored::from_postcard;
use cellsync_store::{Error, Result};
use serde::{Deserialize, Serialize};

/// A pack of whole records.
#[derive(Serialize, Deserialize)]
pub struct StoredPack<'a> {
    #[serde(borrow)]
    pub pack: Pack<'a>,
    /// The rising keys of the inserted records that have the code of the one that they replace.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub same_codes: Vec<Key>,
}

impl StoredPack<'_> {
    fn open(bytes: &[u8]) -> Option<StoredPack<'_>> {
        let (kind, body) = unseal(bytes).ok()?;
        from_postcard(body).ok().filter(|_| kind == Kind::Pack as u8)
    }
}

impl Message for StoredPack<'_> {
    const KIND: Kind = Kind::Pack;
}

/// The envelope of the one pack that `combine` makes of consecutive stored ones. It leaves
/// out each code that the device has already.
pub fn combined(
    stored: &[Bytes],
    combine: impl for<'a> FnOnce(Vec<Pack<'a>>) -> Option<Pack<'a>>,
) -> Result<Bytes> {
    let opened = stored.iter().map(|bytes| StoredPack::open(bytes).ok_or_else(unusable_packs));
    let stored: Vec<StoredPack> = opened.collect::<Result<_>>()?;
    let known = known_codes(&stored);
    let packs = stored.into_iter().map(|stored| stored.pack).collect();
    let mut pack = combine(packs).ok_or_else(unusable_packs)?;
    if !known.is_empty() {
        let inserted = pack.cells.iter_mut().flat_map(|delta| &mut delta.inserted);
        inserted
            .filter(|record| known.contains(&record.key()))
            .for_each(|record| record.code = &[]);
    }
    Ok(seal(&pack).into())
}

/// The keys whose code stays the same through all of `stored`.
fn known_codes(stored: &[StoredPack]) -> BTreeSet<Key> {
    let mut known = BTreeSet::from_iter(stored.iter().flat_map(|one| &one.same_codes).copied());
    for StoredPack { pack, same_codes } in stored {
        for record in pack.cells.iter().flat_map(|delta| &delta.inserted) {
            if known.is_empty() {
                return known;
            } else if same_codes.binary_search(&record.key()).is_err() {
                known.remove(&record.key());
            }
        }
    }
    known
}

pub fn unusable_packs() -> Error {
    Error::Damaged("a region's stored packs don't fit together".into())
}
