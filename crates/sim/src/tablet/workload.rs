//! What a tablet's app does.

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, ensure};
use cellsync::Error::Damaged;
use cellsync::{Capture, Engine, ErrorKind};

use super::faults::{INDEX_FOLDER, PAGE_BYTES};
use super::outages::Outage;
use super::{RESERVE_BYTES, Tablet};
use crate::admin::Admin;
use crate::faults::Fault;
use crate::model::{Model, Saved, Tag};
use crate::payload::Payload;
use crate::world::{REGIONS, World};

const MAX_UPKEEP_STEPS: u32 = 10_000;
/// A new page for each of the journal's four copies.
const DELETE_BYTES: u64 = 4 * PAGE_BYTES;

impl Tablet {
    /// Adds, deletes, syncs and searches until the run is over.
    pub async fn work(&mut self) -> Result<()> {
        let sim = self.world.sim.clone();
        while !self.world.have_faults_ended() {
            sim.sleep_ms(0..1000).await;
            self.inject_faults()?;
            let Some(engine) = self.engine()? else { continue };
            match sim.range(0..20) {
                0..6 => self.add(&engine, 0.3)?,
                6..8 => self.delete(&engine)?,
                8 | 9 => drop(self.sync(&engine, sim.millis(50..5000)).await?),
                10 => drop(engine.maintain()),
                11 => drop(self.scrub(&engine)),
                12 => {
                    self.reenrol(&engine).await?;
                    continue;
                }
                13 if sim.plans(Fault::Seeded, 0.3) => {
                    let region = sim.pick(&self.regions).context("a tablet has a region")?;
                    self.bundle = Admin(self.world.clone()).bundle(region).await?;
                    if sim.chance(0.5) {
                        self.stop();
                        continue;
                    }
                    self.seed_while_open(&engine).await?;
                }
                17 if sim.allows(Fault::KeyReused) => self.add_again(&engine)?,
                14..17 => self.cross_check(&engine).and_then(|()| self.check_queries(&engine))?,
                _ => {}
            }
            self.check_view(&engine)?;
        }
        Ok(())
    }

    /// Has the back office give the tablet other regions or another token, or revoke it.
    async fn reenrol(&mut self, engine: &Engine) -> Result<()> {
        let sim = self.world.sim.clone();
        let fault = if sim.plans(Fault::Reassigned, 0.1) {
            self.reassign(self.world.any_assignment()).await?;
            Fault::Reassigned
        } else if self.revoked_at.is_some() || sim.plans(Fault::TokenReplaced, 0.1) {
            self.replace_token().await?;
            Fault::TokenReplaced
        } else if sim.plans(Fault::Revoked, 0.05) {
            self.revoke(false).await?;
            Fault::Revoked
        } else if sim.plans(Fault::Wiped, 0.02) {
            self.revoke(true).await?;
            Fault::Wiped
        } else {
            return Ok(());
        };
        if engine.status().pending > 0 {
            sim.record(fault);
        }
        Ok(())
    }

    pub async fn reassign(&mut self, regions: Vec<&'static str>) -> Result<()> {
        self.former_homes.insert(self.regions[0]);
        (self.regions, self.is_reenrolled) = (regions, true);
        Admin(self.world.clone()).assign(&self.name, &self.regions).await.or_none().map(drop)
    }

    pub(super) async fn revoke(&mut self, wipe: bool) -> Result<()> {
        self.is_reenrolled = true;
        self.observer.may_be_wiped.fetch_or(wipe, Relaxed);
        if Admin(self.world.clone()).revoke(&self.name, wipe).await.or_none()?.is_some() {
            self.revoked_at = Some(REGIONS.map(|region| self.world.model(region).now()));
        }
        Ok(())
    }

    pub(super) async fn replace_token(&mut self) -> Result<()> {
        self.is_reenrolled = true;
        if let Some(token) =
            Admin(self.world.clone()).enrol(&self.name, &self.regions, true).await?
        {
            (self.token, self.revoked_at) = (token, None);
            self.stop();
        }
        Ok(())
    }

