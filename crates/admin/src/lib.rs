//! The admin API as its users see it: the JSON bodies, and a [`Client`] that sends them.

mod audit;
mod client;
mod devices;
mod feed;
mod files;
mod import;
mod import_part;
mod keys;
mod listing;
mod lookup;
mod operations;
mod records;
mod settings;
mod status;
mod stream;

pub use audit::*;
pub use client::{Client, ClientError, client_builder, http_client, with_authorities};
pub use devices::*;
pub use feed::*;
pub use files::*;
pub use import::*;
pub use import_part::ImportPart;
pub use keys::*;
pub use listing::*;
pub use lookup::*;
pub use operations::*;
pub use records::*;
pub use settings::*;
pub use status::*;
pub use stream::*;

/// The header that makes a write safe to send again: a repeat gets the first one's answer.
pub const IDEMPOTENCY_KEY: &str = "idempotency-key";
/// With the value [`RESPOND_ASYNC`], a long command answers 202 for as long as it runs. The client
/// then sends the same request again, with the same [`IDEMPOTENCY_KEY`].
pub const PREFER: &str = "prefer";
/// See [`PREFER`].
pub const RESPOND_ASYNC: &str = "respond-async";
