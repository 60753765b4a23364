//! Writers that race on a few ids: the back office, and one tablet whose folder is copied, restored
//! and erased, which moves between regions and can't trust its calendar.
//!
//! A tablet is offline between its syncs. So it is known what each writer knew, and the regions
//! must follow the [`Order`] that this gives.

mod times;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellsync::{Conflict, ErrorKind, SyncOptions};
use cellsync_cloud::api::{ConflictPage, Written};
use cellsync_host::MemoryDisk;
use serde_json::{Value, json};

use self::times::{Open, Times};
use super::Run;
use crate::faults::Fault;
use crate::model::{Order, Tag, WriteSet};
use crate::tablet::{SYNC_TIME, Tablet, add_one};
use crate::world::REGIONS;

const KEYS: u64 = 3;

/// What one copy of the folder has.
#[derive(Clone, Default)]
struct Folder {
    /// Its own writes, each add with its home.
    writes: BTreeMap<usize, Option<&'static str>>,
    /// Those, and all that the cloud had logged at its last survey, or its regions at its last sync.
    known: WriteSet,
    /// The ids that each region had when the folder last heard of it, less those that it has deleted since.
    standing: BTreeMap<&'static str, BTreeSet<String>>,
    /// The write regions as of its last sync. A new one calls for a survey.
    write_regions: BTreeSet<&'static str>,
    /// Whether it has synced since it was opened, and so has made a survey.
    has_surveyed: bool,
    /// There is none while the app is closed.
    open: Option<Open>,
    /// Its writes since its last sync.
    unsynced: WriteSet,
    /// How many writes its status counted as overruled at its last sync.
    overruled: u64,
    /// All that it may have heard of before its `unsynced` writes. A poll may be held past its sync.
    may_have_heard: WriteSet,
    /// The bytes of replies that its open had received by then.
    received_bytes: u64,
}

struct Race<'a> {
    run: &'a mut Run,
    order: Order,
    /// One for each of the run's tablets, which all have one name.
    folders: Vec<Folder>,
    backups: Vec<(Arc<MemoryDisk>, Folder)>,
    /// The regions that are or have been the tablet's first.
    write_regions: BTreeSet<&'static str>,
    /// The regions that a copy has held since they became the tablet's, once that has been moved.
    held: Option<BTreeSet<&'static str>>,
    /// Whether a copy has come to hold the first region since that changed.
    has_arrived: bool,
    /// Whether a poll that was held past a sync may have shown that.
    may_have_arrived: bool,
    times: Times,
    /// The writes of all the folders.
    by_folders: WriteSet,
}

impl Run {
    pub async fn race_writers(&mut self) -> Result<()> {
        let (world, sim) = (self.world.clone(), self.world.sim.clone());
        self.cluster.heal().await?;
        self.admin.create_collection().await?;
        let regions = world.any_assignment();
        let token = self.admin.enrol("t0", &regions, false).await?.context("enrolling")?;
        for _ in 0..sim.range(1..3) {
            self.tablets.push(Tablet::new(&world, "t0".into(), regions.clone(), token.clone()));
        }
        self.tablets.iter().for_each(|tablet| tablet.set_offline(true));
        let (folders, write_regions) =
            (vec![Folder::default(); self.tablets.len()], [regions[0]].into());
        let mut race = Race {
            run: self,
            order: Order::default(),
            folders,
            backups: Vec::new(),
            write_regions,
            held: None,
            has_arrived: false,
            may_have_arrived: false,
            times: Times::default(),
            by_folders: WriteSet::new(),
        };
        for _ in 0..sim.range(30..90) {
            race.step().await?;
        }
        for copy in 0..race.folders.len() {
            race.sync(copy).await?;
        }
        self.admin.verify().await?;
        self.tablets.iter_mut().try_for_each(Tablet::verify)
    }
}

