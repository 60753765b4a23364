//! Fetching the *first records*, those that match [`Step::first`], ahead of the rest of a region.
//!
//! It is a comparison of just those records, by a sketch. So it needs no table, and doing it again
//! for a later version costs only what has changed among them.

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_codec::{AnchorId, Anchors, Key, Member};
use cellsync_index::{Filter, LeanSnapshot, Snapshot};
use cellsync_protocol::{KeyedRecords, MemberSet, Resource, Step, Table, open};
use parking_lot::Mutex;

use crate::batches::MAX_NAMED;
use crate::compare::insert_anchors;
use crate::reconcile::TheirSet;
use crate::staging::Staging;
use crate::{Result, Source};

/// The most records that one commit brings, or that are read from the index at a time.
const MAX_PART_RECORDS: usize = 16 << 10;

/// How a download stands with its first records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FirstRecords {
    /// It fetches none before the rest.
    #[default]
    Unasked,
    /// It is fetching them, and nothing else.
    Coming,
    /// It has those of this version, and is fetching the rest.
    At(u64),
    /// It has the rest too, but of an earlier version, so it can claim neither. The download is
    /// over, and [`crate::Replica::pending`] is the step to the later version.
    AheadOfTheRest,
}

/// A download of the first records of one version.
#[derive(Debug)]
pub(crate) struct FirstDownload {
    pub step: Step,
    pub staging: Staging,
    set: MemberSet,
    /// The replica's records that match, in order.
    held: Vec<Member>,
    /// The replica's anchors, and those fetched since.
    anchors: Anchors,
    /// The keys of the records to fetch, once a sketch has shown them.
    lacking: Option<Vec<Key>>,
    /// How many of those have been fetched, and how many handed out.
    fetched: usize,
    handed_out: usize,
    next: FirstPart,
}

/// One commit's worth of changes to the first records.
#[derive(Debug, Default)]
pub(crate) struct FirstPart {
    /// The keys of the records that it removes, replaces or adds.
    pub keys: BTreeSet<Key>,
    /// Envelopes of anchors.
    pub anchors: Vec<Bytes>,
    /// Envelopes of [`KeyedRecords`].
    pub records: Vec<Bytes>,
    /// What those were staged as.
    pub resources: Vec<Resource>,
    /// Whether no more first records follow.
    pub is_final: bool,
    /// Where [`crate::Replica::install`] leaves the snapshot, for the rest to be compared with.
    pub outcome: Arc<Mutex<Option<LeanSnapshot>>>,
}

impl FirstDownload {
    /// There is none if the step has no filter, or one in a later release's syntax.
    pub fn new(base: &Snapshot, step: &Step, staging: &Staging) -> Option<FirstDownload> {
        let json = step.first.as_ref()?;
        Some(FirstDownload {
            held: matching(base, &filter_of(step)?),
            step: step.clone(),
            staging: staging.for_first_records(),
            set: MemberSet::Matching(json.clone()),
            anchors: base.anchors().clone(),
            lacking: None,
            fetched: 0,
            handed_out: 0,
            next: FirstPart::default(),
        })
    }

    /// Downloads the next part. Parts double in size. It can be cancelled and called again.
    /// There is none if the sketch doesn't show what differs, as when two records' hashes collide.
    pub async fn next(&mut self, source: &dyn Source) -> Result<Option<FirstPart>> {
        if self.lacking.is_none() {
            self.compare(source).await?;
        }
        let Some(all) = self.lacking.as_ref().map(Vec::len) else { return Ok(None) };
        let end = all.min(self.handed_out + self.handed_out.clamp(1, MAX_PART_RECORDS));
        while self.fetched < end {
            let rest = &self.lacking.as_deref().unwrap_or_default()[self.fetched..];
            self.fetch(rest[..rest.len().min(MAX_NAMED)].to_vec(), source).await?;
        }
        self.handed_out = self.fetched;
        Ok(Some(FirstPart { is_final: self.fetched == all, ..take(&mut self.next) }))
    }

    /// Finds which records to remove, and which to fetch.
    async fn compare(&mut self, source: &dyn Source) -> Result<()> {
        let (version, set) = (self.step.target.version, self.set.clone());
        let theirs = TheirSet { version, set, staging: &self.staging, source };
        let most_differing = self.step.target.count.saturating_add(self.held.len() as u64);
        let difference = theirs.whole_difference(|| self.held.iter().copied(), most_differing);
        let Some(difference) = difference.await? else { return Ok(()) };
        let (surplus, lacking): (Vec<Member>, _) =
            difference.into_iter().partition(|it| self.held.binary_search(it).is_ok());
        let lacking = BTreeSet::from_iter(lacking.iter().map(|member| member.key));
        // An overwritten record stays until the part that replaces it.
        self.next.keys =
            surplus.iter().map(|it| it.key).filter(|it| !lacking.contains(it)).collect();
        self.lacking = Some(lacking.into_iter().collect());
        Ok(())
    }

    /// Adds some records to the next part, with the anchors that they lack.
    async fn fetch(&mut self, keys: Vec<Key>, source: &dyn Source) -> Result<()> {
        let target = self.step.target.held();
        let mut resources = vec![Resource::Keyed { target, keys: keys.clone() }];
        let records = self.staging.fetch(source, &resources[0]).await?;
        let needed = open::<KeyedRecords>(&records)?.anchors;

        let (mut anchors, mut envelopes) = (self.anchors.clone(), Vec::new());
        let ids = needed.iter().map(|&(id, _)| id);
        for ids in Vec::from_iter(ids.filter(|&id| anchors.get(id).is_none())).chunks(MAX_NAMED) {
            let resource = Resource::Anchors { version: target.version, ids: ids.to_vec() };
            envelopes.push(self.staging.fetch(source, &resource).await?);
            resources.push(resource);
        }
        insert_anchors(&mut anchors, &envelopes)?;

        self.fetched += keys.len();
        self.next.resources.extend(resources);
        self.next.keys.extend(keys);
        // An anchor of a lost history may have the same id, and only the whole table can settle that.
        let fits = |&(id, hash): &(AnchorId, u64)| {
            anchors.get(id).is_some_and(|it| Table::anchor_hash(it) == hash)
        };
        if needed.iter().all(fits) {
            self.anchors = anchors;
            self.next.anchors.extend(envelopes);
            self.next.records.push(records);
        }
        Ok(())
    }
}

/// What a step's first records match, unless it has none or that is in a later release's syntax.
pub(crate) fn filter_of(step: &Step) -> Option<Filter> {
    serde_json::from_str(step.first.as_ref()?).ok()
}

/// The records of `base` that match, as a sketch has them.
fn matching(base: &Snapshot, filter: &Filter) -> Vec<Member> {
    let (mut members, mut after) = (Vec::new(), None::<String>);
    loop {
        let mut page = base.list(filter, after.as_deref(), MAX_PART_RECORDS);
        let records = page.iter().map(|record| record.as_record());
        members.extend(records.map(|it| Member { key: it.key(), digest: it.digest(), cell: 0 }));
        if page.len() < MAX_PART_RECORDS {
            members.sort_unstable();
            return members;
        }
        after = page.pop().map(|record| record.id);
    }
}
