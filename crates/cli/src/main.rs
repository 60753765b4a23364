//! The `cellsync` command. Results go to stdout; progress, logs and errors go to stderr.

#![allow(clippy::disallowed_methods, reason = "the command line runs on real threads and clocks")]

mod admin;
mod allocator;
mod audit;
mod cloud;
mod cluster;
mod connect;
mod download;
mod enroll;
mod eval;
mod export;
mod files;
mod import;
mod input;
mod listing;
mod records;
mod recovery;
mod search;
mod settings;
mod status;

use std::process::ExitCode;

use anyhow::Result;
use cellsync_device_cli::{console, device, process};
use clap::Parser;

use process::{run, run_alone};

/// Offline vector search for tablets, kept in step with a cloud copy.
#[derive(Parser)]
#[command(name = "cellsync", version, max_term_width = 100)]
#[command(after_help = "To see it work, with nothing to set up: cellsync demo")]
enum Command {
    /// Run a small shift change on this machine, and check its results
    Demo(cellsync_fleet::DemoArgs),
    /// Measure recall, latency, disk and download size on your own vectors
    Eval(eval::Args),
    /// Begin a new cloud in an empty store
    Init(cloud::Init),
    /// Run one cloud node; nodes on one store form a cluster
    Cloud(cloud::Args),
    /// Start several cloud nodes as processes, and print their URLs
    Cluster(cluster::Args),
    /// Run one tablet, with its local API
    Device(device::Args),
    /// Show or set the collection's dimension, metric, model and dtype
    Collection(settings::Collection),
    /// Show a region, set what it does with captures, or delete it
    Region(settings::Region),
    /// Load a file of vectors into a region, and return once devices can sync them
    Import(import::Args),
    /// Search a region in the cloud, or a running tablet
    Search(Box<search::Search>),
    /// Count the records of a region or a running tablet, in all or by a field
    Count(search::Count),
    /// Print the ids and payloads of a region's records that match a filter
    List(listing::List),
    /// Delete records, by their ids or by a filter
    Delete(listing::Delete),
    /// Replace the payloads of some records
    Patch(records::Patch),
    /// Make a new version with the records of an earlier one
    Rollback(records::Rollback),
    /// Print a region's confirmed captures as JSON Lines
    Captures(records::Captures),
    /// Make records of held captures
    Promote(records::Promote),
    /// Say whether captures are held, records or deleted by now
    Lookup(records::Lookup),
    /// List the ids that two copies of a tablet have written without knowing of each other
    Conflicts(records::Conflicts),
    /// Let the captures before a cursor expire
    Ack(records::Ack),
    /// Store, get, share, list and delete a region's photos and manuals
    Files(files::Args),
    /// Enrol a device and print its token, or enrol all those of a CSV file
    Enroll(enroll::Args),
    /// Give a device other regions
    Reassign(admin::Reassign),
    /// Revoke a device's token, or wipe the device
    Revoke(admin::Revoke),
    /// Show the nodes, regions, epochs and devices
    Status(status::Args),
    /// List each admin write, with its time and key
    Audit(audit::Args),
    /// Train a new epoch, and return once every region has published it
    Retrain(admin::Retrain),
    /// Write a file that seeds a tablet with no network
    Bundle(download::Bundle),
    /// Write a region's records or feed, or a tablet's captures, as Parquet or JSON Lines
    Export(export::Args),
    /// Read and check everything in a store, or in a tablet's folder
    Verify(recovery::Verify),
    /// Copy a store, which may be in use, to an empty one
    Backup(recovery::Backup),
    /// Make devices follow the store, after a backup of it was put back
    Restore(recovery::Restore),
    /// List, create and revoke the cloud's keys
    Keys(admin::Keys),
    /// Run the shift-change benchmark on stand-in tablets
    Fleet(Box<cellsync_fleet::FleetArgs>),
}

impl Command {
    fn run(self) -> Result<()> {
        match self {
            Command::Demo(args) => cellsync_fleet::demo(args),
            Command::Fleet(args) => {
                allocator::use_mimalloc();
                cellsync_fleet::fleet(*args)
            }
            Command::Eval(args) => run(args.run()),
            Command::Init(args) => run(args.run()),
            Command::Cloud(args) => {
                allocator::use_mimalloc();
                run(args.run())
            }
            Command::Cluster(args) => run(args.run()),
            Command::Device(args) => run_alone(args.run()),
            Command::Collection(args) => run(args.run()),
            Command::Region(args) => run(args.run()),
            Command::Import(args) => run(args.run()),
            Command::Search(args) => run(args.run()),
            Command::Count(args) => run(args.run()),
            Command::List(args) => run(args.run()),
            Command::Delete(args) => run(args.run()),
            Command::Patch(args) => run(args.run()),
            Command::Rollback(args) => run(args.run()),
            Command::Captures(args) => run(args.run()),
            Command::Promote(args) => run(args.run()),
            Command::Lookup(args) => run(args.run()),
            Command::Conflicts(args) => run(args.run()),
            Command::Ack(args) => run(args.run()),
            Command::Files(args) => run(args.run()),
            Command::Audit(args) => run(args.run()),
            Command::Enroll(args) => run(args.run()),
            Command::Reassign(args) => run(args.run()),
            Command::Revoke(args) => run(args.run()),
            Command::Status(args) => run(args.run()),
            Command::Retrain(args) => run(args.run()),
            Command::Bundle(args) => run(args.run()),
            Command::Export(args) => run(args.run()),
            Command::Verify(args) => run(args.run()),
            Command::Backup(args) => run(args.run()),
            Command::Restore(args) => run(args.run()),
            Command::Keys(args) => run(args.run()),
        }
    }
}

fn main() -> ExitCode {
    let command = Command::parse();
    process::run_main(|| command.run())
}
