//! A cloud node. It holds only caches: the truth is in an object store.

pub mod api;
mod backup;
mod budget;
mod cloud;
mod cluster;
mod context;
mod control;
mod epochs;
mod error;
mod gate;
mod health;
mod history;
mod http;
mod log;
mod metrics;
mod node;
mod pacer;
mod probe;
mod publisher;
mod region;
mod repair;
mod serve;
mod served;
mod status;
mod store;
mod stored;
mod tuning;
mod upkeep;

pub use api::{Client, ClientError};
pub use error::{Error, Result};
pub use node::{Node, NodeParts, Peers};
pub use publisher::{ImportPart, PublishTuning};
pub use serve::{Config, StoreAt, Tls, serve};
pub use tuning::Tuning;
