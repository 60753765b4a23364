//! The captures feed.

use base64::prelude::{BASE64_STANDARD, Engine};
use cellsync_server::Vector;
use serde::{Deserialize, Serialize};

use super::Record;

/// A page of a region's confirmed adds, in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Captures<V = Vector> {
    /// Empty only at the end.
    pub captures: Vec<Record<V>>,
    /// The cursor to go on from.
    pub next: String,
}

impl<V> Captures<V> {
    /// The same page, with its vectors in another encoding.
    pub(crate) fn map<W>(self, encode: impl Fn(V) -> W) -> Captures<W> {
        let record =
            |Record { id, vector, payload }| Record { id, vector: encode(vector), payload };
        Captures { captures: self.captures.into_iter().map(record).collect(), next: self.next }
    }
}

/// A vector as base64 of its little-endian floats: half as long as decimals, and far quicker.
#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "String", try_from = "&str")]
pub(crate) struct Base64(pub Vector);

impl From<Base64> for String {
    fn from(Base64(Vector(values)): Base64) -> String {
        BASE64_STANDARD.encode(bytemuck::cast_slice::<f32, u8>(&values))
    }
}

impl TryFrom<&str> for Base64 {
    type Error = base64::DecodeError;

    fn try_from(text: &str) -> Result<Base64, Self::Error> {
        Ok(Base64(Vector(bytemuck::pod_collect_to_vec(&BASE64_STANDARD.decode(text)?))))
    }
}
