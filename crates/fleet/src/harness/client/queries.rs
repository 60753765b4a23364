//! Searches in pages, and counts.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::{Value, json};
use ureq::http::Method;

use super::{Client, Results, TOP, encode};
use crate::history::{Answer, Call, Counted, PageRequest};

impl Client {
    /// Asks for the page after the cursor `after`. If it comes, both arguments move on to the next.
    pub fn turn_page(&self, request: &mut PageRequest, after: &mut String) -> Answer<()> {
        let PageRequest { like, note_of, group_by, .. } = &*request;
        let payload =
            note_of.as_ref().and_then(|it| serde_json::from_str::<Value>(&it.payload).ok());
        let text = payload.map(|mut payload| payload["note"].take());
        let body = json!({"like": {"id": like}, "text": text, "k": TOP, "group_by": group_by, "after": after});
        let call = || {
            let results: Results = self.ask(Method::POST, &self.search_path(), &encode(&body))?;
            after.clone_from(&results.next);
            results.of(&self.recorder.region)
        };
        let found =
            self.recorded(call, |answer| Call::Page { request: request.clone(), answer })?;
        request.earlier.extend(found.hits);
        Ok(())
    }

    /// Counts all of a tablet's records by a field.
    pub fn count(&self, by: &'static str) -> Answer<Counted> {
        #[derive(Deserialize)]
        struct Reply {
            count: u64,
            groups: Vec<Group>,
            versions: BTreeMap<String, u64>,
        }
        #[derive(Deserialize)]
        struct Group {
            value: Value,
            count: u64,
        }
        let call = || {
            let Reply { count, groups, versions } =
                self.ask(Method::POST, "/v1/count", &encode(&json!({ "by": by })))?;
            let groups = groups.into_iter().map(|group| (group.value, group.count)).collect();
            Ok(Counted { count, groups, version: versions.get(&self.recorder.region).copied() })
        };
        self.recorded(call, |answer| Call::Count { by, answer })
    }
}
