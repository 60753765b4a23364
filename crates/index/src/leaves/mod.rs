//! An inverted file (IVF) of one-bit codes: *leaves* of rows around local centroids.
//!
//! Every live row is in one leaf. Leaves hang from *branches*, which make up the [`Tree`]. `insert` and
//! `bulk_load` add rows to it, `strays` keeps apart those that fit no leaf, `purge` takes the dead ones
//! out, and `rebuild` clusters it afresh. All of it follows from the records, so whatever is damaged is
//! made again.

mod assign;
mod branch;
mod bulk_load;
mod centroid;
mod grouping;
mod insert;
mod new_leaf;
mod points;
mod posting_list;
mod purge;
mod query;
mod rebuild;
mod route;
mod shared_errors;
mod strays;
mod tree;

pub(crate) use self::assign::Assignment;
pub(crate) use self::branch::{Branch, Leaf};
pub(crate) use self::centroid::Centroid;
pub(crate) use self::points::Points;
pub(crate) use self::posting_list::PostingList;
pub(crate) use self::query::{CodeTerms, LocalTable, PreparedQuery};
pub(crate) use self::rebuild::Rebuild;
pub(crate) use self::route::LeafPosition;
pub(crate) use self::tree::{Totals, Tree};
