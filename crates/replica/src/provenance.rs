//! What a bundle says of its version's past, so that a tablet can tell with no network whether it
//! may take it.

use std::collections::BTreeMap;

use cellsync_codec::Key;
use cellsync_protocol::{Digest, Held};
use serde::{Deserialize, Serialize};

/// The past of one version of a region. A bundle of an earlier release has none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Provenance {
    /// The version of the last restore from a backup, or 0.
    pub restored_at: u64,
    /// The keys of the names of the devices that have receipts up to this version, in rising order.
    pub devices: Vec<Key>,
    /// Each published version from [`Provenance::first_listed`] on, in rising order, with its
    /// [`Provenance::fingerprint`].
    pub ancestors: Vec<(u64, [u8; 4])>,
    /// By the key of each device's name, the highest time of the writes to its ids up to this version.
    /// Release 0.3.0 didn't say, so a bundle has them apart.
    #[serde(skip)]
    pub times: Option<BTreeMap<Key, u64>>,
}

impl Provenance {
    /// The lowest version that the ancestors of `version` cover. It bounds their size.
    pub fn first_listed(version: u64) -> u64 {
        version.saturating_sub(1 << 16).max(1)
    }

    /// Whether versions this far apart suggest a restore between them, which jumps by a million for
    /// each second since the last. It is all that can be known without a provenance.
    pub fn is_jump(from: u64, to: u64) -> bool {
        to.saturating_sub(from) >= 1 << 24
    }

    /// Enough of a manifest's digest to tell it from that of another history.
    pub fn fingerprint(digest: Digest) -> [u8; 4] {
        *digest.0.first_chunk().expect("a digest is longer")
    }

    /// Whether the cloud had anything to say about a device's writes by this version.
    pub fn has_receipts_for(&self, device: &str) -> bool {
        self.devices.binary_search(&Key::of(device)).is_ok()
    }

    /// No write to one of a device's ids had a higher time by this version, if the bundle says.
    pub fn highest_time_of(&self, device: &str) -> Option<u64> {
        self.times.as_ref().map(|times| times.get(&Key::of(device)).copied().unwrap_or(0))
    }

    /// Whether the past of `version` is known not to include `held`.
    pub fn excludes(&self, version: u64, held: Held) -> bool {
        (Provenance::first_listed(version)..=version).contains(&held.version)
            && !self.ancestors.contains(&(held.version, Provenance::fingerprint(held.digest)))
    }
}
