//! A cloud node. It holds only caches: the truth is in an object store.
//!
//! | Module | Job |
//! | --- | --- |
//! | `store` | the object store, reduced to the calls that are relied on |
//! | `context`, `admission` | what all parts share, and the limits on what is let in |
//! | `log` | a hash-chained log on the store, which any node may append to |
//! | `control` | the log of the collection, devices and keys |
//! | `region` | a region's log, which orders and confirms its writes |
//! | `requests` | what makes an admin write take effect once |
//! | `uploads` | objects with the bytes of many regions' uploads, which their logs refer to |
//! | `publisher` | turns that log into versions that devices download |
//! | `cluster` | which nodes are alive, and which writes each region |
//! | `node` | all of the above as one node, with its duties |
//! | `http`, [`api`] | its routes, their JSON bodies, and a client |
//! | `serve` | a node as a process: real stores, sockets and TLS |

mod admission;
pub mod api;
mod audit;
mod cluster;
mod context;
mod control;
mod error;
mod http;
mod log;
mod node;
mod publisher;
mod region;
mod requests;
mod serve;
mod store;
mod uploads;

pub use api::{Client, ClientError};
pub use cluster::{NoPeers, Peers};
pub use context::Tuning;
pub use error::{Error, Result};
pub use node::{Node, NodeParts};
pub use publisher::{ImportPart, PublishTuning};
pub use serve::{Config, StoreAt, Tls, serve};
