//! What the cloud knows of a device, and its folder may not.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::UploadReply;
use crate::{Digest, StreamId};

/// The end of some replies of a cloud with store format 3. Earlier releases ignore it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Briefing {
    /// The device's regions, if an upload was turned away for [`Briefing::IF_FIRST_HEADER`].
    pub moved_to: Option<Vec<String>>,
    /// The writes that its streams' marks have passed, if it has ever raised its generation in the region.
    pub gaps: Option<Vec<Gap>>,
    /// The regions that have been its first, for [`Briefing::WITH_REGIONS`], or if an upload was
    /// turned away for [`Briefing::IF_REGIONS_HEADER`].
    pub write_regions: Option<Vec<String>>,
}

impl Briefing {
    /// A header of an upload: its frames are to be logged only if the region is still the device's first.
    pub const IF_FIRST_HEADER: &str = "cellsync-if-first";
    /// Another: they are to be logged only if the device's write regions have this
    /// [`Briefing::tag`], or are just that one region.
    pub const IF_REGIONS_HEADER: &str = "cellsync-if-regions";
    /// A header of a poll, which asks for the gaps.
    pub const HEADER: &str = "cellsync-brief";
    /// Its value if the write regions are wanted too.
    pub const WITH_REGIONS: &str = "regions";

    /// Stands for a list of write regions.
    pub fn tag(write_regions: &[String]) -> String {
        hex::encode(&Digest::of_value(&write_regions).0[..8])
    }
}

impl UploadReply {
    /// The device's write regions, if the upload was turned away because it took them for others.
    pub fn write_regions(&self) -> Option<&[String]> {
        self.briefing.as_ref()?.write_regions.as_deref()
    }

    /// Whether a condition of the upload has kept its frames from being logged.
    pub fn is_turned_away(&self) -> bool {
        self.moved_to().or(self.write_regions()).is_some()
    }
}

/// Writes that uploads have stepped over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// Their stream.
    pub stream: StreamId,
    /// Their numbers there. A device with many gaps may have logged writes among these.
    pub seqs: Range<u64>,
}
