//! Runs the [trials of recall](cellsync_fleet::trials).

use clap::Parser;

fn main() -> anyhow::Result<()> {
    cellsync_fleet::trials::Trial::parse().run()
}
