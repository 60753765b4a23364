//! What a node lets in and when, so that overload costs time and no caller starves another.

mod budget;
mod gate;
mod outbox;
mod pacer;
mod throttle;

pub(crate) use budget::{Budget, Share};
pub(crate) use gate::{Gate, Pass};
pub(crate) use outbox::Outbox;
pub(crate) use pacer::Pacer;
pub(crate) use throttle::Throttle;
