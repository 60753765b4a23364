//! A device with no cloud in reach. Tests that need one are in `cellsync-cloud`.

#![allow(clippy::disallowed_methods, reason = "it runs on real threads and clocks")]

mod calls;
mod crashes;
mod damage;
mod fixture;
mod opening;
mod space;
mod threads;
