//! Handing each node its share of a round, and finding another for a share that fails.

use std::collections::BTreeMap;

use axum::http::Request;
use cellsync_index::Round;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};

use super::Search;
use super::share::{Coverage, Findings, Pins, Share};

impl Search<'_> {
    /// Runs a round over `regions`, each on its writer. This node stands in for the writers that have
    /// been `tried`, which are given by URL.
    pub(super) fn spread<'a>(
        &'a self,
        round: &'a Round,
        pinned: &'a Pins,
        regions: Vec<String>,
        tried: Vec<String>,
    ) -> BoxFuture<'a, Findings> {
        let mut shares = BTreeMap::<_, Vec<_>>::new();
        for region in regions {
            let writer = self.cloud.cluster.writer(&region).map(|peer| peer.url().to_owned());
            shares.entry(writer.filter(|url| !tried.contains(url))).or_default().push(region);
        }
        let searches = shares.into_iter().map(|(writer, regions)| match writer {
            Some(url) => self.delegate(round, pinned, regions, url, tried.clone()).boxed(),
            None => self.here(round, pinned, regions).boxed(),
        });
        let join = |shares: Vec<Findings>| {
            let mut findings = Findings::default();
            shares.into_iter().for_each(|share| findings.join(round, share));
            findings
        };
        join_all(searches).map(join).boxed()
    }

    /// Has the node at `url` search `regions`, and spreads again those that it didn't.
    async fn delegate(
        &self,
        round: &Round,
        pinned: &Pins,
        mut regions: Vec<String>,
        url: String,
        mut tried: Vec<String>,
    ) -> Findings {
        let mut findings = self.ask(round, pinned, &regions, &url).await.unwrap_or_default();
        regions.retain(|it| matches!(findings.coverage.get(it), None | Some(Coverage::Failed)));
        tried.push(url);
        findings.join(round, self.spread(round, pinned, regions, tried).await);
        findings
    }

    /// A node gives no findings if it is lost or busy, or if its release lacks the route or the pins.
    async fn ask(
        &self,
        round: &Round,
        pinned: &Pins,
        regions: &[String],
        url: &str,
    ) -> Option<Findings> {
        let share =
            Share { question: self.question.clone(), round: round.pack(), regions: regions.into() };
        let body = postcard::to_stdvec(&(share, pinned)).expect("plain data");
        let request = Request::post("/peer/v2/search").body(body.into()).expect("a fixed path");
        let answer = self.cloud.cluster.forward_to(url, &request).await.answer?;
        let findings: Findings =
            answer.status().is_success().then(|| postcard::from_bytes(answer.body()).ok())??;
        let has_kept_pins = findings
            .versions()
            .all(|(region, version)| pinned.get(region).is_none_or(|&pin| pin == version));
        has_kept_pins.then_some(findings)
    }
}
