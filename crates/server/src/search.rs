//! A search's request and answer, which are the same on a device and in the cloud.

use std::time::Duration;

use axum::extract::{FromRequest, Request};
use axum::response::Response;
use cellsync_index::{Filter, MAX_K};
use serde::{Deserialize, Serialize};

use crate::json::json_response;
use crate::{ApiError, Vector, parse, read_body};

/// The hits that a search returns unless it asks for another number.
pub const DEFAULT_K: usize = 10;
/// The longest body of a search.
pub const MAX_SEARCH_BYTES: usize = 1 << 20;

/// A search, with its `k` checked. It is an extractor.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SearchRequest {
    /// The query.
    pub vector: Vector,
    k: Option<usize>,
    /// Which records may be hits.
    pub filter: Option<Filter>,
    /// Search only this region.
    pub region: Option<String>,
    /// Search only the device's own captures.
    // Off by default, as the whole region is usually wanted. It keeps to this device's own ids; no
    // gain was measured. Turn it on to show a technician their own captures. It has no journal
    // entry.
    #[serde(default)]
    pub own_captures: bool,
}

impl SearchRequest {
    /// How many hits it asks for.
    pub fn k(&self) -> usize {
        self.k.unwrap_or(DEFAULT_K)
    }

    /// Parses a body.
    pub fn parse(body: &[u8]) -> Result<SearchRequest, ApiError> {
        let search = parse_usual(body).map_or_else(|| parse(body), Ok)?;
        match search.k() {
            1..=MAX_K => Ok(search),
            k => Err(ApiError::invalid(format!("k is {k}, but must be from 1 to {MAX_K}"))),
        }
    }
}

impl<S: Sync> FromRequest<S> for SearchRequest {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> Result<Self, ApiError> {
        SearchRequest::parse(&read_body(request.into_body(), MAX_SEARCH_BYTES).await?)
    }
}

/// Reads the vector apart, because `serde_json` would take longer over it than most searches do.
/// It gives up on any body that is unusual or wrong.
fn parse_usual(body: &[u8]) -> Option<SearchRequest> {
    const FIELD: &[u8] = br#""vector""#;
    let (before, rest) = body.split_at(body.windows(FIELD.len()).position(|text| text == FIELD)?);
    // With no object opened or quote escaped since the body began, the field is the body's own.
    if before.iter().filter(|byte| b"{\\".contains(byte)).count() != 1 {
        return None;
    }
    let list = rest[FIELD.len()..].trim_ascii_start().strip_prefix(b":")?;
    let (vector, after) = Vector::split_from(list.trim_ascii_start())?;
    let others = serde_json::from_slice(&[before, FIELD, b":[]", after].concat()).ok()?;
    Some(SearchRequest { vector, ..others })
}

/// One hit of an answer.
#[derive(Clone, Copy, Debug)]
pub struct HitView<'a> {
    /// The record's id.
    pub id: &'a str,
    /// Its region.
    pub region: &'a str,
    /// Cosine similarity, dot product or squared distance.
    pub score: f32,
    /// JSON text that was checked when it was written, or empty for none.
    pub payload: &'a str,
}

/// The answer to a search. It is written by hand so that payloads are copied, and not parsed again.
pub fn search_response<'a>(
    hits: impl IntoIterator<Item = HitView<'a>>,
    versions: &impl Serialize,
    complete: bool,
    took: Duration,
) -> Response {
    fn put(out: &mut Vec<u8>, before: &str, value: &(impl Serialize + ?Sized)) {
        out.extend_from_slice(before.as_bytes());
        serde_json::to_writer(out, value).expect("plain values can be written to memory");
    }
    let mut out = Vec::with_capacity(2048);
    out.extend_from_slice(br#"{"hits":["#);
    for (rank, hit) in hits.into_iter().enumerate() {
        put(&mut out, if rank == 0 { r#"{"id":"# } else { r#",{"id":"# }, hit.id);
        put(&mut out, r#","region":"#, hit.region);
        put(&mut out, r#","score":"#, &hit.score);
        let payload = if hit.payload.is_empty() { "null" } else { hit.payload };
        for text in [r#","payload":"#, payload, "}"] {
            out.extend_from_slice(text.as_bytes());
        }
    }
    put(&mut out, r#"],"versions":"#, versions);
    put(&mut out, r#","complete":"#, &complete);
    put(&mut out, r#","took_us":"#, &took.as_nanos().div_ceil(1000));
    out.push(b'}');
    json_response(out)
}
