//! A device with no cloud in reach. Tests that need one are in `cellsync-cloud`.

mod calls;
mod crashes;
mod damage;
mod fixture;
mod opening;
mod space;
mod threads;
