//! The admin API as its users see it: the JSON bodies, and a [`Client`] that sends them.

mod bodies;
mod client;
mod status;

pub use bodies::*;
pub use client::{Client, ClientError};
pub use status::*;

/// The header that makes a write safe to send again: a repeat gets the first one's answer.
pub const IDEMPOTENCY_KEY: &str = "idempotency-key";
