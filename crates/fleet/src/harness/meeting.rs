//! How the parts of a run on one machine wait for each other, with no call to the cloud under test.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};

use crate::flags::Part;

const LOOK_EVERY: Duration = Duration::from_millis(20);
const CALLED_OFF: &str = "called-off";

/// A folder in which each part leaves a mark for each stage.
pub struct Meeting<'a>(pub &'a Path);

impl Meeting<'_> {
    pub fn wait_for_all(&self, stage: &str, part: Part) -> Result<()> {
        let mark = |part: Part| self.0.join(format!("{stage}-{}.reached", part.number()));
        fs::write(mark(part), "")?;
        while !part.all().all(|part| mark(part).exists()) {
            if let Ok(reason) = fs::read_to_string(self.0.join(CALLED_OFF)) {
                bail!(reason);
            }
            std::thread::sleep(LOOK_EVERY);
        }
        Ok(())
    }

    /// Fails every wait from now on.
    pub fn call_off(&self, reason: &anyhow::Error) {
        // It fails only if the run is over, and its folder is gone.
        fs::write(self.0.join(CALLED_OFF), format!("{reason:#}")).ok();
    }
}
