//! Nodes through their HTTP interface, in one process, on simulated time and a store that can be
//! made to fail at a chosen call.

mod admin;
mod failover;
mod feed;
mod keys;
mod openapi;
mod overload;
mod rig;
mod shared_objects;
mod slow_store;
mod storage;
mod sync;
mod uploads;
