//! A local copy of one region, kept in step by downloads that survive cuts and restarts.
//!
//! To take a [`Step`](cellsync_protocol::Step): [`Replica::begin`] it, then pass each
//! [`Download::next`] part to [`Replica::install`] until the last, as [`Download::finish`] does. A
//! download doesn't borrow the replica, so upkeep goes on while it waits for the network.
//!
//! Nothing downloaded is trusted to be enough. Before a version is committed, its cells are hashed
//! and compared with the cloud's manifest.

mod apply;
mod bad_copy;
mod batches;
mod bundle;
mod compare;
mod download;
mod error;
mod first;
mod forecast;
mod proofs;
mod provenance;
mod read_ahead;
mod receipts;
mod reconcile;
mod replica;
mod sample;
mod source;
mod spare;
mod staging;

pub use bundle::{Bundle, BundleHead};
pub use download::{Download, Part};
pub use error::{Error, Result};
pub use first::FirstRecords;
pub use forecast::{Claim, Room};
pub use provenance::Provenance;
pub use replica::{Replica, View};
pub use source::{Sink, Source};
pub use staging::{give_up_staged, staged_bytes};
