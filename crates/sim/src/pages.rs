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
            groups: BTreeSet::new(),
        }
    }

    /// Checks a page against `all` the hits that a plain search had at the same moment. Returns
    /// whether the page is the last.
    pub fn check(&mut self, page: Found, all: &[Hit]) -> Result<bool> {
        let is_searched = |region: &Arc<str>| {
            page.versions.contains_key(&**region) || all.iter().any(|it| it.region == *region)
        };
        for hit in &page.hits {
            let shown_in = Vec::from_iter(self.regions_shown(hit));
            let has_moved =
                self.is_own(hit) && !shown_in.is_empty() && !shown_in.into_iter().any(is_searched);
            let is_same = |other: &Hit| (&other.id, &other.payload) == (&hit.id, &hit.payload);
            ensure!(all.iter().any(is_same), "a page has {hit:?}, which a plain search lacks");
            let is_new = self.records.insert((hit.region.clone(), hit.id.clone()));
            ensure!(is_new && !has_moved, "a page repeats {hit:?}");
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
        for hit in all.iter().filter(|hit| !self.may_have_shown(hit, all)) {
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

    /// A tablet's own capture may have moved from a region that no longer has it.
    fn may_have_shown(&self, hit: &Hit, all: &[Hit]) -> bool {
        let has_left = |region| !all.iter().any(|it| (&it.region, &it.id) == (region, &hit.id));
        self.regions_shown(hit)
            .any(|region| *region == hit.region || (self.is_own(hit) && has_left(region)))
    }

    fn regions_shown(&self, hit: &Hit) -> impl Iterator<Item = &Arc<str>> {
        self.records.iter().filter(|(_, id)| *id == hit.id).map(|(region, _)| region)
    }

    fn is_own(&self, hit: &Hit) -> bool {
        self.own_prefix.as_ref().is_some_and(|prefix| hit.id.starts_with(prefix))
    }
}
