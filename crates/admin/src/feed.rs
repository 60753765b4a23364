//! The captures feed.

use base64::prelude::{BASE64_STANDARD, Engine};
use cellsync_server::{Payload, Vector};
use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};

/// A request for the feed with this header, of any value, gets each [`Capture::order`].
/// Clients of 0.4.0 would refuse the field.
pub const ORDERS_HEADER: &str = "cellsync-orders";

/// A device's add, as the cloud confirmed it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Capture<V = Vector> {
    /// `DEVICE/KEY`.
    pub id: String,
    /// Its embedding.
    pub vector: V,
    /// Any JSON.
    #[serde(default)]
    pub payload: Payload,
    /// When the cloud logged it.
    pub time: Option<DateTime<Utc>>,
    /// Names it among its id's captures, of which the one whose text sorts last beats the others.
    /// A node of 0.4.0 gives none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub order: Option<String>,
}

/// A page of a region's confirmed adds, in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Captures<V = Vector> {
    /// Empty only at the end.
    pub captures: Vec<Capture<V>>,
    /// The cursor to go on from.
    pub next: String,
}

impl<V> Captures<V> {
    /// The same page, with its vectors in another encoding.
    pub fn map<W>(self, encode: impl Fn(V) -> W) -> Captures<W> {
        let capture = |Capture { id, vector, payload, time, order }| Capture {
            id,
            vector: encode(vector),
            payload,
            time,
            order,
        };
        Captures { captures: self.captures.into_iter().map(capture).collect(), next: self.next }
    }
}

/// Says that the back office has every capture before a cursor, so that they may expire.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Acknowledgement {
    /// A page's [`Captures::next`].
    pub cursor: String,
}

/// One capture of the feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CaptureName {
    /// Its [`Capture::id`].
    pub id: String,
    /// Its [`Capture::order`].
    pub order: String,
}

/// Makes records of held captures. It has either `captures` or `ids`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Promote {
    /// Each becomes a record if it is live. No other capture of its id does.
    #[serde(default, deserialize_with = "some_counted", skip_serializing_if = "Option::is_none")]
    pub captures: Option<Vec<CaptureName>>,
    /// Only their ids.
    #[serde(default, deserialize_with = "some_counted", skip_serializing_if = "Option::is_none")]
    pub ids: Option<Vec<String>>,
    /// How far the feed has been read. Each of `ids` means its last capture before that. Without
    /// it, an id that may mean more than one capture is skipped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
}

fn some_counted<'de, D, T>(deserializer: D) -> Result<Option<Vec<T>>, D::Error>
where
    D: serde::Deserializer<'de>,
    T: Deserialize<'de>,
{
    cellsync_server::counted(deserializer).map(Some)
}

/// The answer to a [`Promote`]. Each id is in one of the lists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promoted {
    /// The first version that has the new records.
    pub version: u64,
    /// The ids that became records.
    pub promoted: Vec<String>,
    /// Those that are no live held capture: deleted, expired, unknown or a record already. Or
    /// else its live capture is not the one that was meant.
    pub skipped: Vec<String>,
}

/// A vector as base64 of its little-endian floats: half as long as decimals, and far quicker.
#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "String", try_from = "&str")]
pub struct Base64(pub Vector);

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
