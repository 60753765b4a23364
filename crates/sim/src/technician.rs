//! A tablet's user, who checks each answer against the model.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellsync::{Capture, Engine, Filter, Scope, Search, Status, SyncOptions};
use serde_json::{Value, json};

use crate::fate::Fault;
use crate::model::{Model, Saved, Tag};
use crate::office::Office;
use crate::tablet::Tablet;
use crate::world::{EVERYTHING, Payload, REGIONS, tag_in};

const MAX_UPKEEP_STEPS: u32 = 10_000;

/// By region and id.
pub(crate) type Contents = BTreeMap<&'static str, BTreeMap<String, Tag>>;

impl Tablet {
    /// Adds, deletes, syncs and searches until the run is over.
    pub async fn work(&mut self) -> Result<()> {
        let fate = self.world.fate.clone();
        while !self.world.is_over() {
            fate.wait_ms(0..1000).await;
            self.suffer()?;
            let Some(engine) = self.engine()? else { continue };
            match fate.among(0..20) {
                0..6 => self.add(&engine, 0.3)?,
                6..8 => self.delete(&engine)?,
                8 | 9 => drop(self.sync(&engine, fate.millis(50..5000)).await?),
                10 => drop(engine.maintain()),
                11 => drop(self.scrub(&engine)),
                12 => {
                    self.reenrol(&engine).await?;
                    continue;
                }
                13 if fate.wills(Fault::Seeded, 0.3) => {
                    let region = fate.pick(&self.regions).context("a tablet has a region")?;
                    self.bundle = Office(self.world.clone()).bundle(region).await?;
                    self.stop();
                    continue;
                }
                14..17 => self.cross_check(&engine)?,
                _ => {}
            }
            self.look(&engine)?;
        }
        Ok(())
    }

    /// Adds and syncs in a history that the model doesn't describe, until the faults are over.
    pub async fn work_blind(&mut self) -> Result<()> {
        let fate = self.world.fate.clone();
        while !self.world.is_over() {
            fate.wait_ms(0..300).await;
            self.suffer()?;
            let Some(engine) = self.engine()? else { continue };
            match fate.among(0..4) {
                // The lost history may have been all that freed a key.
                0 => self.add(&engine, 0.)?,
                1 => drop(engine.sync(SyncOptions::within(fate.millis(50..2000))).await),
                _ => {}
            }
            self.contents(&engine)?;
        }
        Ok(())
    }

    /// Has the back office give the tablet other regions or another token, or revoke it.
    async fn reenrol(&mut self, engine: &Engine) -> Result<()> {
        let (office, fate) = (Office(self.world.clone()), self.world.fate.clone());
        let fault = if fate.wills(Fault::Reassigned, 0.1) {
            (self.regions, self.is_reassigned) = (self.world.any_assignment(), true);
            office.assign(&self.name, &self.regions).await.or_none()?;
            Fault::Reassigned
        } else if self.is_revoked || fate.wills(Fault::TokenReplaced, 0.1) {
            self.replace_token().await?;
            Fault::TokenReplaced
        } else if fate.wills(Fault::Revoked, 0.05) {
            let path = format!("devices/{}", self.name);
            let reply = office.call::<Value>("DELETE", &path, Value::Null).await;
            self.is_revoked = reply.or_none()?.is_some();
            Fault::Revoked
        } else {
            return Ok(());
        };
        self.is_reenrolled = true;
        if engine.status().pending > 0 {
            fate.count(fault);
        }
        Ok(())
    }

    async fn replace_token(&mut self) -> Result<()> {
        if let Some(token) =
            Office(self.world.clone()).enrol(&self.name, &self.regions, true).await?
        {
            (self.token, self.is_revoked) = (token, false);
            self.stop();
        }
        Ok(())
    }

    /// Ends any doubt about the tablet's token and regions. It needs a healthy cloud.
    pub async fn settle_enrolment(&mut self) -> Result<()> {
        if self.is_reenrolled { self.replace_token().await } else { Ok(()) }
    }

    /// The tablet's own ids that it can write to in a known order.
    fn own_ids(
        &self,
        home: &str,
        is_wanted: impl Fn(&Model, &str, Option<Tag>) -> bool,
    ) -> Vec<String> {
        let (model, prefix) = (self.world.model(home), format!("{}/", self.name));
        let ids = model.writable(Some(&self.name)).into_iter();
        let wanted = ids.filter(|&(id, tag)| id.starts_with(&prefix) && is_wanted(&model, id, tag));
        wanted.map(|(id, _)| id.to_owned()).collect()
    }

