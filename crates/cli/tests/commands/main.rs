//! The binary as its users meet it: real processes, files and sockets.

#![allow(clippy::disallowed_methods, reason = "the command line runs on real threads and clocks")]

mod back_office;
mod cloud;
mod connections;
mod device;
mod enroll;
mod export;
mod files;
mod harness;
mod import;
mod journey;
#[cfg(target_os = "linux")]
mod memory;
mod messages;
mod nginx;
mod openapi;
mod other_systems;
mod proxy;
mod queries;
mod releases;
mod removed_files;
