//! The simulated environment that nodes and tablets run in.

pub mod balancer;
pub mod clock;
pub mod network;
pub mod process;
pub mod store;
