//! Records' payloads, and random filters on them. Each payload follows from its tag.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, Result, bail};
use cellsync::Hit;
use serde::Deserialize;
use serde_json::{Deserializer, Value, json};

use crate::model::Tag;
use crate::sim::Sim;

const GROUPS: u64 = 3;

/// The field of a payload that names its write.
#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) struct Payload {
    pub tag: Tag,
}

impl Payload {
    pub fn of(tag: Tag) -> Value {
        let mut payload = json!({"tag": tag, "group": tag % GROUPS, "day": day(tag % 20)});
        match tag % 4 {
            0 => payload["labels"] = json!(labels(tag)),
            1 => payload["at"] = json!({"lat": tag % 5, "lon": 0}),
            _ => {}
        }
        payload
    }

    pub fn text(tag: Tag) -> String {
        Payload::of(tag).to_string()
    }

    /// The tags of the whole payloads that lie anywhere in `bytes`.
    pub fn tags_in(bytes: &[u8]) -> BTreeSet<Tag> {
        let starts = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(b"{\""));
        let parse = |at| Payload::deserialize(&mut Deserializer::from_slice(&bytes[at..])).ok();
        starts.filter_map(|at| Some(parse(at)?.tag)).collect()
    }
}

thread_local! {
    /// The payloads that have been checked. Every search shows them again.
    static CHECKED: RefCell<HashMap<String, Tag>> = RefCell::default();
}

/// The tag of a payload, which must be the very text that was sent.
pub(crate) fn tag_in(payload: Option<&str>) -> Result<Tag> {
    let text = payload.context("a record has lost its payload")?;
    if let Some(tag) = CHECKED.with_borrow(|checked| checked.get(text).copied()) {
        return Ok(tag);
    }
    let tag = serde_json::from_str(text).ok().map(|Payload { tag }| tag);
    let tag = tag.filter(|&tag| text == Payload::text(tag));
    let tag = tag.with_context(|| format!("{text} was never sent"))?;
    CHECKED.with_borrow_mut(|checked| checked.insert(text.into(), tag));
    Ok(tag)
}

/// One region's hits by id, each of which must come once.
pub(crate) fn tags_of(hits: &[Hit], region: &str) -> Result<BTreeMap<String, Tag>> {
    let mut tags = BTreeMap::new();
    for hit in hits.iter().filter(|hit| &*hit.region == region) {
        let tag = tag_in(hit.payload.as_deref())?;
        if let Some(other) = tags.insert(hit.id.clone(), tag) {
            bail!("{} is a hit twice, as {other} and as {tag}", hit.id);
        }
    }
    Ok(tags)
}

fn day(number: u64) -> String {
    format!("03-{number:02}")
}

fn labels(tag: Tag) -> [u64; 2] {
    [tag % 5, tag % 7]
}

/// A filter, and the same in plain code.
pub(crate) struct RandomFilter {
    pub json: Value,
    pub accepts: Box<dyn Fn(Tag) -> bool>,
}

impl RandomFilter {
    pub fn new(sim: &Sim) -> RandomFilter {
        RandomFilter::nested(sim, 2)
    }

    fn nested(sim: &Sim, depth: u32) -> RandomFilter {
        let n = sim.range(0..20);
        let (json, accepts): (Value, Box<dyn Fn(Tag) -> bool>) = match sim
            .range(0..if depth > 0 { 7 } else { 5 })
        {
            0 => (json!({"group": n % GROUPS}), Box::new(move |tag| tag % GROUPS == n % GROUPS)),
            1 => (json!({"day": {"gte": day(n)}}), Box::new(move |tag| tag % 20 >= n)),
            2 => (json!({"day": {"prefix": "03-1"}}), Box::new(|tag| tag % 20 >= 10)),
            3 => (
                json!({"labels": n % 7}),
                Box::new(move |tag| tag % 4 == 0 && labels(tag).contains(&(n % 7))),
            ),
            // A degree of latitude is 111 km.
            4 => (
                json!({"at": {"near": {"lat": n % 5, "lon": 0}, "km": 150}}),
                Box::new(move |tag| tag % 4 == 1 && (tag % 5).abs_diff(n % 5) <= 1),
            ),
            5 => {
                let inner = RandomFilter::nested(sim, depth - 1);
                (json!({"$not": inner.json}), Box::new(move |tag| !(inner.accepts)(tag)))
            }
            _ => {
                let [a, b] = [(); 2].map(|()| RandomFilter::nested(sim, depth - 1));
                (
                    json!({"$or": [a.json, b.json]}),
                    Box::new(move |tag| (a.accepts)(tag) || (b.accepts)(tag)),
                )
            }
        };
        RandomFilter { json, accepts }
    }
}
