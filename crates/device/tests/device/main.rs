//! A device with no cloud in reach. Tests that need one are in `cellsync-field`.

#![allow(clippy::disallowed_methods, reason = "it runs on real threads and clocks")]

mod calls;
mod crashes;
mod damage;
mod fixture;
mod hooked;
mod journal;
mod keys;
mod listing;
mod opening;
mod originals;
mod process;
mod refusals;
mod space;
mod threads;
mod waits;
