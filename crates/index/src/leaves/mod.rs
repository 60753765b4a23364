//! An inverted file (IVF) of one-bit codes: small *leaves* of rows around local centroids.
//!
//! Every live row has a *primary* copy in its nearest leaf, and most have a *spilled* copy in
//! another. Leaves hang from *branches*, which make up the [`Tree`]. `insert` adds rows to it, `purge`
//! takes the dead ones out, and `rebuild` clusters it afresh. All of it follows from the records, so
//! whatever is damaged is made again.

mod arrange;
mod assign;
mod branch;
mod centroid;
mod insert;
mod new_leaf;
mod points;
mod posting_list;
mod purge;
mod query;
mod reassign;
mod rebuild;
mod route;
mod tree;

pub(crate) use self::assign::Assignment;
pub(crate) use self::branch::{Branch, Leaf, LooseLeaf};
pub(crate) use self::centroid::{Centroid, Shape};
pub(crate) use self::points::Points;
pub(crate) use self::posting_list::PostingList;
pub(crate) use self::query::{CodeTerms, LocalTable, PreparedQuery, SIGN_ERROR};
pub(crate) use self::rebuild::Rebuild;
pub(crate) use self::route::{LeafLanes, LeafPosition, Probe};
pub(crate) use self::tree::{Totals, Tree};
