//! How a node's 9 GiB are shared out: the default bounds in bytes. The others follow from counts of jobs
//! and connections.

/// Writes under way.
pub const WRITES: usize = 1536 << 20;
/// What long changes take beyond that, while they are parsed.
pub const PARSING: usize = 384 << 20;
/// Devices' downloads under way.
pub const DOWNLOADS: usize = 512 << 20;
/// Long replies to keys, and filters.
pub const REPLIES: usize = 512 << 20;
/// What promotions, small imports and searches of several regions hold while they wait.
pub const WORK: usize = 512 << 20;
/// The same for the shares of other nodes' searches.
pub const SHARES: usize = 128 << 20;
/// Devices' receipts that are being read.
pub const RECEIPTS: usize = 256 << 20;
/// Pages of feeds that are being put together.
pub const FEED_PAGES: usize = 448 << 20;
/// The bodies of slots that are searched for ids.
pub const LOG_SEARCHES: usize = 128 << 20;
/// Publishes, with what they have read of their logs. Their shares never come to over 1,720 MiB.
pub const DRAFTS: usize = 1850 << 20;
