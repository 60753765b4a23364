//! An operator's commands in every order, one at a time, with late copies of all earlier ones.
//!
//! No fault leaves an outcome open here, so after each step the cloud must hold exactly what the
//! [`History`] says.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use cellsync::SyncOptions;
use cellsync_cloud::api::{Carried, LeftOut, Promoted, Written};
use http::StatusCode;
use object_store::memory::InMemory;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::Run;
use super::restore::NEWS_OF_CLOSURE;
use crate::admin::Reply;
use crate::faults::Fault;
use crate::model::{Event, History};
use crate::tablet::{SYNC_TIME, Tablet, add_one};
use crate::world::REGIONS;

const REGION: &str = REGIONS[1];
/// So few that writes keep meeting.
const KEYS: u64 = 4;

struct Operator<'a> {
    run: &'a mut Run,
    history: History,
    is_sharing: bool,
    /// The versions that writes answered, with how many events each has.
    versions: Vec<(u64, usize)>,
    /// Those that went with a lost history or a deleted region.
    void_versions: Vec<u64>,
    newest_version: u64,
    /// Oldest first.
    backups: Vec<Backup>,
    /// Each with the writes that its restore has left out.
    lost_stores: Vec<(Arc<InMemory>, Vec<LeftOut>)>,
}

struct Backup {
    store: InMemory,
    events: usize,
    version: u64,
}

impl Run {
    pub async fn mix_operations(&mut self) -> Result<()> {
        let sim = self.world.sim.clone();
        sim.record(Fault::OperationsMixed);
        self.set_up().await.context("setting up")?;
        let (history, versions, void_versions, backups, lost_stores) = Default::default();
        let mut operator = Operator {
            run: self,
            history,
            is_sharing: true,
            versions,
            void_versions,
            newest_version: 0,
            backups,
            lost_stores,
        };
        operator.assign(REGION).await?;
        for _ in 0..sim.range(20..60) {
            let stepped = async {
                operator.step().await?;
                operator.check().await
            }
            .await;
            stepped.with_context(|| format!("after {:?}", operator.history))?;
        }
        self.admin.verify().await?;
        self.tablets.iter_mut().try_for_each(Tablet::verify)
    }
}

