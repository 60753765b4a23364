//! What a tablet's app does.

use anyhow::{Context, Result};
use cellsync::{Capture, Engine, SyncOptions};
use serde_json::Value;

use super::Tablet;
use crate::admin::Admin;
use crate::faults::Fault;
use crate::model::{Model, Saved, Tag};
use crate::world::Payload;

const MAX_UPKEEP_STEPS: u32 = 10_000;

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
                    self.stop();
                    continue;
                }
                14..17 => self.cross_check(&engine)?,
                _ => {}
            }
            self.check_view(&engine)?;
        }
        Ok(())
    }

    /// Adds and syncs in a history that the model doesn't describe, until the faults are over.
    pub async fn work_unmodelled(&mut self) -> Result<()> {
        let sim = self.world.sim.clone();
        while !self.world.have_faults_ended() {
            sim.sleep_ms(0..300).await;
            self.inject_faults()?;
            let Some(engine) = self.engine()? else { continue };
            match sim.range(0..4) {
                // The lost history may have been all that freed a key.
                0 => self.add(&engine, 0.)?,
                1 => drop(engine.sync(SyncOptions::within(sim.millis(50..2000))).await),
                _ => {}
            }
            self.contents(&engine)?;
        }
        Ok(())
    }

    /// Has the back office give the tablet other regions or another token, or revoke it.
    async fn reenrol(&mut self, engine: &Engine) -> Result<()> {
        let (admin, sim) = (Admin(self.world.clone()), self.world.sim.clone());
        let fault = if sim.plans(Fault::Reassigned, 0.1) {
            (self.regions, self.is_reassigned) = (self.world.any_assignment(), true);
            admin.assign(&self.name, &self.regions).await.or_none()?;
            Fault::Reassigned
        } else if self.is_revoked || sim.plans(Fault::TokenReplaced, 0.1) {
            self.replace_token().await?;
            Fault::TokenReplaced
        } else if sim.plans(Fault::Revoked, 0.05) {
            let path = format!("devices/{}", self.name);
            let reply = admin.call::<Value>("DELETE", &path, Value::Null).await;
            self.is_revoked = reply.or_none()?.is_some();
            Fault::Revoked
        } else {
            return Ok(());
        };
        self.is_reenrolled = true;
        if engine.status().pending > 0 {
            sim.record(fault);
        }
        Ok(())
    }

    async fn replace_token(&mut self) -> Result<()> {
        if let Some(token) =
            Admin(self.world.clone()).enrol(&self.name, &self.regions, true).await?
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
        let (world, sim) = (&self.world, &self.world.sim);
        let home = &engine.status().regions[0];
        // It takes any record under its name for a shared capture, unless it knows better.
        let is_free = |model: &Model, id: &str, tag: Option<Tag>| {
            tag.is_none() && model.is_last_writer(&self.name, id)
        };
        let mut reused = sim.pick(self.own_ids(home, is_free)).filter(|_| sim.chance(reuse));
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
        let mut is_saved = self.attempt(|| engine.add(&captures))?;
        if sim.chance(0.2) {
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
        let Some(id) = self.world.sim.pick(ids) else { return Ok(()) };
        self.wrote(region, &[(&id, None)], self.attempt(|| engine.delete(&[&id]))?);
        Ok(())
    }

    fn wrote(&self, home: &str, writes: &[(&str, Option<Tag>)], is_saved: bool) {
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
        // No time passes here, so the run's own limit would never end it.
        let mut steps = 0..MAX_UPKEEP_STEPS;
        while engine.maintain()? {
            assert!(steps.next().is_some(), "{}'s upkeep never ends", self.name);
        }
        self.may_have_index_damage = false;
        Ok(())
    }
}
