//! Checks a tablet's pages, groups, counts, and searches by `text` and `like`, against a plain search.
//!
//! The checks draw nothing from the run's random numbers, so that a change to them replays old seeds.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use cellsync::{CountRequest, Engine, Found, Hit, SearchRequest};
use serde_json::json;

use super::Tablet;
use crate::pages::{FIELDS, Pages, values_at};
use crate::payload::tag_in;
use crate::words::{WordSearch, records};
use crate::world::EVERYTHING;

impl Tablet {
    pub(super) fn check_queries(&mut self, engine: &Engine) -> Result<()> {
        let choice = self.world.sim.elapsed().as_millis() as usize;
        let query = self.world.vector(choice as u64 % 500);
        let plain = || engine.search(SearchRequest::near(&query).k(EVERYTHING));
        let Found { hits: all, complete: true, .. } = plain()? else { return Ok(()) };
        let outcome = (self.turn_page(engine, &query, &all, choice))
            .and_then(|()| check_count(engine, &all, choice))
            .and_then(|()| check_words(engine, WordSearch::new(&all, &query, choice)))
            .and_then(|()| self.check_like(engine, &all, choice));
        // A call may have come upon damage, and from then on the tablet has fewer records.
        if outcome.is_err() && (self.is_dead() || self.has_met_damage(engine)) {
            return Ok(());
        }
        outcome
    }

    /// The next page of a search that may have begun before any number of syncs and crashes.
    fn turn_page(
        &mut self,
        engine: &Engine,
        query: &[f32],
        all: &[Hit],
        choice: usize,
    ) -> Result<()> {
        let mut pages =
            self.pages.take().unwrap_or_else(|| Pages::new(query, Some(&self.name), choice));
        let request: SearchRequest = serde_json::from_value(pages.request.clone())?;
        let is_last = pages.check(engine.search(request)?, all)?;
        self.pages = Some(pages).filter(|_| !is_last);
        Ok(())
    }

    fn check_like(&self, engine: &Engine, all: &[Hit], choice: usize) -> Result<()> {
        let Some(liked) = all.get(choice % all.len().max(1)) else { return Ok(()) };
        let request = SearchRequest::like(&liked.id, Some(&liked.region)).k(EVERYTHING);
        let found = engine.search(request)?.hits;
        let others =
            all.iter().filter(|hit| (&hit.id, &hit.payload) != (&liked.id, &liked.payload));
        ensure!(records(&found) == records(others), "like {liked:?} finds {found:?}");
        // The query is itself a code, which doubles the error of a score.
        let query = self.world.vector(tag_in(liked.payload.as_deref())?);
        self.world.check_scores_within(&query, &found, 2.)
    }
}

fn check_words(engine: &Engine, search: WordSearch<'_>) -> Result<()> {
    let request: SearchRequest = serde_json::from_value(search.request.clone())?;
    search.check(&engine.search(request)?.hits)
}

fn check_count(engine: &Engine, all: &[Hit], choice: usize) -> Result<()> {
    let (field, left_out) = (FIELDS[choice % FIELDS.len()], choice % 5);
    let filter = json!({"$not": {"group": left_out}}).try_into()?;
    let counted = engine.count(CountRequest::default().filter(&filter).by(field))?;
    let (mut count, mut groups) = (0, BTreeMap::new());
    for hit in all.iter().filter(|hit| !values_at(hit, "group").contains(&left_out.to_string())) {
        count += 1;
        values_at(hit, field).into_iter().for_each(|value| *groups.entry(value).or_default() += 1);
    }
    let given = BTreeMap::from_iter(counted.groups.iter().map(|it| (it.value.clone(), it.count)));
    ensure!((counted.count, given) == (count, groups), "a count by {field} is {counted:?}");
    Ok(())
}
