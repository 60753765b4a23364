//! Stand-in tablets on flaky links, and a checker of what they answered.
//!
//! Everything here sees cellsync from outside: it starts real processes and speaks to them over
//! their public HTTP API.

pub mod data;

/// Arguments of `cellsync fleet`.
#[derive(Debug, clap::Args)]
pub struct FleetArgs {}

/// Arguments of `cellsync demo`.
#[derive(Debug, clap::Args)]
pub struct DemoArgs {}

/// Runs `cellsync fleet`. It blocks, and must not be called inside an async runtime.
pub fn fleet(_args: FleetArgs) -> anyhow::Result<()> {
    anyhow::bail!("the shift change isn't built yet")
}

/// Runs `cellsync demo`. It blocks, and must not be called inside an async runtime.
pub fn demo(_args: DemoArgs) -> anyhow::Result<()> {
    anyhow::bail!("the demo isn't built yet")
}
