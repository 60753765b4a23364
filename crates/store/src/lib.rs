//! The lowest layer of a cloud node: the object store, and the logs on it.
//!
//! | Module | Job |
//! | --- | --- |
//! | [`Store`] | the object store, reduced to the calls that are relied on |
//! | [`backend`] | the real stores: an S3 bucket, and a folder |
//! | [`log`] | a hash-chained log on the store, which any node may append to |
//! | [`context`] | what all parts of a node share: the store, its clock, tuning and metrics |
//! | [`Cache`] | a node's memory of immutable objects |
//! | [`limits`] | the limits on rates, and on jobs at once |

#![allow(missing_docs, reason = "only a node's own crates call this one")]

pub mod backend;
mod cache;
pub mod context;
mod error;
mod fault;
pub mod limits;
pub mod log;
mod store;

pub use cache::Cache;
pub use error::{CONTENDED, Error, Result, catch_panic, overtaken};
pub use fault::Fault;
pub use store::*;