impl Race<'_> {
    async fn step(&mut self) -> Result<()> {
        let sim = self.run.world.sim.clone();
        // Calendars can't order two writes of one millisecond.
        tokio::time::sleep(Duration::from_millis(1)).await;
        for (folder, tablet) in self.folders.iter_mut().zip(&mut self.run.tablets) {
            if folder.has_surveyed && folder.unsynced.is_empty() {
                let received_bytes = tablet.healthy_engine()?.status().received_bytes;
                if std::mem::replace(&mut folder.received_bytes, received_bytes) != received_bytes {
                    folder.may_have_heard = self.order.logged();
                }
            }
        }
        let copy = sim.range(0..self.folders.len() as u64) as usize;
        let (tablet, folder) = (&mut self.run.tablets[copy], &mut self.folders[copy]);
        match sim.range(0..26) {
            0..10 => self.write_on_tablet(copy)?,
            10..15 => self.sync(copy).await?,
            15..19 => self.write_in_cloud().await?,
            19 => self.reassign().await?,
            20 => {
                sim.trace(format_args!("copy {copy} is backed up as {}", self.backups.len()));
                let folder = Folder { has_surveyed: false, open: None, ..folder.clone() };
                self.backups.push((tablet.copy_disk(), folder));
            }
            21 | 22 => {
                let Some(number) = sim.pick(0..self.backups.len()) else { return Ok(()) };
                sim.trace(format_args!("copy {copy} is restored from {number}"));
                tablet.replace_disk(self.backups[number].0.copy(sim.seed()));
                *folder = self.backups[number].1.clone();
            }
            23 => {
                sim.trace(format_args!("copy {copy} is re-imaged"));
                tablet.replace_disk(MemoryDisk::new(sim.seed()));
                *folder = Folder::default();
            }
            24 => tablet.skip_days(),
            _ => {
                tablet.stop();
                (folder.has_surveyed, folder.open) = (false, None);
            }
        }
        Ok(())
    }

    /// The present open of a copy, which begins now if it was closed.
    fn open(&mut self, copy: usize) -> Open {
        let calendar_error_ms = self.run.tablets[copy].calendar_error_ms();
        let began = self.run.world.sim.elapsed();
        *self.folders[copy].open.get_or_insert(Open { began, calendar_error_ms })
    }

    /// Adds a key, or deletes one whether or not the tablet shows it.
    fn write_on_tablet(&mut self, copy: usize) -> Result<()> {
        let (open, has_never_synced) =
            (self.open(copy), self.folders[copy].write_regions.is_empty());
        let (world, tablet) = (self.run.world.clone(), &mut self.run.tablets[copy]);
        let (engine, key) = (tablet.healthy_engine()?, format!("k{}", world.sim.range(0..KEYS)));
        let (id, (before, status)) = (format!("t0/{key}"), tablet.contents(&engine)?);
        let home = REGIONS.into_iter().find(|&region| region == status.regions[0]);
        let is_shown = before.values().any(|records| records.contains_key(&id));
        let tag = (!is_shown && world.sim.chance(0.7)).then(|| world.new_tag());
        let outcome = match tag {
            Some(tag) => add_one(&engine, &world, &key, tag).map(drop),
            None => engine.delete(&[&id]),
        };
        world
            .sim
            .trace(format_args!("copy {copy} in {home:?} writes {id} as {tag:?}: {outcome:?}"));
        let home = home.context("a tablet has an unknown region")?;
        match outcome {
            // The record is a copy in a region that the tablet only reads.
            Err(error) if error.kind() == ErrorKind::Invalid && is_shown => {
                ensure!(!before[home].contains_key(&id), "a delete is refused: {error}");
                return Ok(());
            }
            // Before its first survey it doesn't guess at its write regions.
            Err(error)
                if error.to_string().contains("only a sync") && has_never_synced && is_shown =>
            {
                return Ok(());
            }
            // It knows that a region which it is yet to download had the key.
            Err(error) if error.kind() == ErrorKind::Conflict => {
                let mut lacked =
                    status.regions.iter().filter(|&it| !status.versions.contains_key(it));
                let standing = &self.folders[copy].standing;
                let has_key =
                    |region: &String| standing.get(&**region).is_some_and(|it| it.contains(&id));
                ensure!(lacked.any(has_key), "an add is refused: {error}");
                return Ok(());
            }
            outcome => outcome?,
        }
        let seen = tablet.contents(&engine)?.0[home].get(&id).copied();
        ensure!(seen == tag, "the tablet shows {id} as {seen:?}, though it has just written it");
        let folder = &mut self.folders[copy];
        // Its open's survey has yet to come, and must put it above all that is logged by now.
        let mut beats = folder.known.clone();
        beats.extend(self.order.logged().into_iter().filter(|_| !folder.has_surveyed));
        let write = self.order.write(&id, tag, beats);
        folder.writes.insert(write, tag.map(|_| home));
        self.times.note_write(write, world.sim.elapsed(), (!folder.has_surveyed).then_some(open));
        folder.known.insert(write);
        self.by_folders.insert(write);
        if tag.is_none() {
            folder.standing.values_mut().for_each(|ids| _ = ids.remove(&id));
        }
        folder.unsynced.insert(write);
        Ok(())
    }

    /// Upserts or deletes one of the tablet's ids, or copies its record from another region.
    async fn write_in_cloud(&mut self) -> Result<()> {
        let (world, admin) = (self.run.world.clone(), self.run.admin.clone());
        let (sim, id) = (&world.sim, format!("t0/k{}", world.sim.range(0..KEYS)));
        let [source, region] = [(); 2].map(|()| sim.pick(REGIONS).unwrap_or_default());
        let original = admin.search(source).await?.required()?.1.remove(&id);
        let tag = match original.filter(|_| source != region && sim.allows(Fault::RecordCopied)) {
            Some(tag) => {
                sim.record(Fault::RecordCopied);
                Some(tag)
            }
            None => sim.chance(0.5).then(|| world.new_tag()),
        };
        sim.trace(format_args!("admin writes {id} in {region} as {tag:?}"));
        let body = match tag {
            Some(tag) => json!({"upsert": [admin.record(&id, tag)]}),
            None => json!({"delete": [id]}),
        };
        admin
            .call::<Written>("POST", &format!("regions/{region}/changes"), body)
            .await
            .required()?;
        // A delete is timed by its own region, and an upsert also by the tablet's deletes elsewhere.
        let read = if tag.is_some() { &REGIONS[..] } else { &[region] };
        let write = self.order.write(&id, tag, self.order.logged_in(read));
        self.times.note_office_write(&self.order, write, region);
        self.order.log(write, region);
        self.check_cloud().await.map(drop)
    }

    async fn reassign(&mut self) -> Result<()> {
        let regions = self.run.world.any_assignment();
        self.run.admin.assign("t0", &regions).await.required()?;
        let before = &self.run.tablets[0].regions;
        if *before != regions {
            self.held.get_or_insert_default().retain(|it| regions.contains(it));
            self.has_arrived &= before[0] == regions[0];
            self.may_have_arrived &= before[0] == regions[0];
            self.may_have_arrived |= self.folders.iter().any(|it| it.has_surveyed);
        }
        self.write_regions.insert(regions[0]);
        self.run.tablets.iter_mut().for_each(|tablet| tablet.regions.clone_from(&regions));
        Ok(())
    }

    /// Syncs a copy. It then shows what the cloud has, has counted each new write that lost, and
    /// has listed each conflict.
    async fn sync(&mut self, copy: usize) -> Result<()> {
        let (open, began) = (self.open(copy), self.run.world.sim.elapsed());
        let (sim, tablet) = (self.run.world.sim.clone(), &mut self.run.tablets[copy]);
        let engine = tablet.healthy_engine()?;
        let overruled_before = engine.status().overruled_writes.min(self.folders[copy].overruled);
        let regions_before = engine.status().regions;
        tablet.set_offline(false);
        let status = engine.sync(SyncOptions::within(SYNC_TIME)).await?;
        tablet.set_offline(true);
        sim.trace(format_args!("copy {copy} syncs: {:?}", status.versions));
        ensure!(status.regions == tablet.regions, "a sync leaves it in {:?}", status.regions);
        let shown = tablet.contents(&engine)?.0;

        let (logged, folder) = (self.order.logged(), &mut self.folders[copy]);
        // A new folder's token may name a region that the tablet had left.
        let is_told = self.has_arrived || (self.may_have_arrived && tablet.has_log_of_its_first());
        if is_told && folder.write_regions.is_empty() {
            for (write, home) in &mut folder.writes {
                if home.is_some_and(|home| !self.order.logged_in(&[home]).contains(write)) {
                    *home = Some(tablet.regions[0]);
                }
            }
        }
        if let Some(held) = &mut self.held {
            // The cloud also notes the poll that shows the old regions to be gone.
            self.has_arrived |= !held.contains(tablet.regions[0]) || tablet.regions.len() == 1;
            held.extend(&tablet.regions);
        }
        let mut last_new = BTreeMap::new();
        for (&write, &home) in &folder.writes {
            if !logged.contains(&write) {
                if self.order.has_rival(write) {
                    sim.record(Fault::WritersRaced);
                }
                last_new.insert(self.order.get(write).0.to_owned(), (write, home));
            }
        }
        let present = Open { calendar_error_ms: tablet.calendar_error_ms(), ..open };
        let unsynced = std::mem::take(&mut folder.unsynced);
        self.times.note_sync(&mut self.order, unsynced, present, began..=sim.elapsed());
        for (&write, home) in &folder.writes {
            let regions =
                self.write_regions.iter().filter(|&it| home.is_none_or(|home| home == *it));
            regions.for_each(|region| self.order.log(write, region));
        }
        let surveys = !folder.has_surveyed || folder.write_regions != self.write_regions;
        folder.known.extend(self.order.logged_in(if surveys { &REGIONS } else { &tablet.regions }));
        (folder.write_regions, folder.has_surveyed) = (self.write_regions.clone(), true);
        folder.overruled = status.overruled_writes;

        let (cloud, mut lost) = (self.check_cloud().await?, BTreeSet::new());
        let standing = &mut self.folders[copy].standing;
        // It may or may not have had a last step of a region that it was leaving.
        for region in REGIONS.into_iter().filter(|&it| regions_before.iter().any(|name| name == it))
        {
            standing.entry(region).or_default().extend(cloud[region].keys().cloned());
        }
        for &region in &self.run.tablets[copy].regions {
            standing.insert(region, cloud[region].keys().cloned().collect());
            ensure!(shown[region] == cloud[region], "the tablet's {region} is {:?}", shown[region]);
        }
        for region in REGIONS {
            for (id, &(write, home)) in &last_new {
                let belongs = home.map_or(self.write_regions.contains(region), |it| it == region);
                if belongs && cloud[region].get(id).copied() != self.order.get(write).1 {
                    sim.record(Fault::WriteOverruled);
                    lost.insert(id.as_str());
                }
            }
        }
        let counted = status.overruled_writes - overruled_before;
        ensure!(
            counted >= lost.len() as u64,
            "{lost:?} have lost, and the status counts {counted}"
        );
        let writes = self.folders[copy].writes.keys();
        let contested = writes.filter(|&&write| self.order.has_rival(write)).count() as u64;
        ensure!(
            counted <= contested,
            "{counted} writes are overruled, but {contested} have a rival"
        );
        for (id, &(write, home)) in &last_new {
            self.check_is_listed(copy, (id, write, home), &status.conflicts).await?;
            for Conflict { region, has_lost, .. } in
                status.conflicts.iter().filter(|it| it.id == *id)
            {
                let (record, own) = (cloud[&**region].get(id).copied(), self.order.get(write).1);
                // A delete may have lost to another, and a capture to its own copy.
                ensure!(*has_lost || record == own, "{id} has lost, and is listed as the winner");
                let mut others = self.order.logged();
                others.retain(|it| {
                    !self.folders[copy].writes.contains_key(it) && self.order.get(*it).0 == id
                });
                ensure!(!others.is_empty(), "{id} is listed, though nobody else has written it");
                let may_have_lost = others.iter().any(|&it| self.order.get(it).1 == record);
                ensure!(!has_lost || may_have_lost, "{id} has won, and is listed as the loser");
            }
        }
        let folder = &mut self.folders[copy];
        (folder.may_have_heard, folder.received_bytes) =
            (self.order.logged(), status.received_bytes);
        Ok(())
    }

    /// If a copy's new write has met another folder's that it hadn't heard of, both sides must be told.
    async fn check_is_listed(
        &self,
        copy: usize,
        (id, write, home): (&str, usize, Option<&str>),
        shown: &[Conflict],
    ) -> Result<()> {
        let (folder, is_add) = (&self.folders[copy], |it| self.order.get(it).1.is_some());
        for &region in self.write_regions.iter().filter(|&&it| home.is_none_or(|home| home == it)) {
            let mut others = self.order.logged_in(&[region]);
            others.retain(|it| self.order.get(*it).0 == id && !folder.writes.contains_key(it));
            // Two deletes agree.
            if (&others - &folder.may_have_heard).is_disjoint(&self.by_folders)
                || !(is_add(write) || others.iter().all(|&it| is_add(it)))
            {
                continue;
            }
            ensure!(shown.iter().any(|it| it.id == id), "the app isn't told of {id}'s conflict");
            let path = format!("regions/{region}/conflicts");
            let page = self.run.admin.call::<ConflictPage>("GET", &path, Value::Null).await;
            let is_listed = page.required()?.conflicts.iter().any(|it| it.id == id);
            ensure!(is_listed, "{region} doesn't list {id}'s conflict");
        }
        Ok(())
    }

    async fn check_cloud(&self) -> Result<BTreeMap<&'static str, BTreeMap<String, Tag>>> {
        let mut cloud = BTreeMap::new();
        for region in REGIONS {
            let (_, records) = self.run.admin.search(region).await?.required()?;
            self.order.check(region, &records)?;
            cloud.insert(region, records);
        }
        Ok(cloud)
    }
}