impl Operator<'_> {
    async fn step(&mut self) -> Result<()> {
        let (world, admin) = (self.run.world.clone(), self.run.admin.clone());
        let (sim, id) = (&world.sim, self.any_id());
        match sim.range(0..28) {
            0..6 => self.write_on_tablet().await,
            6 | 7 => {
                let tag = world.new_tag();
                let body = json!({"upsert": [admin.record(&id, tag)]});
                self.write("changes", body, vec![Event::Upsert(id, tag)]).await
            }
            8 | 9 => self.write("changes", json!({"delete": [id]}), vec![Event::Delete(id)]).await,
            10 | 11 => {
                let ids = BTreeSet::from([id, self.any_id()]);
                let records = Vec::from_iter(ids.into_iter().map(|id| (id, world.new_tag())));
                let parts = admin.stage(REGION, &records).await?.context("staging")?;
                let events = records.into_iter().map(|(id, tag)| Event::Upsert(id, tag)).collect();
                self.write("import", json!({"parts": parts, "overwrite": true}), events).await
            }
            12 | 13 => self.promote().await,
            14..17 => self.roll_back().await,
            17 => self.set_mode().await,
            18 if sim.chance(0.7) => self.delete_region().await,
            19 | 20 => {
                sim.trace(format_args!("the store is copied"));
                let (store, events) = (self.run.cluster.copy_store(), self.history.0.len());
                self.backups.push(Backup { store, events, version: self.newest_version });
                Ok(())
            }
            21 | 22 => self.restore().await,
            23 => self.restore_again().await,
            24 if sim.chance(0.5) => admin.retrain().await.required().map(drop),
            _ => {
                for _ in 0..3 {
                    admin.repeat_late().await?;
                }
                Ok(())
            }
        }
    }

    fn any_id(&self) -> String {
        let sim = &self.run.world.sim;
        let tablet = sim.pick(&self.run.tablets).filter(|_| sim.chance(0.7));
        let owner = tablet.map(|tablet| format!("{}/", tablet.name)).unwrap_or_default();
        format!("{owner}k{}", sim.range(0..KEYS))
    }

    /// Deletes a key that a tablet shows, or adds one that it doesn't.
    async fn write_on_tablet(&mut self) -> Result<()> {
        let world = self.run.world.clone();
        let tablet = world.sim.pick(&mut self.run.tablets).context("there is a tablet")?;
        let (engine, key) = (tablet.healthy_engine()?, format!("k{}", world.sim.range(0..KEYS)));
        engine.sync(SyncOptions::within(SYNC_TIME)).await?;
        let id = format!("{}/{key}", tablet.name);
        let event = if engine.get(&id)?.is_some() {
            engine.delete(&[&id])?;
            Event::TabletDelete(id)
        } else {
            let tag = world.new_tag();
            add_one(&engine, &world, &key, tag)?;
            Event::Capture { id, tag, is_shared: self.is_sharing }
        };
        world.sim.trace(format_args!("{event:?}"));
        self.history.0.push(event);
        Ok(engine.sync(SyncOptions::within(SYNC_TIME)).await.map(drop)?)
    }

    async fn write(&mut self, verb: &str, body: Value, events: Vec<Event>) -> Result<()> {
        let path = format!("regions/{REGION}/{verb}");
        let Written { version } = self.run.admin.call("POST", &path, body).await.required()?;
        self.wrote(version, events)
    }

    fn wrote(&mut self, version: u64, events: Vec<Event>) -> Result<()> {
        self.run.world.sim.trace(format_args!("version {version} has {events:?}"));
        ensure!(version > self.newest_version, "a write answers the old version {version}");
        self.history.0.extend(events);
        self.versions.push((version, self.history.0.len()));
        Ok(())
    }

    async fn promote(&mut self) -> Result<()> {
        let ids = BTreeSet::from_iter((0..4).map(|_| self.any_id()));
        let path = format!("regions/{REGION}/promote");
        let cursor = self.run.admin.last_cursor(REGION).await.required()?;
        let Promoted { version, promoted, skipped } = self
            .run
            .admin
            .call("POST", &path, json!({"ids": ids, "cursor": cursor}))
            .await
            .required()?;
        let held = skipped.iter().find(|id| self.history.surely_held(id).is_some());
        ensure!(held.is_none(), "a promotion skipped {held:?}, which is held");
        let upsert = |id: String| match self.history.perhaps_held(&id) {
            Some(tag) => Ok(Event::Upsert(id, tag)),
            None => bail!("{id} was promoted, but isn't held"),
        };
        let events = promoted.into_iter().map(upsert).collect::<Result<_>>()?;
        self.wrote(version, events)
    }

    async fn roll_back(&mut self) -> Result<()> {
        let sim = self.run.world.sim.clone();
        if let Some(version) = sim.pick(&self.void_versions).filter(|_| sim.chance(0.3)) {
            let (path, body) = (format!("regions/{REGION}/rollback"), json!({"version": version}));
            let reply = self.run.admin.call::<Value>("POST", &path, body).await;
            let is_refused = matches!(reply, Reply::Refused(StatusCode::GONE, _));
            ensure!(is_refused, "a rollback to {version}, which is void, isn't refused");
            return Ok(());
        }
        let Some(&(version, kept)) = sim.pick(&self.versions) else { return Ok(()) };
        self.write("rollback", json!({"version": version}), vec![Event::Rollback(kept)]).await
    }

    /// Chooses the mode anew, which also makes a deleted region again.
    async fn set_mode(&mut self) -> Result<()> {
        self.is_sharing = self.run.world.sim.chance(0.4);
        let settings = json!({"captures": if self.is_sharing { "share" } else { "hold" }});
        let path = format!("regions/{REGION}");
        self.run.admin.call::<Value>("PUT", &path, settings).await.required().map(drop)
    }

    /// Each tablet may hear of it or not.
    async fn assign(&mut self, region: &'static str) -> Result<()> {
        for tablet in &mut self.run.tablets {
            tablet.reassign(vec![region]).await?;
            if self.run.world.sim.chance(0.5) {
                tablet.healthy_engine()?.sync(SyncOptions::within(SYNC_TIME)).await?;
            } else {
                tablet.stop();
            }
        }
        Ok(())
    }

    async fn delete_region(&mut self) -> Result<()> {
        self.assign(REGIONS[0]).await?;
        let admin = &self.run.admin;
        let feed = admin.end_of_feed(REGION).await?;
        admin.acknowledge(REGION, &feed).await.required()?;
        admin
            .call::<Value>("DELETE", &format!("regions/{REGION}"), Value::Null)
            .await
            .required()?;
        self.history.0.push(Event::RegionDeleted);
        self.void_versions.extend(self.versions.drain(..).map(|(version, _)| version));
        self.set_mode().await?;
        self.assign(REGION).await
    }

    /// Goes back to any backup of this history, which may have served before.
    async fn restore(&mut self) -> Result<()> {
        let Some(place) = self.run.world.sim.pick(0..self.backups.len()) else { return Ok(()) };
        self.backups.truncate(place + 1);
        let Backup { ref store, events: kept, version } = self.backups[place];
        self.run.world.sim.trace(format_args!("the store goes back to {kept} events"));
        self.run.tablets.iter_mut().for_each(Tablet::stop);
        let lost = self.run.cluster.go_back_to(store.fork());
        self.run.cluster.heal().await?;
        if self.run.interrupts(self.run.restore_after(&lost, false)).await {
            self.run.restart_nodes().await?;
        }
        let (_, left_out) = self.carry_over(lost.clone()).await?;
        self.lost_stores.push((lost, left_out));
        self.history.restore(kept);
        let lost = self.versions.extract_if(.., |(answered, _)| *answered > version);
        self.void_versions.extend(lost.map(|(version, _)| version));
        Ok(())
    }

    async fn restore_again(&mut self) -> Result<()> {
        let Some((lost, first)) = self.run.world.sim.pick(&self.lost_stores) else { return Ok(()) };
        let (again, left_out) = self.carry_over(lost.clone()).await?;
        // It names more if the restored store has written since, and others after a later restore.
        if self.lost_stores.last().is_some_and(|(last, _)| Arc::ptr_eq(last, lost)) {
            let forgotten = first.iter().find(|it| !left_out.iter().any(|now| covers(now, it)));
            ensure!(
                forgotten.is_none(),
                "a second restore has {left_out:?}, without {forgotten:?}"
            );
        }
        // It may list again what the restored store has kept of its own.
        let again = Carried { kept: Vec::new(), ..again };
        ensure!(again == Carried::default(), "a second restore carried {again:?}");
        Ok(())
    }

    async fn carry_over(&self, lost: Arc<InMemory>) -> Result<(Carried, Vec<LeftOut>)> {
        let restored = self.run.restore_after(&lost, false).await?;
        sleep(NEWS_OF_CLOSURE).await;
        self.run.world.sim.trace(format_args!("{restored:?}"));
        let carried = restored.carried.context("a restore doesn't say what it has carried over")?;
        Ok((carried, restored.left_out))
    }

    /// Checks the cloud, and those tablets that happen to sync.
    async fn check(&mut self) -> Result<()> {
        let (admin, history) = (&self.run.admin, &self.history);
        let ((version, found), records) =
            (admin.search(REGION).await?.required()?, history.records());
        ensure!(found == records, "the cloud has {found:?}, not {records:?}");
        ensure!(version >= self.newest_version, "the cloud went back to version {version}");
        self.newest_version = version;
        let feed = admin.whole_feed(REGION).await?;
        ensure!(feed == history.feed(), "the feed has {feed:?}");

        for tablet in self.run.tablets.iter_mut().filter(|tablet| tablet.world.sim.chance(0.4)) {
            let (engine, name) = (tablet.healthy_engine()?, &tablet.name);
            engine.sync(SyncOptions::within(SYNC_TIME)).await?;
            let shown = &tablet.contents(&engine)?.0[REGION];
            let own = Vec::from_iter((0..KEYS).map(|key| format!("{name}/k{key}")));
            for id in BTreeSet::from_iter(records.keys().chain(shown.keys()).chain(&own)) {
                let (seen, is_own) = (shown.get(id).copied(), own.contains(id));
                let is_right = match history.surely_held(id).filter(|_| is_own) {
                    Some(held) => seen == Some(held),
                    None if seen == records.get(id).copied() => true,
                    None => is_own && seen.is_some() && seen == history.undeleted_capture(id),
                };
                ensure!(is_right, "{name} shows {id} as {seen:?}");
            }
        }
        Ok(())
    }
}

/// Whether `wide` names every write that `narrow` does.
fn covers(wide: &LeftOut, narrow: &LeftOut) -> bool {
    let end = |it: &LeftOut| it.before_version.unwrap_or(u64::MAX);
    wide.region == narrow.region
        && (wide.id.is_none() || wide.id == narrow.id)
        && wide.after_version <= narrow.after_version
        && end(wide) >= end(narrow)
}
