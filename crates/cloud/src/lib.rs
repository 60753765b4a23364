//! A cloud node. It holds only caches: the truth is in an object store.
#![allow(unused_variables, dead_code, unused_imports)]

mod context;
mod error;
mod history;
mod log;
mod publisher;
mod store;
mod stored;
mod tuning;

pub use error::{Error, Result};
pub use tuning::Tuning;
