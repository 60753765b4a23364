//! A cloud node. It holds only caches: the truth is in an object store.
#![allow(unused_variables, dead_code)]

mod error;
mod history;
mod publisher;

pub use error::{Error, Result};
