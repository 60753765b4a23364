//! What is still read of format 1, which releases up to 0.2.0 spoke. [`crate::v2`] replaces it.
//!
//! Stores and converted folders keep its frames and receipts, and a lost tablet still sends its polls.

mod poll;
mod receipts;
mod upload;

pub use poll::{Health, Poll};
pub use receipts::{Receipt, Receipts};
pub use upload::{Action, Frame, Gap, Position, Write};
