//! Reads of the cloud, each checked against the model.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cellsync::Found;
use cellsync_cloud::api::{RegionInfo, Verified};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Admin, Reply, escape};
use crate::model::Tag;
use crate::pages::Pages;
use crate::payload::{Payload, tags_of};
use crate::words::WordSearch;
use crate::world::{EVERYTHING, REGIONS};

#[derive(Deserialize)]
pub(super) struct RawRecord {
    pub id: String,
    vector: Vec<f32>,
    pub payload: Payload,
}

impl Admin {
    pub async fn info(&self, region: &str) -> Result<Reply<RegionInfo>> {
        let sent = self.0.model(region).sent();
        let reply = self.call::<RegionInfo>("GET", &format!("regions/{region}"), Value::Null).await;
        if let Reply::Done(info) = &reply {
            self.0.model(region).covers(sent, info.version)?;
        }
        Ok(reply)
    }

    /// What the cloud's search shows, with its version, unchecked against the model.
    pub async fn search(&self, region: &str) -> Result<Reply<(u64, BTreeMap<String, Tag>)>> {
        let query = self.0.query();
        let body = json!({"vector": query, "k": EVERYTHING});
        Ok(match self.call::<Found>("POST", &format!("regions/{region}/search"), body).await {
            Reply::Done(found) => {
                ensure!(found.complete, "the cloud's search of {region} is incomplete");
                self.0.check_scores(&query, &found.hits)?;
                Reply::Done((found.versions[region], tags_of(&found.hits, region)?))
            }
            Reply::Refused(status, why) => Reply::Refused(status, why),
            Reply::Unknown(why) => Reply::Unknown(why),
        })
    }

    pub async fn everything(&self, region: &str) -> Result<Reply<(u64, BTreeMap<String, Tag>)>> {
        let sent = self.0.model(region).sent();
        let reply = self.search(region).await?;
        if let Reply::Done((version, tags)) = &reply {
            let mut model = self.0.model(region);
            model.covers(sent, *version)?;
            let doubtful = model.saw_doubtful(None, Some(*version), tags)?;
            model.saw_all(None, *version, tags, &doubtful).context("the cloud's search")?;
        }
        Ok(reply)
    }

    /// Checks one search of the whole cloud, and returns the regions that it covered.
    pub async fn search_all_regions(&self) -> Result<Vec<&'static str>> {
        let (sent, query) = (REGIONS.map(|region| self.0.model(region).sent()), self.0.query());
        let body = json!({"vector": query, "k": EVERYTHING});
        let Some(found) = self.call::<Found>("POST", "search", body).await.or_none()? else {
            return Ok(Vec::new());
        };
        self.0.check_scores(&query, &found.hits)?;
        let mut covered = Vec::new();
        for (region, sent) in REGIONS.into_iter().zip(sent) {
            let (tags, mut model) = (tags_of(&found.hits, region)?, self.0.model(region));
            let Some(&version) = found.versions.get(region) else {
                ensure!(tags.is_empty(), "a search of all regions has no version of {region}");
                continue;
            };
            covered.push(region);
            model.covers(sent, version)?;
            if found.hits.len() < EVERYTHING {
                let doubtful = model.saw_doubtful(None, Some(version), &tags)?;
                model
                    .saw_all(None, version, &tags, &doubtful)
                    .context("a search of all regions")?;
            }
        }
        Ok(covered)
    }

    /// Checks a search by words and the pages of another, for as long as the region stays at one version.
    pub async fn check_pages(&self, region: &str) -> Result<()> {
        let (query, path) = (self.0.query(), format!("regions/{region}/search"));
        let search = async |body| self.call::<Found>("POST", &path, body).await.required();
        let all = search(json!({"vector": query, "k": EVERYTHING})).await?;
        let choice = self.0.sim.range(0..1000) as usize;
        let words = WordSearch::new(&all.hits, &query, choice);
        let found = search(words.request.clone()).await?;
        if found.versions == all.versions {
            words.check(&found.hits)?;
        }
        let mut pages = Pages::new(&query, None, choice);
        loop {
            let page = search(pages.request.clone()).await?;
            if page.versions != all.versions || pages.check(page, &all.hits)? {
                return Ok(());
            }
        }
    }

    pub async fn check_record(&self, region: &str, id: &str, tag: Tag) -> Result<()> {
        let path = format!("regions/{region}/records/{}", escape(id));
        let record: RawRecord = self.call("GET", &path, Value::Null).await.required()?;
        ensure!(
            (record.id.as_str(), record.payload.tag) == (id, tag),
            "{id} isn't stored as {tag}"
        );
        self.check_vector(&record)
    }

    pub(super) fn check_vector(&self, record: &RawRecord) -> Result<()> {
        ensure!(
            record.vector == self.0.vector(record.payload.tag),
            "{}'s vector has changed",
            record.id
        );
        Ok(())
    }

    /// A bundle of the region, unless faults kept it from arriving.
    pub async fn bundle(&self, region: &str) -> Result<Option<Bytes>> {
        let reply = self.send("GET", &format!("regions/{region}/bundle"), Vec::new()).await;
        reply.or_none()
    }

    pub async fn verify(&self) -> Result<()> {
        let Verified { faults, .. } = self.call("GET", "verify", Value::Null).await.required()?;
        ensure!(faults.is_empty(), "the store is unsound: {faults:?}");
        Ok(())
    }
}
