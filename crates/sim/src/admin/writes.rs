//! Writes to a region, each recorded in the model before it is sent.

use std::collections::BTreeMap;

use anyhow::Result;
use cellsync_cloud::ImportPart;
use cellsync_cloud::api::{RegionInfo, Staged, Written};
use serde_json::{Value, json};

use super::{Admin, Reply};
use crate::model::Tag;
use crate::world::Payload;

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

    pub(super) async fn change(&self, region: &str) -> Result<()> {
        let writes = self.choose_writes(region, self.0.sim.range(1..6), 0.7);
        let (mut upsert, mut delete) = (Vec::new(), Vec::new());
        for (id, tag) in &writes {
            match *tag {
                Some(tag) => upsert.push(
                    json!({"id": id, "vector": self.0.vector(tag), "payload": Payload::of(tag)}),
                ),
                None => delete.push(id),
            }
        }
        self.write(region, "changes", json!({"upsert": upsert, "delete": delete}), &writes).await
    }

    pub(super) async fn import(&self, region: &str, records: u64) -> Result<()> {
        // Staging takes time, in which old ids might stop being safe to write, so these are new.
        let tags: Vec<Tag> = (0..records).map(|_| self.0.new_tag()).collect();
        let mut parts = Vec::new();
        for tags in tags.chunks(self.0.sim.range(10..200) as usize) {
            let mut part = ImportPart::new();
            for &tag in tags {
                part.push(&format!("r{tag}"), &Payload::text(tag), &self.0.vector(tag));
            }
            let path = format!("regions/{region}/parts");
            let staged =
                self.send("POST", &path, part.finish()).await.parsed::<Staged>().or_none()?;
            let Some(staged) = staged else { return Ok(()) };
            parts.push(staged.part);
        }
        let writes: Vec<_> = tags.iter().map(|&tag| (format!("r{tag}"), Some(tag))).collect();
        self.write(region, "import", json!({"parts": parts, "overwrite": true}), &writes).await
    }

    async fn write(
        &self,
        region: &str,
        verb: &str,
        body: Value,
        writes: &[(String, Option<Tag>)],
    ) -> Result<()> {
        let batch = self.0.model(region).admin_writes(writes);
        self.0.sim.trace(format_args!("admin writes to {region}: {writes:?}"));
        match self.call::<Written>("POST", &format!("regions/{region}/{verb}"), body).await {
            Reply::Done(Written { version }) => self.0.model(region).answered(batch, version),
            Reply::Unknown(_) => Ok(()),
            // Staged parts expire within seconds here.
            Reply::Refused(..) if verb == "import" => self.0.model(region).refused(batch),
            refusal => refusal.or_none().and_then(|_| self.0.model(region).refused(batch)),
        }
    }

    /// Writes on in a store that went back, perhaps past the versions that it has lost. Returns the
    /// version that it went back to.
    pub async fn reuse_versions(&self, region: &str) -> Result<u64> {
        let path = format!("regions/{region}");
        let info: RegionInfo = self.call("GET", &path, Value::Null).await.required()?;
        for _ in 0..self.0.sim.pick([0, 3, 30]).unwrap_or_default() {
            let body = json!({"delete": ["absent"]});
            self.call::<Written>("POST", &format!("{path}/changes"), body).await.required()?;
        }
        Ok(info.version)
    }
}
