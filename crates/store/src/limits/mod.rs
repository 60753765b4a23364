//! Limits on how often and how much a node works.
//!
//! | Limit on | Type | Past it, a request |
//! | --- | --- | --- |
//! | one device's requests a second | [`DeviceRateLimiter`] | is refused |
//! | calls of the store a second | [`RateLimiter`] | waits |
//! | jobs of one kind at once | [`JobLimits`] | waits |
//! | their memory, where sizes differ | [`ByteLimit`] | waits |

mod jobs;
mod memory;
mod rate;

pub use jobs::JobLimits;
pub use memory::{ByteLimit, bounds};
pub use rate::{DeviceRateLimiter, Rate, RateLimiter};
