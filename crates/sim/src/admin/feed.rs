//! Following a region's captures feed.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use http::StatusCode;
use serde::Deserialize;
use serde_json::{Value, json};

use super::reads::RawRecord;
use super::{Admin, Reply, escape};
use crate::faults::Fault;
use crate::model::Tag;

#[derive(Deserialize)]
struct Page {
    captures: Vec<RawRecord>,
    next: String,
}

/// A reader's place in a captures feed.
#[derive(Default)]
pub(crate) struct Feed {
    cursor: Option<String>,
    /// All that the cloud had logged by then lies before the cursor.
    read_upto: Duration,
    /// When it last started again, as captures had passed their retention before they were read.
    pub last_gap: Option<Duration>,
}

impl Admin {
    /// Follows the feed until the faults end, with breaks that may outlast its retention.
    pub async fn follow_with_breaks(&self, region: &str, feed: &mut Feed) -> Result<()> {
        let sim = &self.0.sim;
        while !self.0.have_faults_ended() {
            sim.sleep_ms(if sim.chance(0.03) { 0..20_000 } else { 0..1500 }).await;
            self.follow(region, feed).await?;
            if sim.chance(0.3) {
                self.acknowledge(region, feed).await.or_none()?;
            }
        }
        Ok(())
    }

    /// Lets the captures that `feed` has passed expire.
    pub async fn acknowledge(&self, region: &str, feed: &Feed) -> Reply<Value> {
        let Some(cursor) = &feed.cursor else { return Reply::Done(Value::Null) };
        if self.0.short_retention {
            self.0.model(region).releases_feed();
        }
        let path = format!("regions/{region}/captures/ack");
        match self.call("POST", &path, json!({"cursor": cursor})).await {
            Reply::Refused(StatusCode::GONE, _) if self.may_have_expired(feed) => {
                Reply::Done(Value::Null)
            }
            reply => reply,
        }
    }

    fn may_have_expired(&self, feed: &Feed) -> bool {
        self.0.has_expired(feed.read_upto, self.0.sim.elapsed())
    }

    /// Pages through the whole feed, as someone who is only curious does. That releases nothing.
    pub(super) async fn browse(&self, region: &str) {
        let mut cursor = None;
        while let Reply::Done(page) = self.page(region, cursor.as_deref(), 1000).await
            && !page.captures.is_empty()
        {
            self.0.sim.record(Fault::FeedBrowsed);
            cursor = Some(page.next);
        }
    }

    /// Reads one page of the feed into the model, and says whether it was the end.
    pub async fn follow(&self, region: &str, feed: &mut Feed) -> Result<bool> {
        let (sim, asked) = (&self.0.sim, self.0.sim.elapsed());
        let page = match self.page(region, feed.cursor.as_deref(), sim.range(1..40)).await {
            Reply::Refused(StatusCode::GONE, _) if self.may_have_expired(feed) => {
                (feed.cursor, feed.last_gap) = (None, Some(sim.elapsed()));
                None
            }
            reply => reply.or_none()?,
        };
        let Some(page) = page else { return Ok(false) };
        if feed.cursor.is_none() && feed.last_gap.is_some() {
            feed.last_gap = Some(sim.elapsed());
        }
        if page.captures.is_empty() {
            feed.read_upto = asked;
        }
        for capture in &page.captures {
            self.check_vector(capture)?;
            self.0.model(region).saw_in_feed(&capture.id, capture.payload.tag)?;
        }
        feed.cursor = Some(page.next);
        Ok(page.captures.is_empty())
    }

    /// A place after every capture, which the model hears nothing of.
    pub async fn end_of_feed(&self, region: &str) -> Result<Feed> {
        let page = self.page(region, None, 1000).await.required()?;
        Ok(Feed { cursor: Some(page.next), ..Feed::default() })
    }

    /// Reads a whole feed anew, and checks that nothing is in it twice.
    pub async fn whole_feed(&self, region: &str) -> Result<BTreeSet<Tag>> {
        let (mut cursor, mut tags) = (None, BTreeSet::new());
        loop {
            let page = self.page(region, cursor.as_deref(), 1000).await.required()?;
            if page.captures.is_empty() {
                return Ok(tags);
            }
            for capture in &page.captures {
                ensure!(tags.insert(capture.payload.tag), "the feed has {} twice", capture.id);
            }
            cursor = Some(page.next);
        }
    }

    async fn page(&self, region: &str, after: Option<&str>, limit: u64) -> Reply<Page> {
        let after = after.map(|cursor| format!("&after={}", escape(cursor))).unwrap_or_default();
        self.call("GET", &format!("regions/{region}/captures?limit={limit}{after}"), Value::Null)
            .await
    }
}
