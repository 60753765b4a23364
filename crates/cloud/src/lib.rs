//! A cloud node. It holds only caches: the truth is in an object store.
#![allow(unused_variables, dead_code, unused_imports)]

pub mod api;
mod context;
mod error;
mod history;
mod log;
mod node;
mod publisher;
mod serve;
mod store;
mod stored;
mod tuning;

pub use api::{Client, ClientError};
pub use error::{Error, Result};
pub use node::{Node, NodeParts, Peers};
pub use publisher::{ImportPart, PublishTuning};
pub use serve::{Config, Tls, serve};
pub use tuning::Tuning;
