//! What the `cellsync-device` command shares with the `cellsync` command.
//!
//! `cellsync` also holds the cloud, which needs Unix. This part builds wherever a device does.

#![allow(clippy::disallowed_methods, reason = "the command line runs on real threads and clocks")]

pub mod console;
pub mod device;
pub mod process;
