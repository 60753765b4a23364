//! The URL paths of the sync protocol. Every request carries the device's token as a bearer key.
//!
//! A download that the cloud no longer keeps answers 410, and the device polls again.

use std::time::Duration;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Digest;

/// The type of every successful reply. A device keeps no byte of any other: the middle of a
/// resumed download has no header, so nothing else would tell it from a login page.
pub const CONTENT_TYPE: &str = "application/x-cellsync";

/// The messages of the cloud's 403 to an [`upload`], and to a [`poll`] or a download. They are the same
/// in every release, and are all that tells its refusal from a gateway's.
pub const NEVER_FIRST: &str = "that region has never been this device's first";
/// See [`NEVER_FIRST`].
pub const NOT_ASSIGNED: &str = "that region is not one of this device's";
/// The same for its 401 to a token.
pub const BAD_TOKEN: &str = "the token is wrong, replaced or revoked";
/// See [`BAD_TOKEN`].
pub const JUST_REVOKED: &str = "the key or token was revoked while its request was under way";

/// A header of a [`fetch`], with a random value that its reply repeats. A resource's bytes don't
/// say what was asked for, so an earlier reply could otherwise pass for this one.
pub const NONCE_HEADER: &str = "cellsync-nonce";

/// A header of the reply to a [`poll`], an [`upload`] or a [`fetch`]: the URL of the node that writes
/// the region. A device that was given that URL saves the cloud a hop by going there next.
pub const WRITER_HEADER: &str = "cellsync-writer";

/// Of the nodes that work, the one whose URL ranks highest for a region's `name` writes that region.
/// A device that ranks its URLs alike needs no [`WRITER_HEADER`] to find it.
pub fn rank(url: &str, name: &str) -> u64 {
    xxh3_64_with_seed(name.as_bytes(), xxh3_64(url.as_bytes()))
}

/// A header of a [`poll`]: for how many seconds the cloud may wait for a change, instead of answering
/// [`crate::Next::InStep`] at once. It waits for [`MAX_HOLD_SECONDS`] at most, and may answer sooner.
/// The reply is as fresh as any poll's at the moment when it is sent.
pub const HOLD_HEADER: &str = "cellsync-hold";

/// The longest that the cloud holds a poll.
pub const MAX_HOLD_SECONDS: u64 = 900;

/// Proxies close a connection that is idle for a minute. So the reply to a poll that is held for
/// longer than this begins with a zero byte at each such interval. If the poll then fails, the body
/// ends with no message.
pub const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(50);

/// A header of a held [`poll`]: a shorter [`KEEP_ALIVE_INTERVAL`] in seconds, so that the device soon
/// notices a lost node. A reply that begins with a zero repeats it. Nodes of 0.4.0 ignore it.
pub const KEEP_ALIVE_HEADER: &str = "cellsync-keep-alive";

/// The shortest that it may be. With its packet and the acknowledgement, that zero takes 1.4 MB a day.
pub const SHORTEST_KEEP_ALIVE: Duration = Duration::from_secs(10);

/// The longest TLS record that a device or a node sends. A record that is cut is worth nothing, and
/// the usual 16 KB take 2 s at 64 kbps. Each costs 22 bytes.
pub const TLS_RECORD_BYTES: usize = 4096;

/// A header of a held [`poll`]: the [`crate::v2::PollReply::settings_tag`] of the device's last reply. If
/// the settings have changed since, the poll is answered at once.
pub const SETTINGS_HEADER: &str = "cellsync-settings";

/// The end of that header if the poll follows one that was cut. Its reply then begins at once, and the
/// node reads the store while it holds it. One that doesn't know the mark answers as for new settings.
pub const RESUMED_MARK: &str = "+resumed";

/// A header of a [`poll`]: the version that the device is catching up to. No step by packs goes past
/// it, so a region that keeps growing doesn't put off what the device set out to get.
pub const GOAL_HEADER: &str = "cellsync-goal";

/// A header of a [`poll`] that is made beside a step: the version that this step leads to. It allows
/// the answer [`crate::Next::Abandon`].
pub const PENDING_HEADER: &str = "cellsync-pending";

/// A header of a reply: the URL of the node that the device should send its uploads to.
pub const UPLOAD_TO_HEADER: &str = "cellsync-upload-to";

/// A header of the reply to an [`upload`]: the milliseconds that the cloud took after its last byte.
/// It lets a device tell the cloud's delay from its own link's.
pub const LOGGING_HEADER: &str = "cellsync-logging-ms";

/// A header of a [`fetch`] of receipts: the digest of the manifest that they must come with.
pub const TARGET_HEADER: &str = "cellsync-target";
/// A header of a [`fetch`] of receipts, with any value: the device takes a [`crate::v2::ReceiptPage`].
/// A fetch without it is refused.
pub const PAGED_HEADER: &str = "cellsync-paged";

/// A header of a request for [`records`]: which they are, as [`crate::Resource::to_header`].
pub const RESOURCE_HEADER: &str = "cellsync-resource";

/// A header of a [`poll`]: `FOLDER.OPEN`, in hexadecimal. The first part is drawn once for the
/// device's folder, and the second each time it opens.
/// If an earlier value comes back after a later one, two devices are using one token.
pub const SESSION_HEADER: &str = "cellsync-session";

/// On each reply while a node and most others are short of processor time. The device then waits out
/// late replies, as probes and copies would add to their work.
pub const BUSY_HEADER: &str = "cellsync-busy";

/// `POST` a [`crate::v2::Poll`] here.
pub fn poll(region: &str) -> String {
    format!("/sync/v1/regions/{region}/poll")
}

/// `POST` an [upload](crate::v2::UploadHead) here.
pub fn upload(region: &str) -> String {
    format!("/sync/v1/regions/{region}/upload")
}

/// `GET` a pack here, with `Range: bytes=OFFSET-` to resume.
pub fn pack(region: &str, digest: Digest) -> String {
    format!("/sync/v1/regions/{region}/packs/{digest}")
}

/// `GET` records here as a [`pack`], with [`RESOURCE_HEADER`]. The name is their
/// [`crate::records_name`], so a proxy's copy serves every version that has the same records.
pub fn records(region: &str, name: Digest) -> String {
    format!("/sync/v1/regions/{region}/records/{name}")
}

/// `POST` any other [`crate::Resource`] here, to get its bytes from `offset` on.
pub fn fetch(region: &str, offset: u64) -> String {
    format!("/sync/v1/regions/{region}/fetch?offset={offset}")
}

/// A [`fetch`] of at most `limit` bytes.
pub fn fetch_at_most(region: &str, offset: u64, limit: Option<u64>) -> String {
    fetch(region, offset) + &limit.map_or(String::new(), |limit| format!("&limit={limit}"))
}
