//! Who made each admin write.
//!
//! A write's author is stored in the same slot as the write, in the control log or a region's, so
//! no crash can part them and a write waits for nothing more. Nodes later copy those into the audit's
//! own log, which records how far each source has been copied, so each is listed once. The few writes
//! that have no slot of their own leave a note before they start.

mod log;

pub(crate) use log::{AuditLog, Copied, Cursor, Event, Round};
