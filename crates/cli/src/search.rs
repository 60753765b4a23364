//! `cellsync search` and `cellsync count`: asking the cloud, or a running tablet.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io;

use anyhow::{Context, Result, ensure};
use cellsync::{CountRequest, Filter, Like, SearchRequest};
use cellsync_cloud::{Client, ClientError, api};
use cellsync_index::RawJson;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::connect::{Connection, ask};
use crate::console::{escape_controls, print, print_json, waiting};
use crate::process::secret;

const LOCAL_KEY: &str = "CELLSYNC_LOCAL_KEY";

#[derive(clap::Args)]
#[command(after_help = "It prints the answer of the HTTP API, as JSON.")]
pub struct Search {
    /// A region to search; the cloud takes several [default: all]
    #[arg(long, value_name = "R")]
    region: Vec<String>,
    /// Search the tablet that `cellsync device` serves here; its key is CELLSYNC_LOCAL_KEY
    #[arg(long, value_name = "URL")]
    device: Option<String>,
    /// The query, as a list of numbers
    #[arg(long, value_name = "JSON", value_parser = from_json::<Cow<'static, [f32]>>)]
    vector: Option<Cow<'static, [f32]>>,
    /// Words and codes to find in payloads, with a vector or without
    #[arg(long, value_name = "WORDS")]
    text: Option<String>,
    /// Take this record's vector as the query, and leave the record out
    #[arg(long, value_name = "ID")]
    like: Option<String>,
    /// That record's region, if the cloud searches several, or two of a tablet's have its id
    #[arg(long, value_name = "R", requires = "like")]
    like_region: Option<String>,
    /// How many hits [default: 10]
    #[arg(short, long)]
    k: Option<usize>,
    /// Which records may be hits, such as '{"kind": "photo"}'
    #[arg(long, value_name = "JSON", value_parser = from_json::<Filter>)]
    filter: Option<Filter>,
    /// Give only the best hit for each value of this field
    #[arg(long, value_name = "FIELD")]
    group_by: Option<String>,
    /// The `next` of the page before, or - to read it from standard input, as a long one must be
    #[arg(long, value_name = "CURSOR", allow_hyphen_values = true)]
    after: Option<String>,
    /// Search only the tablet's own captures
    #[arg(long, requires = "device")]
    own_captures: bool,
    #[command(flatten)]
    cloud: Connection,
}

impl Search {
    pub async fn run(self) -> Result<()> {
        let like_region = self.like_region.map(Cow::from);
        let after = match self.after.as_deref() {
            Some("-") => Some(io::read_to_string(io::stdin()).context("--after")?.trim().into()),
            _ => self.after,
        };
        let request = SearchRequest {
            vector: self.vector,
            like: self.like.map(|id| Like { id: id.into(), region: like_region }),
            text: self.text.map(Cow::from),
            k: self.k,
            filter: self.filter.map(Cow::Owned),
            group_by: self.group_by.map(Cow::from),
            after: after.map(Cow::from),
            region: None,
            own_captures: self.own_captures,
        };
        request.check()?;
        if let Some(url) = &self.device {
            ensure!(self.region.len() <= 1, "a tablet takes one --region, or none to search all");
            let request = SearchRequest { region: self.region.first().map(Cow::from), ..request };
            return ask_device(url, "search", &request).await?.print();
        }
        let (client, request) = (self.cloud.client()?, given_fields(&request)?);
        let answer: Answer = match &self.region[..] {
            [] => ask(client.search_regions(None, &request)).await?,
            [region] => ask(client.search_as(region, &request)).await?,
            regions => ask(client.search_regions(Some(regions), &request)).await?,
        };
        answer.print()
    }
}

#[derive(clap::Args)]
#[command(after_help = "It prints the answer of the HTTP API, as JSON.")]
pub struct Count {
    /// Count in the tablet that `cellsync device` serves here; its key is CELLSYNC_LOCAL_KEY
    #[arg(long, value_name = "URL")]
    device: Option<String>,
    /// Which records to count, such as '{"kind": "photo"}' [default: all]
    #[arg(long, value_name = "JSON", value_parser = from_json::<Filter>)]
    filter: Option<Filter>,
    /// Also count each value of this field
    #[arg(long, value_name = "FIELD")]
    by: Option<String>,
    /// The region [default: all of a tablet's]
    #[arg(long, value_name = "R", required_unless_present = "device")]
    region: Option<String>,
    /// Count only the tablet's own captures
    #[arg(long, requires = "device")]
    own_captures: bool,
    #[command(flatten)]
    cloud: Connection,
}

impl Count {
    pub async fn run(self) -> Result<()> {
        let Some(device) = &self.device else {
            let region = self.region.expect("it is required without a device");
            let asked = api::Count { filter: self.filter, by: self.by };
            return print_json(&ask(self.cloud.client()?.count(&region, &asked)).await?);
        };
        let request = CountRequest {
            filter: self.filter.map(Cow::Owned),
            by: self.by.map(Cow::from),
            region: self.region.map(Cow::from),
            own_captures: self.own_captures,
        };
        ask_device(device, "count", &request).await?.print()
    }
}

/// An answer's JSON as it came, so that long numbers keep their digits.
struct Answer(String);

impl<'de> Deserialize<'de> for Answer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Answer, D::Error> {
        Ok(Answer(RawJson::deserialize(deserializer)?.0.into_owned()))
    }
}

impl Answer {
    fn print(&self) -> Result<()> {
        print(escape_controls(&self.0))
    }
}

/// A request without the options that weren't given, as an earlier release refuses those that it lacks.
fn given_fields(request: &impl Serialize) -> Result<BTreeMap<String, RawJson<'static>>> {
    let text = serde_json::to_string(request)?;
    let fields: BTreeMap<String, RawJson> = serde_json::from_str(&text)?;
    let given = fields.into_iter().filter(|(_, json)| !["null", "false"].contains(&&*json.0));
    Ok(given.map(|(name, json)| (name, RawJson(json.0.into_owned().into()))).collect())
}

/// A tablet's API has the cloud's conventions, so one client serves both.
async fn ask_device(url: &str, route: &str, request: &impl Serialize) -> Result<Answer> {
    let key = secret(LOCAL_KEY)?.with_context(|| format!("there is no key: set {LOCAL_KEY}"))?;
    let client = Client::new(url, key.parse().context(LOCAL_KEY)?, None)?;
    match waiting("waiting for the tablet", client.post(route, &given_fields(request)?)).await {
        Err(ClientError::Network(cause)) => Err(cause).context("cannot reach the tablet"),
        answer => Ok(answer?),
    }
}

fn from_json<T: DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    serde_json::from_str(text)
}
