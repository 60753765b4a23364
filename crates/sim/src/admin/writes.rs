//! Writes to a region, each recorded in the model before it is sent.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use cellsync_cloud::ImportPart;
use cellsync_cloud::api::{Promoted, RegionInfo, Staged, Written};
use cellsync_protocol::v2::codes;
use http::StatusCode;
use serde_json::{Value, json};

use super::{Admin, Reply};
use crate::faults::Fault;
use crate::model::Tag;
use crate::payload::Payload;

impl Admin {
    /// New ids, overwrites, deletes, revivals, and promotions and deletes of captures.
    fn choose_writes(&self, region: &str, count: u64, deletes: f64) -> Vec<(String, Option<Tag>)> {
        let (world, sim) = (&self.0, &self.0.sim);
        let model = world.model(region);
        let (captures, records): (Vec<_>, Vec<_>) =
            model.writable(None).into_iter().partition(|(id, _)| id.contains('/'));
        let mut writes = BTreeMap::new();
        for _ in 0..count {
            let tag = world.new_tag();
            // The newest captures are the ones whose tablets may not know yet that they arrived.
            let old = match sim.range(0..6) {
                0 => sim.pick(&captures),
                1 => captures.iter().max_by_key(|(_, tag)| tag),
                2 | 3 => sim.pick(&records),
                _ => None,
            };
            match old {
                Some((id, _)) => {
                    writes.insert(id.to_string(), (!sim.chance(deletes)).then_some(tag))
                }
                // A tablet may later use this key itself.
                None if sim.chance(0.1) => writes.insert(format!("t0/o{tag}"), Some(tag)),
                None => writes.insert(format!("r{tag}"), Some(tag)),
            };
        }
        writes.into_iter().collect()
    }

    pub async fn change(&self, region: &str) -> Result<()> {
        self.send_changes(region, &self.choose_writes(region, self.0.sim.range(1..6), 0.7)).await
    }

    /// Gives records new payloads, by a patch or by an upsert of the same vector, which may also
    /// change nothing at all.
    pub(super) async fn patch(&self, region: &str) -> Result<()> {
        let (world, sim) = (&self.0, &self.0.sim);
        let pick =
            |_| sim.pick(world.model(region).records()).map(|(id, tag)| (id.to_owned(), tag));
        let records: BTreeMap<_, _> = (0..sim.range(1..5)).filter_map(pick).collect();
        let (mut writes, mut patch, mut upsert) = (Vec::new(), Vec::new(), Vec::new());
        for (id, old) in records {
            let tag = if sim.chance(0.2) { old } else { world.new_tag_with_vector_of(old) };
            match sim.chance(0.7) {
                true => patch.push(json!({"id": id, "payload": Payload::of(tag)})),
                false => upsert.push(self.record(&id, tag)),
            }
            writes.push((id, Some(tag)));
        }
        if writes.is_empty() {
            return Ok(());
        }
        sim.record(Fault::Patched);
        self.write_changes(region, json!({"patch": patch, "upsert": upsert}), &writes).await
    }

    /// Promotes a few captures, whether or not their tablets have deleted them since.
    pub(super) async fn promote(&self, region: &str) -> Result<()> {
        let (world, sim) = (&self.0, &self.0.sim);
        let pick = |_| {
            let mut model = world.model(region);
            let id = sim.pick(model.promotable())?.to_owned();
            Some(model.promoting(&id))
        };
        let promotions: Vec<_> = (0..sim.range(1..5)).filter_map(pick).collect();
        let ids: Vec<_> = promotions.iter().map(|one| &*one.id).chain(["t0/absent"]).collect();
        sim.trace(format_args!("admin promotes in {region}: {ids:?}"));
        let path = format!("regions/{region}/promote");
        let asked = sim.elapsed();
        let reply = match self.last_cursor(region).await.or_none()? {
            Some(cursor) => self.call("POST", &path, json!({"ids": ids, "cursor": cursor})).await,
            None => Reply::Refused(StatusCode::TOO_MANY_REQUESTS, "it was not sent".into()),
        };
        let Promoted { version, promoted, skipped } = match reply {
            Reply::Done(answer) => answer,
            Reply::Unknown(_) => return Ok(()),
            refusal => {
                let is_gone = matches!(refusal, Reply::Refused(StatusCode::GONE, _));
                if !(is_gone && world.has_expired(asked, sim.elapsed())) {
                    refusal.or_none()?;
                }
                return promotions
                    .into_iter()
                    .try_for_each(|one| world.model(region).refused_promotion(one));
            }
        };
        let is_partition = promoted.len() + skipped.len() == ids.len();
        ensure!(
            is_partition && skipped.iter().any(|id| id == "t0/absent"),
            "{ids:?} came to {promoted:?} and {skipped:?}"
        );
        for promotion in promotions {
            if promoted.contains(&promotion.id) {
                sim.record(Fault::Promoted);
                world.model(region).promoted(promotion, version)?;
            } else if world.model(region).skipped(promotion)? {
                sim.record(Fault::PromotedTooLate);
            }
        }
        Ok(())
    }

