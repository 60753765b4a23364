//! The binary as its users meet it: real processes, files and sockets.

#![allow(clippy::disallowed_methods, reason = "the command line runs on real threads and clocks")]

mod back_office;
mod cloud;
mod device;
mod harness;
mod import;
mod journey;
mod nginx;
mod openapi;
mod proxy;
mod releases;
