//! Checks a tablet's answers against the model.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellsync::{Engine, ErrorKind, Filter, List, Scope, Search, Status, SyncOptions};

use super::faults::INDEX_FOLDER;
use super::outages::{Outage, is_segment};
use super::{FOLDER, LogDamage, Tablet};
use crate::faults::Fault;
use crate::model::Tag;
use crate::payload::{RandomFilter, tag_in, tags_of};
use crate::world::{EVERYTHING, REGIONS};

/// What a sync has when nothing stands in its way.
pub(crate) const SYNC_TIME: Duration = Duration::from_secs(120);

/// By region and id.
pub(crate) type Contents = BTreeMap<&'static str, BTreeMap<String, Tag>>;
type Listed = BTreeMap<(Arc<str>, String), Tag>;

impl Tablet {
    /// Checks what a sync claims if it succeeds, which only a run without faults can require.
    pub async fn sync(
        &mut self,
        engine: &Engine,
        time: Duration,
    ) -> Result<cellsync::Result<Status>> {
        let sent = REGIONS.map(|region| (region, self.world.model(region).sent()));
        let outcome = engine.sync(SyncOptions::within(time)).await;
        let summary = outcome.as_ref().map(|status| &status.versions);
        self.world.sim.trace(format_args!("{} syncs: {summary:?}", self.name));
        match &outcome {
            Ok(status) => {
                ensure!(self.revoked_at.is_none(), "{} syncs with a revoked token", self.name);
                (self.rolled_back_at, self.has_synced) = (None, true);
                ensure!(
                    status.pending <= self.most_writes_left_behind(),
                    "a sync of {} left {} writes pending",
                    self.name,
                    status.pending
                );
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

    /// All that a search shows, and the status at that moment, unchecked against the model.
    pub fn contents(&self, engine: &Engine) -> Result<(Contents, Status)> {
        let query = self.world.query();
        let found = engine.search(Search::new(&query, EVERYTHING)).context("a search failed")?;
        let mut status = engine.status();
        status.complete &= found.complete;
        ensure!(status.versions == *found.versions, "a search and the status name other versions");
        let is_short = status.complete && status.count != found.hits.len() as u64;
        ensure!(!is_short, "a search found {} of {} records", found.hits.len(), status.count);
        self.world.check_scores(&query, &found.hits)?;
        let tags = |&region: &&'static str| Ok((region, tags_of(&found.hits, region)?));
        Ok((REGIONS.iter().map(tags).collect::<Result<_>>()?, status))
    }

    /// A filter, a scope, `list` and `get` must each show their part of what a plain search does.
    pub(super) fn cross_check(&self, engine: &Engine) -> Result<()> {
        let (world, sim) = (&self.world, &self.world.sim);
        let ((contents, before), query) = (self.contents(engine)?, world.query());
        let RandomFilter { json, accepts } = RandomFilter::new(sim);
        let filter: Filter = serde_json::from_value(json.clone())?;
        let scope = if sim.chance(0.3) { Scope::Captures } else { Scope::All };
        let found = engine.search(Search::new(&query, EVERYTHING).filter(&filter).scope(scope))?;
        world.check_scores(&query, &found.hits)?;
        let list = List { filter: Some(&filter), scope, ..List::default() };
        let listed = self.list_all(engine, list)?;
        let may_differ = !found.complete && self.has_unreadable_log();
        let hits = found
            .hits
            .iter()
            .map(|hit| Ok(((hit.region.clone(), hit.id.clone()), tag_in(hit.payload.as_deref())?)));
        let mut hits: Listed = hits.collect::<Result<_>>()?;
        if let Some(mut listed) = listed {
            if may_differ {
                let missed = self.missed_captures();
                listed.retain(|_, tag| !missed.contains(tag));
                hits.retain(|_, tag| !missed.contains(tag));
            }
            ensure!(
                listed == hits || self.has_met_damage(engine),
                "a list of {json} in {scope:?} is {listed:?}"
            );
        }
        self.check_pending_list(engine, &contents)?;
        for (region, all) in &contents {
            let mut wanted = all.clone();
            wanted.retain(|id, &mut tag| {
                accepts(tag) && (scope == Scope::All || id.starts_with(&self.name))
            });
            let seen = tags_of(&found.hits, region)?;
            // Either call may have missed a record.
            let fits = |(id, &tag): (&String, &Tag)| {
                accepts(tag) && all.get(id).is_none_or(|_| wanted.get(id) == Some(&tag))
            };
            let is_part = || seen.iter().all(fits);
            let is_right =
                seen == wanted || ((may_differ || self.has_met_damage(engine)) && is_part());
            ensure!(is_right, "{json} in {scope:?} shows {seen:?}, not {wanted:?}");
        }

        let Some(id) = sim.pick(world.model(world.any_region()).ids()).cloned() else {
            return Ok(());
        };
        let record = match engine.get(&id) {
            Err(_) if self.is_dead() => return Ok(()),
            Err(error) if error.kind() == ErrorKind::Storage && self.may_be_unreadable(&id) => {
                return Ok(());
            }
            Err(error)
                if error.kind() == ErrorKind::Storage
                    && self.may_lack_capture(&id)
                    && (contents.values().all(|all| !all.contains_key(&id))
                        || self.has_met_damage(engine))
                    && !engine.status().complete =>
            {
                return Ok(());
            }
            Err(cellsync::Error::Damaged(_)) if self.cannot_read_record(engine, &id)? => {
                return Ok(());
            }
            record => record?,
        };
        let Some(record) = record else {
            let is_absent = contents.values().all(|all| !all.contains_key(&id));
            ensure!(is_absent, "get doesn't find {id}");
            return Ok(());
        };
        let tag = tag_in(record.payload.as_deref())?;
        let shows = |contents: &Contents| contents[&*record.region].get(&id) == Some(&tag);
        // A list may have read a capture that an outage had kept from the first search.
        let is_searched =
            shows(&contents) || (!before.complete && shows(&self.contents(engine)?.0));
        let is_as_given = record.vector.as_ref().is_none_or(|vector| *vector == world.vector(tag));
        let may_be_missed =
            !contents[&*record.region].contains_key(&id) && self.has_met_damage(engine);
        ensure!((is_searched || may_be_missed) && is_as_given, "get gives {record:?}");
        Ok(())
    }

    /// Whether a capture that it hasn't read since an outage may have this id, for all that it knows.
    fn may_lack_capture(&self, id: &str) -> bool {
        let missed = self.missed_captures();
        let mut tags = REGIONS.iter().flat_map(|region| self.world.model(region).tags_of(id));
        self.may_miss_log
            && id.starts_with(&format!("{}/", self.name))
            && (self.has_opened_in_outage || tags.any(|tag| missed.contains(&tag)))
    }

    /// A call may come upon damage to an index, and from then on the tablet has fewer records.
    pub(super) fn has_met_damage(&self, engine: &Engine) -> bool {
        self.may_have_index_damage() && !engine.status().complete
    }

    /// Only then may damage to an index fail a call.
    fn cannot_read_records(&self, engine: &Engine) -> bool {
        !engine.status().complete && self.may_have_unreadable_records()
    }

    /// The same for one id, which must still be given in each region where a search finds it.
    fn cannot_read_record(&self, engine: &Engine, id: &str) -> Result<bool> {
        let (contents, _) = self.contents(engine)?;
        let mut regions = contents.iter().filter(|(_, all)| all.contains_key(id));
        Ok(self.cannot_read_records(engine)
            && regions.all(|(region, _)| matches!(engine.get_in(region, id), Ok(Some(_)))))
    }

    /// Pages through a list, in which each record must come once. The result is by region and id,
    /// unless the disk refused a part of it. Otherwise only the last, empty page may fail.
    fn list_all(&self, engine: &Engine, list: List<'_>) -> Result<Option<Listed>> {
        let (mut listed, mut after) = (BTreeMap::new(), None);
        loop {
            let limit = self.world.sim.range(1..60) as usize;
            let errors = self.disk.counters().medium_errors;
            let page = match engine.list(List { after: after.as_deref(), limit, ..list }) {
                Err(error) if error.kind() == ErrorKind::Storage && self.is_dead() => {
                    return Ok(None);
                }
                Err(error)
                    if error.kind() == ErrorKind::Storage
                        && (self.has_opened_in_outage || !self.missed_captures().is_empty())
                        && !engine.status().complete =>
                {
                    let is_refused = self.disk.counters().medium_errors > errors
                        || matches!(self.outage, Some(Outage::Away(..)))
                        || self.cannot_read_records(engine);
                    self.world.sim.trace(format_args!("{}'s list fails: {error}", self.name));
                    let is_last = error.to_string().contains("the list can't end");
                    return Ok(Some(listed).filter(|_| is_last || !is_refused));
                }
                Err(cellsync::Error::Damaged(_)) if self.cannot_read_records(engine) => {
                    return Ok(None);
                }
                page => page?,
            };
            if page.records.is_empty() {
                return Ok(Some(listed));
            }
            for record in page.records {
                let (key, tag) = ((record.region, record.id), tag_in(record.payload.as_deref())?);
                ensure!(listed.insert(key, tag).is_none(), "a list has {tag} twice");
            }
            after = Some(page.next);
        }
    }

    /// The list of pending captures has at least the searched ones that were never sent.
    fn check_pending_list(&self, engine: &Engine, contents: &Contents) -> Result<()> {
        let Some(listed) = self.list_all(engine, List { pending: true, ..List::default() })? else {
            return Ok(());
        };
        let (name, pending) = (&self.name, engine.status().pending);
        ensure!(
            listed.len() as u64 <= pending,
            "{name} has {pending} pending, but lists {listed:?}"
        );
        for (&region, records) in contents {
            for (id, tag) in self.world.model(region).unsent_captures(&self.name) {
                let is_listed = listed.get(&(region.into(), id.into())) == Some(&tag);
                let is_excused = records.get(id) != Some(&tag) || self.has_met_damage(engine);
                ensure!(is_listed || is_excused, "{id} isn't listed as pending");
            }
        }
        Ok(())
    }

    /// Searches for everything, and checks that against the model.
    pub fn check_view(&mut self, engine: &Engine) -> Result<Contents> {
        let (contents, status) = self.contents(engine).with_context(|| self.name.clone())?;
        let Status { versions, regions, count, pending, complete, last_error, .. } = &status;
        let name = &self.name;
        self.world.sim.trace(format_args!(
            "{name} is at {versions:?}: {count} records, {pending} pending, complete: {complete}, {last_error:?}"
        ));
        self.observer.note_departures();
        self.check_revocation(versions)?;
        let is_in_repair = self.may_have_index_damage() || self.may_miss_log || self.is_dead();
        let mut departed = self.observer.departed.lock();
        departed.retain(|&region| !versions.contains_key(region));
        // If its disk fails as it joins a region, the status goes on listing the old ones.
        let is_half_joined = self.disk.counters().faults > self.faults_at_open
            && self.regions.iter().any(|it| departed.contains(it));
        let may_lack_some =
            is_in_repair || is_half_joined || regions.iter().any(|it| departed.contains(&**it));
        drop(departed);
        let (missed, keeps_writes) = (self.missed_captures(), self.keeps_writes());
        ensure!(*complete || !self.was_complete || may_lack_some, "{name} has become incomplete");
        self.was_complete = *complete && !is_in_repair;
        self.lost_records_in.retain(|_| !*complete);
        let has_read_error = self.has_read_error_struck();
        let mut unread = &missed & &self.missed_at_open;
        unread.retain(|_| self.has_opened_in_outage);
        for (&region, seen) in &contents {
            let mut model = self.world.model(region);
            let acknowledged = self.acknowledged.entry(region.to_owned()).or_default();
            let version = versions.get(region).copied();
            ensure!(
                version.is_none_or(|v| v >= *acknowledged),
                "{name} went back from {acknowledged}"
            );
            *acknowledged = version.unwrap_or(*acknowledged);
            let whole_version = version.filter(|_| *complete);
            let keeper = keeps_writes.then_some(&**name);
            let doubtful = model.saw_doubtful(keeper, whole_version, seen)?;
            let own_index = Path::new(INDEX_FOLDER).join(region).join("own");
            let lacks_index =
                has_read_error || self.damaged_indexes.iter().any(|it| own_index.starts_with(it));
            let saw_some = || model.saw_some(name, *acknowledged, seen, &doubtful, &unread);
            match whole_version {
                Some(version) => model.saw_all(Some(name), version, seen, &doubtful),
                None if lacks_index => saw_some(),
                None => saw_some().and(model.saw_own(name, seen, &missed)),
            }
            .with_context(|| format!("{name}'s search of {region}"))?;
            if *pending == 0 && (*complete || !self.may_miss_log) {
                model.drained(name);
            }
        }
        Ok(contents)
    }

    /// A revoked tablet learns of no later write, except from a bundle.
    fn check_revocation(&self, versions: &BTreeMap<String, u64>) -> Result<()> {
        for (region, since) in REGIONS.into_iter().zip(self.revoked_at.into_iter().flatten()) {
            let Some(&version) = versions.get(region) else { continue };
            let is_later = version >= self.world.model(region).version_after(since);
            let is_seeded = self.seeded.contains(&(region.into(), version));
            ensure!(
                !is_later || is_seeded,
                "{} got version {version} after its revocation",
                self.name
            );
        }
        Ok(())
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
            let mut similarities: Vec<f32> =
                all.map(|&tag| self.world.similarity(&query, tag)).collect();
            similarities.sort_by(|a, b| b.total_cmp(a));
            similarities.truncate(10);
            wanted += similarities.len();
            for hit in engine.search(Search::new(&query, 10))?.hits {
                let similarity = self.world.similarity(&query, tag_in(hit.payload.as_deref())?);
                let ties = |tenth: &f32| similarity >= tenth - 4. * f32::EPSILON * tenth.abs();
                found += usize::from(similarities.last().is_some_and(ties));
            }
        }
        Ok(if wanted == 0 { 1. } else { found as f64 / wanted as f64 })
    }

    /// Stops the device and checks every byte of its folder.
    pub fn verify(&mut self) -> Result<()> {
        let faults = self.folder_faults()?;
        ensure!(faults.is_empty(), "{}'s folder is unsound: {faults:?}", self.name);
        Ok(())
    }

    /// Stops the device, and lists the damage in its folder that it should have repaired.
    pub(super) fn folder_faults(&mut self) -> Result<Vec<String>> {
        self.stop();
        let mut faults = Engine::verify(&self.host(), Path::new(FOLDER))?;
        // Nothing can mend a damaged segment, whose report names its region.
        let segment = self.log_damage.as_ref().map(|it| &it.path).filter(|path| is_segment(path));
        if let Some(region) = segment.and_then(|path| path.parent()?.file_name()?.to_str()) {
            let report = format!("the capture log of region {region} has ");
            faults.retain(|fault| !fault.starts_with(&report) || fault.contains("for now"));
        }
        Ok(faults)
    }

    /// Syncs, which must succeed, and checks what the tablet then shows.
    pub async fn catch_up(&mut self) -> Result<Contents> {
        let engine = self.healthy_engine()?;
        let status = self.sync(&engine, SYNC_TIME).await?;
        status.with_context(|| format!("{} fails to sync", self.name))?;
        self.check_view(&engine)
    }

    /// Checks the tablet's own among `lost` captures. Damage to its log excuses those that it hit,
    /// which for a flipped bit is one, if the tablet still reports it.
    pub fn check_losses(&self, lost: &BTreeSet<(String, Tag)>) -> Result<()> {
        let own = Vec::from_iter(lost.iter().filter(|(id, _)| id.starts_with(&self.name)));
        if own.is_empty() {
            return Ok(());
        }
        let is_excused =
            self.log_damage.as_ref().is_some_and(|LogDamage { fault, captures, .. }| {
                own.iter().all(|(_, tag)| captures.contains(tag))
                    && (own.len() == 1 || *fault == Fault::LogSectorUnreadable)
            });
        ensure!(is_excused, "the cloud never got {own:?}");
        let reports = self.running.iter().flat_map(|(engine, _)| engine.status().damage).count();
        ensure!(reports > 0, "the loss of {own:?} isn't reported");
        Ok(())
    }
}
