//! The simulated environment that nodes and tablets run in.

pub mod clock;
pub mod network;
pub mod process;
pub mod store;
