//! A cloud node. It holds only caches: the truth is in an object store.
//!
//! The layers below it are crates of their own: [`cellsync_store`], [`cellsync_region`] and
//! [`cellsync_publisher`]. Each module here uses only those above it in this table.
//!
//! | Module | Job |
//! | --- | --- |
//! | `admission` | the limits on what is let in |
//! | `audit` | the log of who made each admin write |
//! | `requests` | what makes an admin write take effect once |
//! | `control` | the log of the collection, devices and keys |
//! | `cluster` | which nodes are alive, and which writes each region |
//! | `node` | all of the above as one node, with its duties |
//! | `file_store` | photos and manuals, which are kept outside every log |
//! | `socket` | a client's connection, which can gather an upload before it is read |
//! | `http` | its routes, whose JSON bodies and client are in [`api`] |
//! | `serve` | a node as a process: sockets and TLS |

mod admission;
mod audit;
mod cluster;
mod control;
mod file_store;
mod http;
mod node;
mod requests;
mod serve;
mod socket;

pub use cellsync_admin as api;
pub use cellsync_admin::{Client, ClientError, ImportPart};
pub use cellsync_store::context::{PublishTuning, Tuning};
pub use cellsync_store::{Error, Result};
pub use cluster::{NoPeers, Peers, Progress};
pub use file_store::FileStore;
pub use node::{Node, NodeParts};
pub use serve::{Config, StoreAt, Tls, serve};
