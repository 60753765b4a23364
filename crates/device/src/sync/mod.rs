//! Keeping in step with the cloud.

pub mod transport;
