//! The JSON that only this interface takes. Other requests are the `cellsync` crate's.

use std::path::PathBuf;

use cellsync::{Capture, Metric, Options, Result};
use cellsync_protocol::json_text::compact;
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::arguments::invalid;

/// The fields of [`Options`], under the names that Kotlin and Swift have for them.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OpenRequest {
    cloud: Vec<String>,
    token: Option<String>,
    auto_sync: Option<bool>,
    dim: Option<usize>,
    metric: Option<Metric>,
    model: Option<String>,
    seed: Option<PathBuf>,
    more_seeds: Vec<PathBuf>,
    ca_pem: Option<String>,
    /// [`Options::allow_http`] says why this is off by default, and when to turn it on.
    plain_http: bool,
    file_cache_bytes: Option<u64>,
}

impl From<OpenRequest> for Options {
    fn from(request: OpenRequest) -> Options {
        let defaults = Options::default();
        Options {
            cloud: request.cloud,
            token: request.token,
            auto_sync: request.auto_sync.unwrap_or(defaults.auto_sync),
            dim: request.dim,
            metric: request.metric,
            model: request.model,
            seed: request.seed,
            more_seeds: request.more_seeds,
            ca_certificate: request.ca_pem.map(String::into_bytes),
            allow_http: request.plain_http,
            file_cache_bytes: request.file_cache_bytes.unwrap_or(defaults.file_cache_bytes),
            ..defaults
        }
    }
}

/// The body of an add over HTTP, without its vectors.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AddRequest {
    records: Option<Vec<KeyAndPayload>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyAndPayload {
    key: Option<String>,
    #[serde(default, deserialize_with = "compact_payload")]
    payload: Option<String>,
}

/// The limit on its size counts what it says, and not how the app's JSON writer has spelt that.
fn compact_payload<'de, D: serde::Deserializer<'de>>(
    json: D,
) -> std::result::Result<Option<String>, D::Error> {
    Ok(Option::<Box<RawValue>>::deserialize(json)?.map(|raw| compact(raw.get())))
}

impl AddRequest {
    /// Pairs each record with the next `dim` values.
    pub fn captures<'a>(&'a self, values: &'a [f32], dim: usize) -> Result<Vec<Capture<'a>>> {
        if dim == 0 {
            return Err(invalid("dim", "must not be 0"));
        }
        let vectors = values.chunks_exact(dim);
        let Some(records) = &self.records else { return Ok(vectors.map(Capture::new).collect()) };
        if records.len() != vectors.len() {
            let cause = format!("has {} records for {} vectors", records.len(), vectors.len());
            return Err(invalid("request", cause));
        }
        let captures = vectors.zip(records).map(|(vector, record)| Capture {
            vector,
            key: record.key.as_deref(),
            payload: record.payload.as_deref(),
        });
        Ok(captures.collect())
    }
}

/// The ids to delete.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeleteRequest {
    pub ids: Vec<String>,
}

/// The files to fetch.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WantRequest {
    pub names: Vec<String>,
}