    fn add(&self, engine: &Engine, reuse: f64) -> Result<()> {
        let (world, fate) = (&self.world, &self.world.fate);
        let home = &engine.status().regions[0];
        // Once it has forgotten a shared capture, it takes any record under its name for one.
        let is_free = |model: &Model, id: &str, tag: Option<Tag>| {
            (tag.is_none() && model.is_last_writer(&self.name, id))
                || (model.is_offices(id) && !world.forgetful)
        };
        let mut reused = fate.pick(self.own_ids(home, is_free)).filter(|_| fate.chance(reuse));
        let count = if fate.chance(0.1) { fate.among(4..14) } else { fate.among(1..3) };
        let record = |_| {
            let tag = world.new_tag();
            let id = reused.take().unwrap_or_else(|| format!("{}/k{tag}", self.name));
            (id, tag, world.vector(tag), Payload::text(tag))
        };
        let records: Vec<_> = (0..count).map(record).collect();
        let captures: Vec<Capture> = records
            .iter()
            .map(|(id, _, vector, payload)| {
                Capture::new(vector).key(&id[self.name.len() + 1..]).payload(payload)
            })
            .collect();

        // An app that is told of a failure tries again, and so may one that isn't sure.
        let mut is_saved = self.attempt(|| engine.add(&captures))?;
        if fate.chance(0.2) {
            is_saved |= self.attempt(|| engine.add(&captures))?;
        }
        let writes: Vec<_> =
            records.iter().map(|(id, tag, ..)| (id.as_str(), Some(*tag))).collect();
        self.wrote(home, &writes, is_saved);
        Ok(())
    }

    fn delete(&self, engine: &Engine) -> Result<()> {
        let (home, other) = (&*engine.status().regions[0], self.world.any_region());
        // It may have captured for that region before a reassignment.
        let former = self.world.model(other).standing_captures(&self.name);
        let (region, ids) = if other == home || former.is_empty() {
            (home, self.own_ids(home, |_, _, tag| tag.is_some()))
        } else {
            (other, former)
        };
        let Some(id) = self.world.fate.pick(ids) else { return Ok(()) };
        self.wrote(region, &[(&id, None)], self.attempt(|| engine.delete(&[&id]))?);
        Ok(())
    }

    fn wrote(&self, home: &str, writes: &[(&str, Option<Tag>)], is_saved: bool) {
        let saved = if is_saved { Saved::Yes } else { Saved::Maybe };
        self.world.fate.note(format_args!("{} writes {writes:?}: {saved:?}", self.name));
        for &(id, tag) in writes {
            self.world.model(home).tablet_writes(&self.name, id, tag, saved);
        }
    }

    /// Checks what a sync claims if it succeeds, which only a run without faults can require.
    pub async fn sync(
        &mut self,
        engine: &Engine,
        time: Duration,
    ) -> Result<cellsync::Result<Status>> {
        let sent = REGIONS.map(|region| (region, self.world.model(region).sent()));
        let outcome = engine.sync(SyncOptions::within(time)).await;
        let summary = outcome.as_ref().map(|status| &status.versions);
        self.world.fate.note(format_args!("{} syncs: {summary:?}", self.name));
        match &outcome {
            Ok(status) => {
                ensure!(!self.is_revoked, "{} syncs with a revoked token", self.name);
                (self.rolled_back_at, self.forgotten_uploads) = (None, BTreeSet::new());
                ensure!(status.pending == 0, "a sync left {} writes pending", status.pending);
                for (region, sent) in
                    sent.into_iter().filter(|sent| status.regions.iter().any(|r| r == sent.0))
                {
                    let version =
                        status.versions.get(region).context("a sync left a region out")?;
                    self.world.model(region).covers(sent, *version).context("a sync")?;
                }
            }
            Err(error) => {
                let is_fork = matches!(error, cellsync::Error::Forked(_));
                ensure!(!is_fork, "{} is told of a fork in a history that has none", self.name);
            }
        }
        Ok(outcome)
    }

    /// Checks all stored bytes, twice since a pass may be half done, and mends what it can.
    pub fn scrub(&mut self, engine: &Engine) -> cellsync::Result<()> {
        for _ in 0..2 {
            while !engine.scrub(4096)? {}
        }
        // No time passes here, so the run's own limit would never end it.
        let mut steps = 0..MAX_UPKEEP_STEPS;
        while engine.maintain()? {
            assert!(steps.next().is_some(), "{}'s upkeep never ends", self.name);
        }
        self.bruised = false;
        Ok(())
    }

    /// All that a search shows, and the status at that moment, unchecked against the model.
    pub fn contents(&self, engine: &Engine) -> Result<(Contents, Status)> {
        let query = self.world.query();
        let found = engine.search(Search::new(&query, EVERYTHING)).context("a search failed")?;
        let mut status = engine.status();
        status.complete &= found.complete;
        ensure!(status.versions == *found.versions, "a search and the status name other versions");
        let is_short = status.complete && !self.bruised && status.count != found.hits.len() as u64;
        ensure!(!is_short, "a search found {} of {} records", found.hits.len(), status.count);
        let tags =
            |&region: &&'static str| Ok((region, self.world.tags_of(&query, &found.hits, region)?));
        Ok((REGIONS.iter().map(tags).collect::<Result<_>>()?, status))
    }

