//! Follows a search's pages, whatever happens between them.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use cellsync::{Found, Hit};
use serde_json::{Value, json};

/// Fields with a few large groups, with many small ones, with lists, and behind a path.
pub(crate) const FIELDS: [&str; 4] = ["group", "day", "labels", "at.lat"];

/// The JSON text of each value that a hit has at a field.
pub(crate) fn values_at(hit: &Hit, field: &str) -> BTreeSet<String> {
    let payload: Value =
        serde_json::from_str(hit.payload.as_deref().unwrap_or("")).unwrap_or_default();
    match field.split('.').fold(&payload, |object, name| &object[name]) {
        Value::Null => BTreeSet::new(),
        Value::Array(items) => items.iter().map(Value::to_string).collect(),
        value => [value.to_string()].into(),
    }
}

/// One search, and what its pages have shown.
pub(crate) struct Pages {
    /// The request for the next page.
    pub request: Value,
    group_by: Option<&'static str>,
    /// What the searching tablet's own ids start with.
    own_prefix: Option<String>,
    records: BTreeSet<(Arc<str>, String)>,
    /// The tablet's own among them, of whose ids no other region had a record.
    movable: BTreeSet<(Arc<str>, String)>,
    groups: BTreeSet<String>,
}

impl Pages {
    /// A search of a tablet, or of the cloud. Its `k` and any `group_by` and `text` follow from `choice`.
    pub fn new(query: &[f32], tablet: Option<&str>, choice: usize) -> Pages {
        let group_by = FIELDS.get(choice % 7).copied();
        // Beside a vector, words change only the order of the hits.
        let text = choice.is_multiple_of(3).then(|| format!("03-{:02}", choice % 20));
        Pages {
            request: json!({"vector": query, "k": 1 + choice % 59, "group_by": group_by, "text": text}),
            group_by,
            own_prefix: tablet.map(|name| format!("{name}/")),
            records: BTreeSet::new(),
            movable: BTreeSet::new(),
            groups: BTreeSet::new(),
        }
    }

    /// Checks a page against `all` the hits that a plain search had at the same moment. Returns
    /// whether the page is the last.
    pub fn check(&mut self, page: Found, all: &[Hit]) -> Result<bool> {
        for hit in &page.hits {
            let is_same = |other: &Hit| (&other.id, &other.payload) == (&hit.id, &hit.payload);
            ensure!(all.iter().any(is_same), "a page has {hit:?}, which a plain search lacks");
            ensure!(!self.has_shown(hit, all), "a page repeats {hit:?}");
            self.records.insert((hit.region.clone(), hit.id.clone()));
            if self.is_own(hit) && all.iter().all(|it| it.id != hit.id || it.region == hit.region) {
                self.movable.insert((hit.region.clone(), hit.id.clone()));
            }
            for value in self.groups_of(hit) {
                ensure!(self.groups.insert(value), "{hit:?} is a second hit of its group");
            }
        }
        self.request["after"] = page.next.into();
        let is_last = self.request["k"] != page.hits.len();
        if is_last {
            self.check_nothing_is_left(all)?;
        }
        Ok(is_last)
    }

    fn check_nothing_is_left(&self, all: &[Hit]) -> Result<()> {
        for hit in all.iter().filter(|hit| !self.has_shown(hit, all)) {
            ensure!(
                !self.groups_of(hit).is_disjoint(&self.groups),
                "the pages ended without {hit:?}"
            );
        }
        Ok(())
    }

    fn groups_of(&self, hit: &Hit) -> BTreeSet<String> {
        self.group_by.map(|field| values_at(hit, field)).unwrap_or_default()
    }

    /// Such a hit must not come again, and any other must come. A tablet's own capture is the same hit
    /// in another region only once the tablet searches nothing of the first.
    fn has_shown(&self, hit: &Hit, all: &[Hit]) -> bool {
        let regions = Vec::from_iter(self.movable.iter().filter(|(_, id)| *id == hit.id));
        let is_left = |(region, _): &&(Arc<str>, _)| all.iter().all(|it| it.region != *region);
        self.records.contains(&(hit.region.clone(), hit.id.clone()))
            || (!regions.is_empty() && regions.iter().all(is_left))
    }

    fn is_own(&self, hit: &Hit) -> bool {
        self.own_prefix.as_ref().is_some_and(|prefix| hit.id.starts_with(prefix))
    }
}
