//! A search's request and answer, which are the same on a device and in the cloud.

use std::time::Duration;

use axum::response::Response;
use cellsync_index::SearchRequest;
use serde::Serialize;

use crate::json::json_response;
use crate::{ApiError, Vector, parse};

/// The longest body of a search.
pub const MAX_SEARCH_BYTES: usize = 1 << 20;

/// Parses and checks the body of a search.
pub fn parse_search(body: &[u8]) -> Result<SearchRequest<'static>, ApiError> {
    let search = parse_usual(body).map_or_else(|| parse(body), Ok)?;
    search.check().map_err(ApiError::invalid)?;
    Ok(search)
}

/// Reads the vector apart, because `serde_json` would take longer over it than most searches do.
/// It gives up on any body that is unusual or wrong.
fn parse_usual(body: &[u8]) -> Option<SearchRequest<'static>> {
    const FIELD: &[u8] = br#""vector""#;
    let (before, rest) = body.split_at(body.windows(FIELD.len()).position(|text| text == FIELD)?);
    // With no object opened or quote escaped since the body began, the field is the body's own.
    if before.iter().filter(|byte| b"{\\".contains(byte)).count() != 1 {
        return None;
    }
    let list = rest[FIELD.len()..].trim_ascii_start().strip_prefix(b":")?;
    let (vector, after) = Vector::split_from(list.trim_ascii_start())?;
    let others = serde_json::from_slice(&[before, FIELD, b":[]", after].concat()).ok()?;
    Some(SearchRequest { vector: Some(vector.0.into()), ..others })
}

/// One hit of an answer.
#[derive(Clone, Copy, Debug)]
pub struct HitView<'a> {
    /// The record's id.
    pub id: &'a str,
    /// Its region.
    pub region: &'a str,
    /// Cosine similarity, dot product or squared distance. In a search with text, a relevance.
    pub score: f32,
    /// JSON text that was checked when it was written, or empty for none.
    pub payload: &'a str,
}

/// The answer to a search. It is written by hand so that payloads are copied, and not parsed again.
pub fn search_response<'a>(
    hits: impl IntoIterator<Item = HitView<'a>>,
    next: &str,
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
    put(&mut out, r#"],"next":"#, next);
    put(&mut out, r#","versions":"#, versions);
    put(&mut out, r#","complete":"#, &complete);
    put(&mut out, r#","took_us":"#, &took.as_nanos().div_ceil(1000));
    out.push(b'}');
    json_response(out)
}
