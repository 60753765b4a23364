//! The `cellsync-device` command. Results go to stdout; progress, logs and errors go to stderr.

use std::path::PathBuf;
use std::process::ExitCode;

use cellsync_device_cli::process::{run_alone, run_main};
use cellsync_device_cli::{console, device};
use clap::Parser;

/// Offline vector search on a tablet, kept in step with a cloud copy.
#[derive(Parser)]
#[command(name = "cellsync-device", version, max_term_width = 100)]
enum Command {
    /// Run the tablet, with its local API
    Serve(device::Args),
    /// Read and check everything in a tablet's folder
    Verify {
        /// The folder of a tablet that isn't running
        dir: PathBuf,
    },
    /// Write a tablet's captures as JSON Lines
    Export {
        /// The folder of a tablet that isn't running
        dir: PathBuf,
        /// The file to write
        out: PathBuf,
    },
}

fn main() -> ExitCode {
    let command = Command::parse();
    run_main(|| match command {
        Command::Serve(args) => run_alone(args.run()),
        Command::Verify { dir } => run_alone(console::verifying(device::verify(dir))),
        Command::Export { dir, out } => run_alone(device::export(&dir, &out)),
    })
}
