//! What goes wrong in the field, played by a real device against a real node on a virtual clock.

mod bundles;
mod copies;
mod downloads;
mod failed_surveys;
mod failover;
mod files;
mod first_records;
mod handover;
mod histories;
mod idle;
mod link;
mod links;
mod listing;
mod months;
mod queries;
mod queues;
mod regions;
mod restored_deletions;
mod roaming;
mod rounds;
mod sharing;
mod site;
mod tablets;
mod wipes;
mod writes;
