//! The URL paths of the sync protocol. Every request carries the device's token as a bearer key.
//!
//! A download that the cloud no longer keeps answers 410, and the device polls again.

use crate::Digest;

/// The type of every successful reply. A device keeps no byte of any other: the middle of a
/// resumed download has no header, so nothing else would tell it from a login page.
pub const CONTENT_TYPE: &str = "application/x-cellsync";

/// A header of a [`fetch`], with a random value that its reply repeats. A resource's bytes don't
/// say what was asked for, so an earlier reply could otherwise pass for this one.
pub const NONCE_HEADER: &str = "cellsync-nonce";

/// A header of the reply to a [`poll`], an [`upload`] or a [`fetch`]: the URL of the node that writes
/// the region. A device that was given that URL saves the cloud a hop by going there next.
pub const WRITER_HEADER: &str = "cellsync-writer";

/// `POST` a [`crate::Poll`] here.
pub fn poll(region: &str) -> String {
    format!("/sync/v1/regions/{region}/poll")
}

/// `POST` an [upload](crate::UploadHead) here.
pub fn upload(region: &str) -> String {
    format!("/sync/v1/regions/{region}/upload")
}

/// `GET` a pack here, with `Range: bytes=OFFSET-` to resume.
pub fn pack(region: &str, digest: Digest) -> String {
    format!("/sync/v1/regions/{region}/packs/{digest}")
}

/// `POST` any other [`crate::Resource`] here, to get its bytes from `offset` on.
pub fn fetch(region: &str, offset: u64) -> String {
    format!("/sync/v1/regions/{region}/fetch?offset={offset}")
}
