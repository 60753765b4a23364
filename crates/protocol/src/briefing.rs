//! What the cloud knows of a device, and its folder may not.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::StreamId;

/// The end of some replies of a cloud with store format 3. Earlier releases ignore it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Briefing {
    /// The device's regions, if an upload was turned away for [`Briefing::IF_FIRST_HEADER`].
    pub moved_to: Option<Vec<String>>,
    /// The writes that its streams' marks have passed, if it has ever raised its generation in the region.
    pub gaps: Option<Vec<Gap>>,
    /// The other regions that have writes of it, for [`Briefing::WITH_REGIONS`].
    pub former_regions: Option<Vec<String>>,
}

impl Briefing {
    /// A header of an upload: its frames are to be logged only if the region is still the device's first.
    pub const IF_FIRST_HEADER: &str = "cellsync-if-first";
    /// A header of a poll, which asks for the gaps.
    pub const HEADER: &str = "cellsync-brief";
    /// Its value if the former regions are wanted too.
    pub const WITH_REGIONS: &str = "regions";
}

/// Writes that uploads have stepped over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// Their stream.
    pub stream: StreamId,
    /// Their numbers there. A device with many gaps may have logged writes among these.
    pub seqs: Range<u64>,
}
