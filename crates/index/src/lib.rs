//! A persistent vector index with one writer and any number of lock-free readers.
//!
//! The *blob store* keeps immutable blobs in mapped files and commits sets of them atomically. On it
//! stand the *records*, which are the truth, and the *leaves*, which make search quick and can
//! always be recomputed from the records. A [`Snapshot`] is one commit of both.

mod blob_store;
mod early_checks;
mod error;
mod few_records;
mod filter;
mod leaves;
mod lines;
mod memory_budget;
mod originals;
mod outlining;
mod planes;
mod query;
mod raw_json;
mod records;
mod search;
mod search_index;
mod snapshot;
mod transaction;
mod words;
mod writer;

pub use blob_store::{ReserveHandle, is_cache_scarce};
pub use error::{Error, Result};
pub use few_records::FewRecords;
pub use filter::*;
pub use originals::Original;
pub use query::*;
pub use raw_json::RawJson;
pub use records::{StoredRecord, mean_compression_saving};
pub use search::{Found, Hit, Originals, Query, Stage, Work, search, searched_bytes};
pub use snapshot::{LeanSnapshot, Snapshot};
pub use transaction::Transaction;
pub use words::{
    DistanceScale, MAX_TEXT_BYTES, PayloadTerms, Placed, Ranker, TermCache, TextError, TextQuery,
    WordCounts, WordScore,
};
pub use writer::{Index, Size};
