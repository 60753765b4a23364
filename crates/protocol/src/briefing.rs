//! What the cloud knows of a device, and its folder may not.

use serde::{Deserialize, Serialize};

/// The end of some replies of a cloud with store format 3. Earlier releases ignore it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Briefing {
    /// The device's regions, if an upload was turned away for [`Briefing::IF_FIRST_HEADER`].
    pub moved_to: Option<Vec<String>>,
}

impl Briefing {
    /// A header of an upload: its frames are to be logged only if the region is still the device's first.
    pub const IF_FIRST_HEADER: &str = "cellsync-if-first";
}
