//! What a node lets in and when, so that overload costs time and no caller starves another.

mod budget;
mod gate;
mod outbox;
mod pacer;
mod shedder;
mod throttle;

pub(crate) use budget::{Budget, QUERY_BYTES, Share};
pub(crate) use gate::{Gate, Pass};
pub(crate) use outbox::Outbox;
pub(crate) use pacer::Pacer;
pub(crate) use shedder::{Shedder, Urgency};
pub(crate) use throttle::Throttle;