    /// The cursor at the feed's end, with which a promotion means each id's newest capture.
    pub async fn last_cursor(&self, region: &str) -> Reply<Value> {
        let path = format!("regions/{region}/captures?skip={}", u32::MAX);
        match self.call::<Value>("GET", &path, Value::Null).await {
            Reply::Done(mut page) => Reply::Done(page["next"].take()),
            failure => failure,
        }
    }

    /// Notes the region's version, lets others write for a while, and rolls back to about then.
    pub(super) async fn roll_back(&self, region: &str) -> Result<()> {
        let (world, sim, asked) = (&self.0, &self.0.sim, self.0.sim.elapsed());
        let Some(RegionInfo { version: seen, .. }) = self.info(region).await?.or_none()? else {
            return Ok(());
        };
        sim.sleep_ms(0..8000).await;
        let _alone = world.admin_writes.write().await;
        if world.have_faults_ended() {
            return Ok(());
        }
        // It may be one that was never published, or that an earlier rollback undid.
        let version = if sim.chance(0.7) { seen } else { sim.range(0..seen + 1) };
        let Some(batch) = world.model(region).rolling_back(version) else { return Ok(()) };
        sim.trace(format_args!("admin rolls {region} back to {version}"));
        match self
            .call("POST", &format!("regions/{region}/rollback"), json!({"version": version}))
            .await
        {
            Reply::Done(Written { version }) => {
                sim.record(Fault::RolledBack);
                world.model(region).answered(batch, version)
            }
            Reply::Unknown(_) => {
                // It may yet land, and undo whatever was written meanwhile.
                while !world.have_faults_ended() {
                    sim.sleep_ms(1000..1001).await;
                }
                Ok(())
            }
            Reply::Refused(StatusCode::GONE, why) => {
                let is_recent = version == seen && sim.elapsed() - asked < world.rollback_window;
                ensure!(!is_recent || world.short_retention, "a recent version is refused: {why}");
                world.model(region).refused(batch)
            }
            refusal => refusal.or_none().and_then(|_| world.model(region).refused(batch)),
        }
    }

    /// Asks a healthy cloud to delete a region, and says whether it has.
    pub async fn delete_region(&self, region: &str) -> Result<bool> {
        let path = format!("regions/{region}");
        let (_, records) = self.everything(region).await?.required()?;
        let batch = self.0.model(region).clearing(&records);
        match self.call::<Value>("DELETE", &path, Value::Null).await {
            Reply::Refused(StatusCode::CONFLICT, _) => {
                return self.0.model(region).refused(batch).map(|()| false);
            }
            reply => reply.required()?,
        };
        self.0.model(region).cleared(batch);
        let reply = self.call::<Value>("GET", &path, Value::Null).await;
        ensure!(
            matches!(reply, Reply::Refused(StatusCode::NOT_FOUND, _)),
            "{region} is still there"
        );
        Ok(true)
    }

    pub fn record(&self, id: &str, tag: Tag) -> Value {
        json!({"id": id, "vector": self.0.vector(tag), "payload": Payload::of(tag)})
    }

    /// Deletes one of the records that a tablet shows, and says whether there was any to delete.
    pub async fn delete_one_of(&self, region: &str, shown: &BTreeMap<String, Tag>) -> Result<bool> {
        let id = {
            let model = self.0.model(region);
            let ids = model.writable(None).into_iter().map(|(id, _)| id);
            self.0.sim.pick(ids.filter(|id| shown.contains_key(*id))).map(String::from)
        };
        let Some(id) = id else { return Ok(false) };
        self.send_changes(region, &[(id, None)]).await.map(|()| true)
    }

