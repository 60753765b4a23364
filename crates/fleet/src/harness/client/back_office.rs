//! The calls that the back office makes to the cloud.

use base64::prelude::{BASE64_STANDARD, Engine};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use ureq::http::Method;

use super::{Client, Outgoing, encode, parse, payload_text};
use crate::history::{Answer, Call, Failure, Promoted, Record, RegionState, Stored, fingerprint};

const FEED_PAGE: usize = 10_000;

/// A reader's place in the capture feed.
#[derive(Default)]
pub struct Cursor {
    after: Option<String>,
    pub skipped: usize,
}

impl Client {
    pub fn set_sharing(&self, shares: bool) -> Answer<()> {
        let body = encode(&json!({ "captures": if shares { "share" } else { "hold" } }));
        self.with_retries(|| self.send(Method::PUT, &self.region_path(""), &body).map(drop))
    }

    pub fn change(&self, upsert: Vec<Record>, delete: Vec<String>) -> Answer<u64> {
        #[derive(Serialize)]
        struct Body<'a> {
            upsert: Vec<Outgoing<'a>>,
            delete: &'a [String],
        }
        let outgoing = upsert.iter().map(|record| self.outgoing(record)).collect();
        let body = encode(&Body { upsert: outgoing, delete: &delete });
        let call =
            || Ok(self.ask::<Written>(Method::POST, &self.region_path("/changes"), &body)?.version);
        self.recorded(call, |answer| Call::Change { upsert, delete, answer })
    }

    /// Gives existing records these payloads. Each must have the vector that its row says.
    pub fn patch(&self, records: Vec<Record>) -> Answer<u64> {
        let patches = records.iter().map(|record| {
            json!({ "id": record.id, "payload": RawValue::from_string(record.payload.clone()).ok() })
        });
        let body = encode(&json!({ "patch": Vec::from_iter(patches) }));
        let call =
            || Ok(self.ask::<Written>(Method::POST, &self.region_path("/changes"), &body)?.version);
        self.recorded(call, |answer| Call::Patch { records, answer })
    }

    pub fn promote(&self, ids: Vec<String>) -> Answer<Promoted> {
        let body = encode(&json!({ "ids": ids }));
        let call = || self.ask(Method::POST, &self.region_path("/promote"), &body);
        self.recorded(call, |answer| Call::Promote { ids, answer })
    }

    /// Sends the rollback until it is answered. It takes effect once.
    pub fn roll_back(&self, to: u64) -> Answer<u64> {
        let (path, body) = (self.region_path("/rollback"), encode(&json!({ "version": to })));
        let key = format!("rollback-{}", self.recorder.clock.now().as_nanos());
        let attempt =
            || parse::<Written>(&self.send_once(Method::POST, &path, &body, Some(&key))?);
        self.recorded(
            || Ok(self.with_retries(attempt)?.version),
            |answer| Call::Rollback { to, answer },
        )
    }

    /// Acknowledges all that the reader at `cursor` has had.
    pub fn ack(&self, cursor: &Cursor) -> Answer<()> {
        let body = encode(&json!({ "cursor": cursor.after }));
        self.recorded(
            || self.send(Method::POST, &self.region_path("/captures/ack"), &body).map(drop),
            Call::Ack,
        )
    }

    /// Revokes a tablet's token, and orders it to wipe itself.
    pub fn wipe(&self, tablet: &str) -> Answer<()> {
        let path = format!("/v1/devices/{}?wipe=true", escape(tablet));
        self.with_retries(|| self.send(Method::DELETE, &path, &[]).map(drop))
    }

    pub fn region(&self) -> Answer<RegionState> {
        self.recorded(|| self.ask(Method::GET, &self.region_path(""), &[]), Call::Region)
    }

    /// The next page of the feed. It is empty at the end.
    pub fn feed(&self, cursor: &mut Cursor) -> Answer<Vec<Stored>> {
        let skipped = cursor.skipped;
        let page = self.recorded(
            || self.feed_page(&mut cursor.after),
            |answer| Call::Feed { skipped, answer },
        )?;
        cursor.skipped += page.len();
        Ok(page)
    }

    /// The page that follows the cursor `after`, which it moves on. It is not recorded.
    pub fn feed_page(&self, after: &mut Option<String>) -> Answer<Vec<Stored>> {
        self.feed_page_from(0, after)
    }

    /// The same, but the first page of all begins after `skip` captures.
    pub fn feed_page_from(&self, skip: usize, after: &mut Option<String>) -> Answer<Vec<Stored>> {
        #[derive(Deserialize)]
        struct Page {
            captures: Vec<Incoming<String>>,
            next: Value,
        }
        let from = match after {
            Some(after) => format!("&after={}", escape(after)),
            None if skip > 0 => format!("&skip={skip}"),
            None => String::new(),
        };
        let path = self.region_path(&format!("/captures?limit={FEED_PAGE}&encoding=base64{from}"));
        let page: Page = self.ask(Method::GET, &path, &[])?;
        let captures = page.captures.into_iter().map(|capture| {
            let bytes = BASE64_STANDARD.decode(&capture.vector);
            let bytes = bytes.map_err(|error| Failure::Malformed(error.to_string()))?;
            Ok(stored(capture.id, &bytemuck::pod_collect_to_vec(&bytes), capture.payload))
        });
        let captures = captures.collect::<Answer<_>>()?;
        *after = Some(page.next.as_str().map_or_else(|| page.next.to_string(), str::to_owned));
        Ok(captures)
    }

    pub fn read(&self, id: &str) -> Answer<Option<Stored>> {
        let path = self.region_path(&format!("/records/{}", escape(id)));
        let call = || match self.ask::<Incoming<Vec<f32>>>(Method::GET, &path, &[]) {
            Err(Failure::Status(404, _)) => Ok(None),
            other => other.map(|record| Some(stored(record.id, &record.vector, record.payload))),
        };
        self.recorded(call, |answer| Call::Read { id: id.to_owned(), answer })
    }
}

#[derive(Deserialize)]
struct Written {
    version: u64,
}

#[derive(Deserialize)]
struct Incoming<V> {
    id: String,
    vector: V,
    payload: Option<Value>,
}

fn stored(id: String, vector: &[f32], payload: Option<Value>) -> Stored {
    Stored { id, vector: fingerprint(vector), payload: payload_text(payload) }
}

fn escape(text: &str) -> String {
    utf8_percent_encode(text, NON_ALPHANUMERIC).to_string()
}
