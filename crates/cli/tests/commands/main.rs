//! The binary as its users meet it: real processes, files and sockets.

mod cloud;
mod device;
mod harness;
mod import;
mod journey;
mod openapi;
