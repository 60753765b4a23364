//! Limits on how often and how much a node works.
//!
//! | Limit on | Type | Past it, a request |
//! | --- | --- | --- |
//! | one device's requests a second | [`DeviceRateLimiter`] | is refused |
//! | calls of the store a second | [`RateLimiter`] | waits |
//! | memory, turns and calls of the store at once | [`Budget`] | waits, or is refused |
//!
//! [`JobLimits`] has those of a node's jobs. Two rules hold for all of them: nothing keeps a shared turn
//! while it waits for something else, and small urgent work never stands in one line with bulk.

pub mod bounds;
mod budget;
mod jobs;
mod rate;

pub use budget::{Budget, Reservation};
pub use jobs::JobLimits;
pub use rate::{DeviceRateLimiter, Rate, RateLimiter};
