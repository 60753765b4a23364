//! A client of the public HTTP API that writes each call and its answer into a history.
//!
//! It blocks, because a thread can wake within microseconds of when a search is due, and an async
//! timer only within a millisecond. It parses answers with types of its own, not the product's.

mod back_office;
mod queries;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use ureq::http::{Method, Request};

use super::endpoint::{agent, trusting};
use super::{Endpoint, Recorder};
use crate::history::{Answer, Call, Failure, Filter, Found, Hit, Party, Record, Status, Time};
pub use back_office::Cursor;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The `k` of every search.
const TOP: usize = 10;

/// Calls one party. After a failure it moves on to that party's next address.
pub struct Client {
    pub party: Party,
    pub recorder: Arc<Recorder>,
    /// Whether the party may be killed by something that doesn't write to the history.
    pub silence_is_outage: bool,
    agent: ureq::Agent,
    endpoints: Vec<Endpoint>,
    current: AtomicUsize,
    authorization: String,
    /// How long it goes on repeating a call that is safe to repeat.
    patience: Duration,
}

impl Client {
    pub fn new(
        party: Party,
        recorder: Arc<Recorder>,
        (endpoints, ca_pem): (&[Endpoint], Option<&[u8]>),
        key: &str,
        timeout: Duration,
    ) -> Client {
        Client {
            party,
            recorder,
            silence_is_outage: false,
            agent: agent(timeout, trusting(ca_pem)),
            endpoints: endpoints.to_vec(),
            current: AtomicUsize::new(0),
            authorization: format!("Bearer {key}"),
            patience: timeout.max(Duration::from_secs(120)),
        }
    }

    /// Adds captures. Like an app, it sends them again under the same keys until they are saved.
    pub fn add(&self, records: Vec<Record>) -> Answer<Vec<String>> {
        #[derive(Serialize)]
        struct Body<'a> {
            records: Vec<Outgoing<'a>>,
        }
        #[derive(Deserialize)]
        struct Reply {
            ids: Vec<String>,
        }
        let outgoing = records.iter().map(|record| self.outgoing(record)).collect();
        let body = encode(&Body { records: outgoing });
        let call =
            || Ok(self.with_retries(|| self.ask::<Reply>(Method::POST, "/v1/add", &body))?.ids);
        self.recorded(call, |answer| Call::Add { records, answer })
    }

    pub fn delete(&self, ids: Vec<String>) -> Answer<()> {
        let body = encode(&json!({ "ids": ids }));
        let call = || self.ask(Method::POST, "/v1/delete", &body).map(|IgnoredAny| ());
        self.recorded(call, |answer| Call::Delete { ids, answer })
    }

    pub fn status(&self) -> Answer<Status> {
        self.recorded(|| self.ask_status(Method::GET, "/v1/status", &[]), Call::Status)
    }

    pub fn sync(&self, timeout: Duration) -> Answer<Status> {
        let body = encode(&json!({ "timeout_s": timeout.as_secs() }));
        self.recorded(|| self.ask_status(Method::POST, "/v1/sync", &body), Call::Sync)
    }

    /// Searches for the vector of row `query` when that is `due`, or at once if it is late.
    pub fn search(&self, query: u64, due: Time) {
        self.search_among(query, Filter::new(), due);
    }

    /// The answer, or the failure, is left to the checker.
    pub fn search_among(&self, query: u64, filter: Filter, due: Time) {
        self.ask_search(query, filter, due).ok();
    }

    /// Searches now, and gives the answer.
    pub fn find(&self, query: u64) -> Answer<Found> {
        self.ask_search(query, Filter::new(), self.recorder.clock.now())
    }

    fn ask_search(&self, query: u64, filter: Filter, due: Time) -> Answer<Found> {
        #[derive(Serialize)]
        struct Body<'a> {
            vector: Vec<f32>,
            k: usize,
            #[serde(skip_serializing_if = "Filter::is_empty")]
            filter: &'a Filter,
        }
        let body =
            encode(&Body { vector: self.recorder.vectors.row(query), k: TOP, filter: &filter });
        let path = self.search_path();
        self.recorder.clock.sleep_until(due);
        let call = || self.ask::<Results>(Method::POST, &path, &body)?.of(&self.recorder.region);
        self.recorded(call, |answer| Call::Search { query, k: TOP, filter, due, answer })
    }

    /// Repeats a call through overload and outages.
    pub fn with_retries<T>(&self, mut call: impl FnMut() -> Answer<T>) -> Answer<T> {
        let deadline = self.recorder.clock.now() + self.patience;
        loop {
            match call() {
                Err(Failure::Status(429 | 500.., _) | Failure::Silent(_))
                    if self.recorder.clock.now() < deadline =>
                {
                    std::thread::sleep(RETRY_PAUSE)
                }
                answer => return answer,
            }
        }
    }

    fn recorded<T: Clone>(
        &self,
        call: impl FnOnce() -> Answer<T>,
        describe: impl FnOnce(Answer<T>) -> Call,
    ) -> Answer<T> {
        let sent = self.recorder.clock.now();
        let answer = call();
        let ended = self.recorder.clock.now();
        if self.silence_is_outage && matches!(answer, Err(Failure::Silent(_))) {
            self.recorder.record(self.party, sent, ended, Call::Outage);
        }
        self.recorder.record(self.party, sent, ended, describe(answer.clone()));
        answer
    }

    fn search_path(&self) -> String {
        match self.party {
            Party::Cloud => self.region_path("/search"),
            Party::Tablet(_) => "/v1/search".to_owned(),
        }
    }

    fn region_path(&self, rest: &str) -> String {
        format!("/v1/regions/{}{rest}", self.recorder.region)
    }

    fn outgoing<'a>(&self, record: &'a Record) -> Outgoing<'a> {
        let name = match (self.party, record.id.split_once('/')) {
            (Party::Tablet(_), Some((_, key))) => Name::Key(key),
            _ => Name::Id(&record.id),
        };
        let payload = RawValue::from_string(record.payload.clone()).ok();
        Outgoing { name, vector: self.recorder.vectors.row(record.row), payload }
    }

    fn ask_status(&self, method: Method, path: &str, body: &[u8]) -> Answer<Status> {
        #[derive(Deserialize)]
        struct Reply {
            versions: BTreeMap<String, u64>,
            epochs: BTreeMap<String, u64>,
            count: u64,
            pending: u64,
            busy: bool,
            last_error: Value,
        }
        let Reply { versions, epochs, count, pending, busy, last_error } =
            self.ask(method, path, body)?;
        let [version, epoch] =
            [versions, epochs].map(|all| all.get(&self.recorder.region).copied());
        let last_error = (!last_error.is_null()).then(|| last_error.to_string());
        Ok(Status { version, epoch, count, pending, busy, last_error })
    }

    fn ask<T: DeserializeOwned>(&self, method: Method, path: &str, body: &[u8]) -> Answer<T> {
        parse(&self.send(method, path, body)?)
    }

    fn send(&self, method: Method, path: &str, body: &[u8]) -> Answer<Vec<u8>> {
        self.send_once(method, path, body, None)
    }

    /// Requests with the same `key` take effect once.
    fn send_once(
        &self,
        method: Method,
        path: &str,
        body: &[u8],
        key: Option<&str>,
    ) -> Answer<Vec<u8>> {
        let current = self.current.load(Relaxed);
        let request = Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.endpoints[current].url))
            .header("authorization", &self.authorization)
            .header("content-type", "application/json");
        let request =
            key.into_iter().fold(request, |request, key| request.header("idempotency-key", key));
        let exchange = || -> Result<_, ureq::Error> {
            let mut response = match body {
                [] => self.agent.run(request.body(())?)?,
                _ => self.agent.run(request.body(body)?)?,
            };
            Ok((response.status(), response.body_mut().with_config().read_to_vec()?))
        };
        let failure = match exchange() {
            Ok((status, reply)) if status.is_success() => return Ok(reply),
            Ok((status, reply)) => {
                Failure::Status(status.as_u16(), String::from_utf8_lossy(&reply).into_owned())
            }
            Err(error) => Failure::Silent(error.to_string()),
        };
        if !failure.changed_nothing() {
            self.current.store((current + 1) % self.endpoints.len(), Relaxed);
        }
        Err(failure)
    }
}

