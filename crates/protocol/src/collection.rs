//! A collection's settings, and the checks that device and cloud both make on a write.

mod any_json;

use cellsync_codec::{MAX_ID_BYTES, MAX_PAYLOAD_BYTES, Metric, Space, SpaceError, VectorError};
use half::f16;
use serde::{Deserialize, Serialize};

use any_json::AnyJson;

/// The longest name of a region or a device.
pub const MAX_NAME_BYTES: usize = 64;

/// The precision in which captures reach the cloud.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Dtype {
    /// Bit for bit.
    #[default]
    F32,
    /// Rounded to half precision.
    F16,
}

/// The one collection of a cloud.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collection {
    /// Random. It tells collections apart, and seeds the rotation.
    pub id: u64,
    /// Values in a vector.
    pub dim: usize,
    /// How vectors are compared.
    pub metric: Metric,
    /// The embedding model's name.
    pub model: Option<String>,
    /// The precision of uploads.
    pub dtype: Dtype,
}

/// Why a write is refused.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum RecordError {
    /// The vector doesn't fit the collection.
    #[error(transparent)]
    Vector(#[from] VectorError),
    /// The vector fits, but not once it is rounded to f16.
    #[error("the collection's dtype is f16, and after rounding to it {0}")]
    Rounded(VectorError),
    /// The id is empty or too long.
    #[error("the id has {0} bytes, but must have from 1 to {MAX_ID_BYTES}")]
    Id(usize),
    /// The payload is too long.
    #[error("the payload has {0} bytes, but may have {MAX_PAYLOAD_BYTES} at most")]
    PayloadSize(usize),
    /// The payload isn't JSON, or nests too deeply.
    #[error("the payload is not usable JSON: {0}")]
    PayloadSyntax(String),
    /// A region's or device's name breaks the rule.
    #[error(
        "the name {0:?} must be 1 to {MAX_NAME_BYTES} ASCII letters, digits, '-', '_' or '.', \
         and not start with '.'"
    )]
    Name(String),
}

impl Collection {
    /// Its geometry.
    pub fn space(&self) -> Result<Space, SpaceError> {
        Space::new(self.dim, self.metric, self.id)
    }
}

impl Dtype {
    /// A capture's vector, as the cloud gets it.
    pub fn round(self, vector: &[f32]) -> Vec<f32> {
        match self {
            Dtype::F32 => vector.to_vec(),
            Dtype::F16 => vector.iter().map(|&x| f16::from_f32(x).to_f32()).collect(),
        }
    }

    /// Checks that a capture's vector suits `space`, both as given and as the cloud will get it.
    pub fn check(self, space: &Space, vector: &[f32]) -> Result<(), RecordError> {
        space.check(vector)?;
        if self == Dtype::F16 {
            space.check(&self.round(vector)).map_err(RecordError::Rounded)?;
        }
        Ok(())
    }
}

/// Checks a record's id.
pub fn check_id(id: &str) -> Result<(), RecordError> {
    if (1..=MAX_ID_BYTES).contains(&id.len()) { Ok(()) } else { Err(RecordError::Id(id.len())) }
}

/// Checks a payload: JSON text under 128 levels deep, or empty for none.
pub fn check_payload(payload: &str) -> Result<(), RecordError> {
    if payload.len() > MAX_PAYLOAD_BYTES {
        return Err(RecordError::PayloadSize(payload.len()));
    }
    if !payload.is_empty() {
        serde_json::from_str::<AnyJson>(payload)
            .map_err(|error| RecordError::PayloadSyntax(error.to_string()))?;
    }
    Ok(())
}

/// Checks a region's or a device's name. One that passes is safe in a path or a URL.
pub fn check_name(name: &str) -> Result<(), RecordError> {
    let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if plain && (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.starts_with('.') {
        return Ok(());
    }
    Err(RecordError::Name(name.chars().take(2 * MAX_NAME_BYTES).collect()))
}

/// The id of a device's capture.
pub fn capture_id(device: &str, key: &str) -> String {
    [device, "/", key].concat()
}

/// The device and key of an id that could be a capture's.
pub fn split_capture_id(id: &str) -> Option<(&str, &str)> {
    id.split_once('/')
}