    /// Writes one id again and again, without a pause. It ends only with an error.
    pub async fn write_steadily(&self, region: &str) -> Result<()> {
        let id = format!("r{}", self.0.new_tag());
        loop {
            self.send_changes(region, &[(id.clone(), Some(self.0.new_tag()))]).await?;
            ensure!(self.0.model(region).is_settled(&id), "a healthy cloud failed a write");
        }
    }

    async fn send_changes(&self, region: &str, writes: &[(String, Option<Tag>)]) -> Result<()> {
        let (mut upsert, mut delete) = (Vec::new(), Vec::new());
        for (id, tag) in writes {
            match *tag {
                Some(tag) => upsert.push(self.record(id, tag)),
                None => delete.push(id),
            }
        }
        self.write_changes(region, json!({"upsert": upsert, "delete": delete}), writes).await
    }

    pub async fn import(&self, region: &str, records: u64) -> Result<()> {
        // Staging takes time, in which old ids might stop being safe to write, so these are new.
        let tags: Vec<Tag> = (0..records).map(|_| self.0.new_tag()).collect();
        let records = Vec::from_iter(tags.iter().map(|&tag| (format!("r{tag}"), tag)));
        let began = self.0.sim.elapsed();
        let Some(parts) = self.stage(region, &records).await? else { return Ok(()) };
        let writes: Vec<_> = records.into_iter().map(|(id, tag)| (id, Some(tag))).collect();
        let body = json!({"parts": parts, "overwrite": true});
        match self.write(region, "import", body, &writes).await? {
            // Staged parts are kept for longer than a rollback reaches, which is seconds here.
            Reply::Refused(StatusCode::BAD_REQUEST, _)
                if self.0.sim.elapsed() - began > self.0.rollback_window =>
            {
                Ok(())
            }
            reply => reply.or_none().map(drop),
        }
    }

    /// Stores the parts of an import, and returns their names unless faults kept one from arriving.
    pub async fn stage(
        &self,
        region: &str,
        records: &[(String, Tag)],
    ) -> Result<Option<Vec<String>>> {
        let mut parts = Vec::new();
        for records in records.chunks(self.0.sim.range(10..200) as usize) {
            let mut part = ImportPart::new();
            for &(ref id, tag) in records {
                part.push(id, &Payload::text(tag), &self.0.vector(tag));
            }
            let path = format!("regions/{region}/parts");
            let staged =
                self.send("POST", &path, part.finish()).await.parsed::<Staged>().or_none()?;
            let Some(staged) = staged else { return Ok(None) };
            parts.push(staged.part);
        }
        Ok(Some(parts))
    }

    async fn write_changes(
        &self,
        region: &str,
        body: Value,
        writes: &[(String, Option<Tag>)],
    ) -> Result<()> {
        self.write(region, "changes", body, writes).await?.or_none().map(drop)
    }

    async fn write(
        &self,
        region: &str,
        verb: &str,
        body: Value,
        writes: &[(String, Option<Tag>)],
    ) -> Result<Reply<Written>> {
        let batch = self.0.model(region).admin_writes(writes);
        self.0.sim.trace(format_args!("admin writes to {region}: {writes:?}"));
        let reply = self.call("POST", &format!("regions/{region}/{verb}"), body).await;
        match reply {
            Reply::Done(Written { version }) => self.0.model(region).answered(batch, version)?,
            Reply::Refused(..) => self.0.model(region).refused(batch)?,
            Reply::Unknown(_) => {}
        }
        Ok(reply)
    }

    /// Writes on in a store that went back, perhaps past the versions that it has lost. Returns the
    /// version that it went back to.
    pub async fn reuse_versions(&self, region: &str) -> Result<u64> {
        let path = format!("regions/{region}");
        let info: RegionInfo = self.call("GET", &path, Value::Null).await.required()?;
        for _ in 0..self.0.sim.pick([0, 3, 30]).unwrap_or_default() {
            if self.is_closed(region).await? {
                break;
            }
        }
        Ok(info.version)
    }

    /// Makes a write that changes no record, and says whether the cloud wants a restore first.
    pub async fn is_closed(&self, region: &str) -> Result<bool> {
        let (path, body) = (format!("regions/{region}/changes"), json!({"delete": ["absent"]}));
        match self.call::<Written>("POST", &path, body).await {
            Reply::Unknown(why) if why.contains(codes::RESTORE_NEEDED) => Ok(true),
            reply => reply.required().map(|_| false),
        }
    }
}