    /// A filter, a scope and `get` must each show their part of what a plain search does.
    fn cross_check(&self, engine: &Engine) -> Result<()> {
        if self.bruised {
            return Ok(());
        }
        let (world, fate) = (&self.world, &self.world.fate);
        let ((contents, _), query) = (self.contents(engine)?, world.query());
        let shade = fate.among(0..Payload::SHADES);
        let filter: Filter = serde_json::from_value(json!({"shade": shade}))?;
        let scope = if fate.chance(0.3) { Scope::Captures } else { Scope::All };
        let found = engine.search(Search::new(&query, EVERYTHING).filter(&filter).scope(scope))?;
        for (region, all) in &contents {
            let mut wanted = all.clone();
            wanted.retain(|id, &mut tag| {
                Payload::of(tag).shade == shade
                    && (scope == Scope::All || id.starts_with(&self.name))
            });
            let seen = world.tags_of(&query, &found.hits, region)?;
            ensure!(seen == wanted, "a filter of {scope:?} shows {seen:?}, not {wanted:?}");
        }

        let Some(id) = fate.pick(world.model(world.any_region()).ids()).cloned() else {
            return Ok(());
        };
        let record = match engine.get(&id) {
            Err(_) if self.is_dead() => return Ok(()),
            record => record?,
        };
        let Some(record) = record else {
            ensure!(contents.values().all(|all| !all.contains_key(&id)), "get doesn't find {id}");
            return Ok(());
        };
        let tag = tag_in(record.payload.as_deref())?;
        let is_searched = contents[&*record.region].get(&id) == Some(&tag);
        let is_as_given = record.vector.as_ref().is_none_or(|vector| *vector == world.vector(tag));
        ensure!(is_searched && is_as_given, "get gives {record:?}");
        Ok(())
    }

    /// Searches for everything, and checks that against the model.
    pub fn look(&mut self, engine: &Engine) -> Result<Contents> {
        let (contents, status) = self.contents(engine).with_context(|| self.name.clone())?;
        let Status { versions, count, pending, complete, last_error, .. } = &status;
        let name = &self.name;
        self.world.fate.note(format_args!(
            "{name} is at {versions:?}: {count} records, {pending} pending, complete: {complete}, {last_error:?}"
        ));
        self.witness.note_departures();
        for (&region, seen) in &contents {
            let mut model = self.world.model(region);
            let acknowledged = self.acknowledged.entry(region.to_owned()).or_default();
            let version = versions.get(region).copied();
            ensure!(
                version.is_none_or(|v| v >= *acknowledged),
                "{name} went back from {acknowledged}"
            );
            *acknowledged = version.unwrap_or(*acknowledged);
            // A bundle can't tell a disk that has gone back which of its captures were deleted.
            let mut excused = model.undeleted(name, &self.forgotten_uploads, seen);
            excused.retain(|_| self.seeded.contains(&(region.into(), *acknowledged)));
            let saw_some = || model.saw_some(name, *acknowledged, seen, &excused);
            match version {
                Some(version) if *complete && !self.bruised => {
                    model.saw_all(Some(name), version, seen, &excused)
                }
                _ if self.bruised => saw_some(),
                _ => saw_some().and(model.saw_own(name, seen)),
            }
            .with_context(|| format!("{name}'s search of {region}"))?;
            if *pending == 0 {
                model.drained(name);
            }
        }
        Ok(contents)
    }

    /// The share of the exact top ten of `contents` that searches find.
    pub fn recall(&self, engine: &Engine, contents: &Contents) -> Result<f64> {
        let (mut found, mut wanted) = (0, 0);
        for _ in 0..20 {
            // Not a stored vector, which would be its own nearest neighbour.
            let (near, far) = (self.world.query(), self.world.query());
            let query: Vec<f32> =
                near.iter().zip(far).map(|(near, far)| near + 0.01 * far).collect();
            let all = contents.values().flat_map(BTreeMap::values);
            let mut merits: Vec<f32> = all.map(|&tag| self.world.merit(&query, tag)).collect();
            merits.sort_by(|a, b| b.total_cmp(a));
            merits.truncate(10);
            wanted += merits.len();
            for hit in engine.search(Search::new(&query, 10))?.hits {
                let merit = self.world.merit(&query, tag_in(hit.payload.as_deref())?);
                let ties = |tenth: &f32| merit >= tenth - 4. * f32::EPSILON * tenth.abs();
                found += usize::from(merits.last().is_some_and(ties));
            }
        }
        Ok(if wanted == 0 { 1. } else { found as f64 / wanted as f64 })
    }
}
