//! What became of a device's own writes.
//!
//! A pack can't tell: it is shared by a region's devices, held captures are in none, and merging
//! erases a record that came and went. So the cloud keeps receipts for each device, in log order.
//! A receipt belongs to the version that its write made. One whose write made no version, a held
//! capture's, belongs to the next.

use cellsync_codec::Key;
use serde::{Deserialize, Serialize};

use super::Position;
use crate::envelope::message;

/// What became of some of a device's writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Receipt {
    /// A stream's writes that no earlier receipt covered, up to this one, are in the log. Its
    /// deletes have taken effect.
    Logged {
        /// The last of them.
        upto: Position,
        /// Whether its adds joined the region. If not, they are held.
        shared: bool,
    },
    /// One of the device's ids was deleted, or upserted by the back office. That ends each capture
    /// with this id that an earlier receipt covered.
    Touched(Key),
}

impl Receipt {
    /// What [`Receipt::Touched`] names when the region is deleted, which ends every capture that an
    /// earlier receipt covered. It is the key of no id, so earlier releases ignore it.
    pub fn whole_region() -> Key {
        Key::of("")
    }

    /// What it names when a rollback brings back the record with this key. That ends no capture: it
    /// only tells that the record is an old one. Earlier releases ignore it too.
    pub fn revived(key: Key) -> Key {
        Key(!key.0)
    }
}

/// A device's receipts for a span of versions, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipts(pub Vec<Receipt>);
message!(Receipts);