fn parse<T: DeserializeOwned>(reply: &[u8]) -> Answer<T> {
    serde_json::from_slice(reply).map_err(|error| Failure::Malformed(error.to_string()))
}

fn encode(body: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(body).expect("requests are plain data")
}

fn payload_text(payload: Option<Value>) -> String {
    payload.map_or(String::new(), |payload| payload.to_string())
}

#[derive(Serialize)]
struct Outgoing<'a> {
    #[serde(flatten)]
    name: Name<'a>,
    vector: Vec<f32>,
    payload: Option<Box<RawValue>>,
}

#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
enum Name<'a> {
    Id(&'a str),
    Key(&'a str),
}

#[derive(Deserialize)]
struct Results {
    hits: Vec<IncomingHit>,
    /// Earlier releases give none.
    #[serde(default)]
    next: String,
    versions: BTreeMap<String, u64>,
    complete: bool,
    took_us: f64,
}

#[derive(Deserialize)]
struct IncomingHit {
    id: String,
    region: String,
    score: f32,
    payload: Option<Value>,
}

impl Results {
    fn of(self, region: &str) -> Answer<Found> {
        let hits = self.hits.into_iter().map(|hit| match hit.region == region {
            true => Ok(Hit { id: hit.id, score: hit.score, payload: payload_text(hit.payload) }),
            false => Err(Failure::Malformed(format!("{} is from region {}", hit.id, hit.region))),
        });
        Ok(Found {
            hits: hits.collect::<Answer<_>>()?,
            version: self.versions.get(region).copied(),
            complete: self.complete,
            took: Duration::from_micros(self.took_us as u64),
        })
    }
}
