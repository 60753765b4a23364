//! Keeps the anchors in the blob store, those with neighbouring ids in one blob.

use std::ops::RangeInclusive;

use cellsync_codec::{AnchorId, Anchors};

use super::kind;
use crate::Result;
use crate::blob_store::{Blob, BlobId, BlobStore};

const GROUP_IDS: AnchorId = 32;

pub(super) fn group_of(id: AnchorId) -> BlobId {
    BlobId { kind: kind::ANCHORS, number: id / GROUP_IDS }
}

pub(super) fn ids_in(group: u32) -> RangeInclusive<AnchorId> {
    group * GROUP_IDS..=group * GROUP_IDS + (GROUP_IDS - 1)
}

/// Adds a group's anchors without copying them, or returns false if it is damaged.
pub(super) fn load_group(anchors: &mut Anchors, blob: &Blob) -> bool {
    let Some(bytes) = blob.checked() else { return false };
    let Ok(group) = postcard::from_bytes::<Vec<(AnchorId, &[u8])>>(bytes) else { return false };
    group.into_iter().all(|(id, anchor)| anchors.insert(id, bytes.slice_ref(anchor)).is_ok())
}

/// Saves a group, which then leaves the heap for the mapped copy.
pub(super) fn save_group(anchors: &mut Anchors, id: BlobId, store: &mut BlobStore) -> Result<()> {
    let group: Vec<_> = ids_in(id.number).filter_map(|id| Some((id, anchors.get(id)?))).collect();
    if group.is_empty() {
        store.remove(id);
    } else {
        let blob = store.put_blob(id, &postcard::to_stdvec(&group).expect("plain data"))?;
        load_group(anchors, &blob);
    }
    Ok(())
}
