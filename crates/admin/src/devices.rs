//! Enrolling and reassigning devices.

use cellsync_index::{Filter, RawJson};
use cellsync_protocol::check_name;
use cellsync_server::{Counted, counted};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The most regions that one device searches.
const MAX_DEVICE_REGIONS: usize = 64;
/// The longest `first` filter. It crosses a device's link with each poll of a first download.
const MAX_FIRST_BYTES: usize = 8 << 10;
/// The same before its spaces and needless escapes are dropped.
const MAX_FIRST_TEXT_BYTES: usize = 32 * MAX_FIRST_BYTES;

/// Says why no device can be given these regions, if so.
pub fn check_regions(regions: &[String]) -> Result<(), String> {
    if !(1..=MAX_DEVICE_REGIONS).contains(&regions.len()) {
        return Err(format!("a device has 1 to {MAX_DEVICE_REGIONS} regions"));
    }
    for (at, region) in regions.iter().enumerate() {
        check_name(region).map_err(|error| error.to_string())?;
        if regions[..at].contains(region) {
            return Err(format!("the region {region} is named twice"));
        }
    }
    Ok(())
}

/// A valid `first` filter as JSON, unless it is empty. A parsed one may take forty times the memory.
#[derive(Clone, Debug)]
pub struct FirstFilter(Option<String>);

impl From<Filter> for FirstFilter {
    fn from(filter: Filter) -> FirstFilter {
        let json = || serde_json::to_string(&filter).expect("a filter is JSON");
        FirstFilter((!filter.is_empty()).then(json))
    }
}

impl Serialize for FirstFilter {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        RawJson(self.0.as_deref().unwrap_or("{}").into()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for FirstFilter {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<FirstFilter, D::Error> {
        let RawJson(text) = RawJson::deserialize(deserializer)?;
        if text.len() > MAX_FIRST_TEXT_BYTES {
            return Err(D::Error::custom(first_too_long()));
        }
        serde_json::from_str::<Filter>(&text).map(FirstFilter::from).map_err(D::Error::custom)
    }
}

/// A `first` filter as a device is sent it, or why it can't be. An empty one counts as none.
pub fn first_filter_json(filter: Option<&FirstFilter>) -> Result<Option<String>, String> {
    match filter.and_then(|filter| filter.0.as_ref()) {
        Some(json) if json.len() > MAX_FIRST_BYTES => Err(first_too_long()),
        json => Ok(json.cloned()),
    }
}

fn first_too_long() -> String {
    format!("first may have {MAX_FIRST_BYTES} bytes at most")
}

/// It bounds the parsing alone. A device may have far fewer regions.
fn region_names<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<String>, D::Error> {
    Counted::<String, 256>::deserialize(deserializer).map(|names| names.0)
}

/// Asks for a device's token.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Enrolment {
    /// The device's name.
    pub name: String,
    /// What it searches. It writes to the first. A replacement without any keeps those it has.
    #[serde(default, deserialize_with = "region_names")]
    pub regions: Vec<String>,
    /// Whether to replace the token of a device that is enrolled already.
    // Off by default, so that a mistyped name can't lock a working tablet out. It gives the name a
    // new token and keeps its pending captures; no gain was measured. Turn it on for a tablet that
    // was revoked or has lost its token. See journal/bugs/new-token-after-a-wipe.md.
    #[serde(default)]
    pub replace: bool,
    /// The records of a new region that it downloads before the rest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first: Option<FirstFilter>,
}

/// Enrols devices: all of them, or none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Enrolments {
    /// Each has its own name.
    #[serde(deserialize_with = "counted")]
    pub devices: Vec<Enrolment>,
}

/// The answer to [`Enrolments`]. The cloud keeps only hashes, so it can't give these again.
#[derive(Clone, Serialize, Deserialize)]
pub struct Tokens {
    /// One for each device, in order.
    pub tokens: Vec<String>,
}

/// Reassigns a device.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Assignment {
    /// What it searches. It writes to the first.
    #[serde(deserialize_with = "region_names")]
    pub regions: Vec<String>,
    /// Whether it lets go of its old regions before it downloads the new.
    // Off by default, as the tablet then finds nothing until the download ends. It gains the room of
    // the old regions. Turn it on for a disk that can't hold both. See journal/leaving-a-region.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub drop_first: bool,
    /// The records of a new region that it downloads before the rest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first: Option<FirstFilter>,
}

/// The answer to a revocation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revoked {
    /// Whether the tablet will be ordered to erase its records.
    #[serde(default)]
    pub wipe: bool,
    /// Why a wipe may not reach the tablet that it was meant for, and what to do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
}
