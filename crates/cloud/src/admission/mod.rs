//! What a node lets in and when, so that overload costs time and no caller starves another.
//!
//! | Limit on | Type | Past it, a request |
//! | --- | --- | --- |
//! | memory for writes and downloads | [`Budget`], [`DownloadCache`] | is refused |
//! | memory that a request's work holds | [`Budget::reserve`] | waits |
//! | one caller's requests at once | [`ConcurrencyLimit`] | is refused |
//! | one connection's requests that have no caller | [`Connection`] | is not read |
//! | connections that no caller uses | [`Connections`] | closes the oldest |
//! | devices that are served, for the processors, the link and the store | [`Seats`] | is told when to return |
//! | processor time for TLS handshakes | [`HandshakeQueue`] | waits |
//!
//! The limits on rates and on jobs are in [`cellsync_store::limits`].

mod concurrency;
mod connections;
mod download_cache;
mod exchange;
mod handshakes;
mod seat_limit;
mod seats;

pub(crate) use cellsync_store::limits::{Budget, Reservation};
pub(crate) use concurrency::{ConcurrencyLimit, Permit};
pub(crate) use connections::Connections;
pub(crate) use download_cache::DownloadCache;
pub(crate) use exchange::{Connection, Exchange, Unfinished};
pub(crate) use handshakes::HandshakeQueue;
pub(crate) use seats::{Errand, Seats};
