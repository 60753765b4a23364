//! Nodes through their HTTP interface, in one process, on simulated time and a store that can be
//! made to fail at a chosen call.

mod admin;
mod any_order;
mod audit;
mod conditions;
mod counts;
mod devices;
mod failover;
mod feed;
mod files;
mod fleet_metrics;
mod gone_back;
mod jobs;
mod keys;
mod listing;
mod lookups;
mod lost_parts;
mod old_tablets;
mod openapi;
mod overload;
mod promotions;
mod races;
mod recoding;
mod regions;
mod restore;
mod rig;
mod rollbacks;
mod search;
mod shared_objects;
mod slow_store;
mod status;
mod storage;
mod sync;
mod upgrade;
mod uploads;
