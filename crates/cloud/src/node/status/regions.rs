//! How far each region has got, as its writer tells.
//!
//! A writer has the end of its regions' logs in memory. Any other node would first have to read
//! every slot that it has missed, which in a shift change is up to a hundred for each region.

use std::collections::BTreeMap;

use axum::http::Request;
use cellsync_admin::RegionStatus;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::condition::Progress;
use crate::Result;
use crate::control::Control;
use crate::node::Cloud;
use crate::node::health::Report;

/// Where a node answers a list of [`RegionQuery`], in JSON.
pub(crate) const REGIONS_STATUS_PATH: &str = "/peer/v2/status";
const PARALLEL_REGIONS: usize = 32;

/// A region whose status is wanted.
#[derive(Serialize, Deserialize)]
pub(crate) struct RegionQuery {
    name: String,
    devices: usize,
    /// The versions that its devices hold, rising.
    held: Vec<u64>,
}

impl RegionQuery {
    /// `readers` has the last report of each device that searches the region.
    pub(super) fn new(name: &str, readers: &[Option<&Report>]) -> RegionQuery {
        let mut held =
            Vec::from_iter(readers.iter().flatten().map(|report| report.holds.unwrap_or(0)));
        held.sort_unstable();
        held.dedup();
        RegionQuery { name: name.into(), devices: readers.len(), held }
    }
}

/// The answer to a [`RegionQuery`]. There is none for a region that is deleted.
#[derive(Serialize, Deserialize)]
pub(crate) struct RegionAnswer {
    status: RegionStatus,
    progress: Progress,
}

impl Cloud {
    /// The regions' lines of the status, and their progress, both sorted by name.
    pub(super) async fn regions_status(
        &self,
        control: &Control,
        queries: Vec<RegionQuery>,
    ) -> Result<(Vec<RegionStatus>, BTreeMap<String, Progress>)> {
        let mut by_writer = BTreeMap::<String, Vec<_>>::new();
        for query in queries {
            by_writer.entry(self.cluster.writer_url(&query.name)).or_default().push(query);
        }
        let answers = by_writer.into_iter().map(|(writer, queries)| async move {
            match self.ask_for_status(&writer, &queries).await {
                Some(answers) => Ok(answers),
                None => self.regions_status_here(control, queries).await,
            }
        });
        let mut answers = Vec::from_iter(try_join_all(answers).await?.into_iter().flatten());
        answers.sort_by(|a, b| a.status.name.cmp(&b.status.name));
        let split = |RegionAnswer { status, progress }| {
            let name = status.name.clone();
            (status, (name, progress))
        };
        Ok(answers.into_iter().map(split).unzip())
    }

    /// There is no answer from this node itself, from a lost one, or from a release that lacks the route.
    async fn ask_for_status(
        &self,
        url: &str,
        queries: &[RegionQuery],
    ) -> Option<Vec<RegionAnswer>> {
        let body = serde_json::to_vec(queries).expect("plain data");
        let request = Request::post(REGIONS_STATUS_PATH).body(body.into()).expect("a fixed path");
        let answer = self.cluster.forward_to(url, &request).await.answer?;
        answer.status().is_success().then(|| serde_json::from_slice(answer.body()).ok())?
    }

    /// Answers `queries` from this node's own view of the logs.
    pub async fn regions_status_here(
        &self,
        control: &Control,
        queries: Vec<RegionQuery>,
    ) -> Result<Vec<RegionAnswer>> {
        let answers = stream::iter(queries).map(|query| self.region_status(control, query));
        let answers: Vec<_> = answers.buffered(PARALLEL_REGIONS).try_collect().await?;
        Ok(answers.into_iter().flatten().collect())
    }

    async fn region_status(
        &self,
        control: &Control,
        RegionQuery { name, devices, held }: RegionQuery,
    ) -> Result<Option<RegionAnswer>> {
        let state = &self.region(&name).head().await?.state;
        if state.is_deleted() {
            return Ok(None);
        }
        let (mut has_old_codes, mut codes_left) = (false, None);
        let (manifest, code_loss, download_bytes_per_s, backlogs) = match control.collection() {
            Some(_) => {
                let publication = &self.served(control, &name)?.publication;
                let published = publication.published(state.version).await?;
                // Damage is for `verify` to report, and mustn't hide the rest.
                let backlogs = publication.backlogs(&held).await.unwrap_or_default();
                has_old_codes =
                    publication.has_old_codes(published.manifest.version).await.unwrap_or_default();
                codes_left = published.codes_left;
                let rate = published.download_bytes_per_s as u64;
                (published.manifest, published.code_loss, rate, backlogs)
            }
            None => Default::default(),
        };
        let status = RegionStatus {
            name,
            version: state.version,
            published: manifest.version,
            epoch: manifest.epoch,
            count: manifest.count,
            code_loss,
            captures: state.mode,
            confirmed_captures: state.captures,
            download_bytes_per_s,
            devices,
        };
        let backlogs = held.into_iter().zip(backlogs).collect();
        let stranded_captures = if devices == 0 { state.captures_since_deletion() } else { 0 };
        let progress = Progress {
            version: state.version,
            backlogs,
            stranded_captures,
            has_old_codes,
            codes_left,
        };
        Ok(Some(RegionAnswer { status, progress }))
    }
}
