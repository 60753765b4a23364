//! The codes of the JSON errors that a device acts on.
//!
//! A gateway may refuse in the same JSON shape, so none of these is a general word.

/// 401: the token is wrong, replaced or revoked.
pub const BAD_TOKEN: &str = "bad_device_token";
/// 403, to an upload: the region has never been the device's first.
pub const NOT_A_WRITE_REGION: &str = "not_a_write_region";
/// 403, to a download: the region is not one of the device's.
pub const NOT_ASSIGNED: &str = "region_not_assigned";
/// 503: the store has gone back or is a backup, and serves no device until it is restored.
pub const RESTORE_NEEDED: &str = "restore_needed";
/// 503: the cloud takes no message of format 2 while a node of the release before is running.
pub const UPGRADE_PENDING: &str = "upgrade_pending";

/// Every code above.
pub const ALL: [&str; 5] =
    [BAD_TOKEN, NOT_A_WRITE_REGION, NOT_ASSIGNED, RESTORE_NEEDED, UPGRADE_PENDING];
