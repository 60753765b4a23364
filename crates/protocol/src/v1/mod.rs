//! The uploads, polls and receipts of format 1.
//!
//! Only tablets of 0.2.0 send them, and only the upgrade of a 0.2.0 folder or store reads them
//! otherwise. [`crate::v2`] replaces them all.

mod briefing;
mod facts;
mod features;
mod poll;
mod receipts;
mod upload;

pub use briefing::{Briefing, Gap};
pub use facts::{AddsSince, Facts, LateFrame, Question, Since};
pub use features::Features;
pub use poll::{Health, Poll, PollReply};
pub use receipts::{Receipt, Receipts};
pub use upload::{
    Action, Frame, Inquiry, OvertakenHead, Position, Refusal, UploadHead, UploadReply, Write,
};