    /// Gives the tablet again the assignments and the token that went with a lost store.
    pub async fn enrol_again(&mut self) -> Result<()> {
        for home in &self.former_homes {
            Admin(self.world.clone()).assign(&self.name, &[home]).await.required()?;
        }
        self.settle_enrolment().await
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

    pub fn add(&self, engine: &Engine, reuse: f64) -> Result<()> {
        let (world, sim) = (&self.world, &self.world.sim);
        let home = &engine.status().regions[0];
        // The first survey may take such an add to another region, which the races of writers play.
        if self.was_emptied && home != self.regions[0] && engine.status().versions.is_empty() {
            return Ok(());
        }
        // A key is free once the tablet has deleted it, and until the back office's record arrives.
        let is_unseen =
            |id: &str| !self.may_have_index_damage() && matches!(engine.get(id), Ok(None));
        let is_free = |model: &Model, id: &str, tag: Option<Tag>| {
            let is_deleted = tag.is_none() && model.is_last_writer(&self.name, id);
            (is_deleted && !model.is_being_promoted(id) && !model.is_in_doubt(id))
                || (model.has_only_admin_writes(id) && is_unseen(id))
        };
        let mut reused = sim.pick(self.own_ids(home, is_free)).filter(|_| sim.chance(reuse));
        let may_be_taken =
            reused.as_ref().is_some_and(|id| self.may_have_only_receipt(engine, home, id));
        let count = if sim.chance(0.1) { sim.range(4..14) } else { sim.range(1..3) };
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
        let (mut is_taken, room) = (false, room_for(&captures));
        let mut is_saved = self.attempt(room, || {
            let outcome = engine.add(&captures).map(drop);
            is_taken =
                may_be_taken && matches!(outcome, Err(cellsync::Error::Conflict { index: 0, .. }));
            if is_taken { Ok(()) } else { outcome }
        })?;
        if is_taken {
            return Ok(());
        }
        let is_retried = sim.chance(0.2);
        if is_retried {
            is_saved |= self.attempt(room, || engine.add(&captures))?;
        }
        let writes: Vec<_> =
            records.iter().map(|(id, tag, ..)| (id.as_str(), Some(*tag))).collect();
        self.wrote(home, &writes, is_saved);
        if is_retried {
            records.iter().for_each(|(id, tag, ..)| self.retried(home, id, *tag));
        }
        Ok(())
    }

    /// Whether receipts may keep a key for the back office's record, which the replica lacks. That
    /// takes a region with no version or with destroyed records, that record's receipt, and that the
    /// tablet has never applied its end.
    fn may_have_only_receipt(&self, engine: &Engine, home: &str, id: &str) -> bool {
        let model = self.world.model(home);
        let acknowledged = self.acknowledged.get(home).copied().unwrap_or_default();
        let may_stand = |tag| {
            let record = [(id.into(), tag)].into();
            self.observer.has_had_receipt(tag)
                && model.saw_some(&self.name, acknowledged, &record, &[].into(), &[].into()).is_ok()
        };
        let status = engine.status();
        let replica = Path::new(INDEX_FOLDER).join(home).join("replica");
        let has_lost_records =
            !status.complete && self.lost_records_in.iter().any(|it| replica.starts_with(it));
        (has_lost_records || !status.versions.contains_key(home))
            && model.has_only_admin_writes(id)
            && model.tags_of(id).into_iter().any(may_stand)
    }

    /// Adds a key whose capture the tablet searches, which changes nothing. After the tablet was
    /// re-imaged, that capture is only a record that the region shares.
    pub(super) fn add_again(&self, engine: &Engine) -> Result<()> {
        let (world, sim) = (&self.world, &self.world.sim);
        let ((contents, before), prefix) = (self.contents(engine)?, format!("{}/", self.name));
        let own = contents.iter().flat_map(|(region, records)| {
            records.iter().filter(|(id, _)| {
                id.starts_with(&prefix) && world.model(region).is_written_once_by_a_tablet(id)
            })
        });
        let Some((id, &tag)) = sim.pick(own) else { return Ok(()) };
        // A capture that is destroyed before its upload leaves its key free.
        if self.may_have_index_damage() || self.is_near_log_damage(id) {
            return Ok(());
        }
        let new_tag = if sim.chance(0.5) { tag } else { world.new_tag() };
        sim.trace(format_args!("{} adds {id} again, as {new_tag}", self.name));
        sim.record(Fault::KeyReused);
        let (vector, payload) = (world.vector(new_tag), Payload::text(new_tag));
        let capture = Capture::new(&vector).key(&id[prefix.len()..]).payload(&payload);
        let needs_sync = !self.seeded.is_empty() || sim.has_injected(Fault::CloudRestored);
        let may_lack_receipts = !before.complete || (needs_sync && !self.has_synced);
        let has_capture = REGIONS
            .iter()
            .any(|region| world.model(region).has_original(&self.name, id, self.keeps_writes()));
        let may_need_sync = may_lack_receipts && !has_capture && new_tag == tag;
        let (mut is_refused, mut is_undecided) = (false, false);
        let has_returned = self.attempt(room_for(&[capture]), || match engine.add(&[capture]) {
            // Only the receipts tell whether a record has this vector.
            Err(Damaged(why)) if may_need_sync && why.contains("only a sync can tell") => Ok(()),
            // Only the original tells other content from another spelling.
            Err(Damaged(_)) if new_tag != tag && self.is_in_missing_file(id) => {
                is_undecided = true;
                Ok(())
            }
            Err(error) if error.kind() == ErrorKind::Conflict => {
                is_refused = true;
                Ok(())
            }
            outcome => outcome.map(drop),
        })?;
        if new_tag == tag {
            REGIONS.iter().for_each(|region| self.retried(region, id, tag));
        }
        let is_right = !has_returned || is_undecided || is_refused == (new_tag != tag);
        ensure!(
            is_right,
            "adding {id} again, first as {tag} and now as {new_tag}, is refused: {is_refused}"
        );
        let (before, after) = (before.pending, engine.status().pending);
        ensure!(after == before, "adding {id} again left {after} writes pending, not {before}");
        Ok(())
    }

    /// A retry saves its capture anew if the disk doesn't give the original.
    fn retried(&self, region: &str, id: &str, tag: Tag) {
        if self.missed_captures().contains(&tag) {
            self.world.model(region).saved_again(&self.name, id);
        }
    }

    pub(super) fn delete(&self, engine: &Engine) -> Result<()> {
        let (home, other) = (&*engine.status().regions[0], self.world.any_region());
        // It may have captured for that region before a reassignment.
        let former = self.world.model(other).standing_captures(&self.name);
        let (region, ids) = if other == home || former.is_empty() {
            (home, self.own_ids(home, |_, _, tag| tag.is_some()))
        } else {
            (other, former)
        };
        let Some(id) = self.world.sim.pick(ids) else { return Ok(()) };
        self.wrote(region, &[(&id, None)], self.attempt(DELETE_BYTES, || engine.delete(&[&id]))?);
        Ok(())
    }

    pub(super) fn wrote(&self, home: &str, writes: &[(&str, Option<Tag>)], is_saved: bool) {
        let saved = if is_saved { Saved::Yes } else { Saved::Maybe };
        self.world.sim.trace(format_args!("{} writes {writes:?}: {saved:?}", self.name));
        for &(id, tag) in writes {
            self.world.model(home).tablet_writes(&self.name, id, tag, saved);
        }
    }

    /// Checks all stored bytes, twice since a pass may be half done, and mends what it can.
    pub fn scrub(&mut self, engine: &Engine) -> cellsync::Result<()> {
        for _ in 0..2 {
            while !engine.scrub(4096)? {}
        }
        self.finish_upkeep(engine)?;
        self.was_complete &= !self.may_have_index_damage() && !self.may_miss_log;
        if !matches!(self.outage, Some(Outage::LooseContact)) {
            let damaged = std::mem::take(&mut self.damaged_indexes);
            if std::mem::take(&mut self.has_damaged_records) {
                self.lost_records_in.extend(damaged);
            }
        }
        self.may_miss_log = self.has_unreadable_log();
        self.missed.retain(|_| self.may_miss_log);
        self.has_opened_in_outage &= self.may_miss_log;
        Ok(())
    }

    pub(super) fn finish_upkeep(&self, engine: &Engine) -> cellsync::Result<()> {
        // No time passes here, so the run's own limit would never end it.
        let mut steps = 0..MAX_UPKEEP_STEPS;
        while engine.maintain()? {
            assert!(steps.next().is_some(), "{}'s upkeep never ends", self.name);
        }
        Ok(())
    }
}

/// The room with which an add must be taken: half as much again as it has, beside a margin, the
/// reserve, and as much for compacting the log.
fn room_for(captures: &[Capture<'_>]) -> u64 {
    let bytes = captures.iter().map(|it| size_of_val(it.vector) + it.payload.map_or(0, str::len));
    bytes.sum::<usize>() as u64 * 3 / 2 + 3 * RESERVE_BYTES
}

/// Adds the capture `tag` under `key`.
pub(crate) fn add_one(
    engine: &Engine,
    world: &World,
    key: &str,
    tag: Tag,
) -> cellsync::Result<Vec<String>> {
    engine.add(&[Capture::new(&world.vector(tag)).key(key).payload(&Payload::text(tag))])
}
