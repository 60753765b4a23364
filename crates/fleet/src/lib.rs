//! Tablets on flaky links, and a checker of what they answered.
//!
//! A workload sees cellsync from outside. It starts real processes, speaks to them
//! over their public HTTP API and records a [`history`]; the [checker](check) then holds that
//! record against each promise.

#![allow(clippy::disallowed_methods, reason = "benchmarks run on real threads and clocks")]

mod bucket;
pub mod check;
mod command;
mod corpus;
pub mod data;
mod faults;
mod flags;
mod harness;
pub mod history;
pub mod link;
mod load;
mod outcome;
mod report;
mod share;
mod shift;
mod traffic;
pub mod trials;

pub use command::{DemoArgs, FleetArgs, demo, fleet};
pub use harness::disk_bytes;
