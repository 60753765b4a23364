//! Listing and counting a region's records. As with [a search](super::search), the search replica
//! answers if it is ready, and else a pass over the store.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellsync_codec::Key;
use cellsync_index::{Filter, Snapshot, Stretch, Tally};
use cellsync_store::{Error, Result};

use super::Publication;
use super::publish::Latest;

/// A record's id and payload.
type Entry = (String, String);
/// How many records match, and each value's JSON text with its count.
type Counts = (u64, Vec<(String, u64)>);

impl Publication {
    /// The first `limit` records that match after the id `after`, in the order of
    /// [`Snapshot::list`], and their version.
    pub async fn list(
        self: &Arc<Self>,
        filter: Filter,
        after: Option<String>,
        limit: usize,
    ) -> Result<(u64, Vec<Entry>)> {
        let asked = &Arc::new((filter, after.map(|id| (Key::of(&id), id))));
        let list = |snapshot: Latest| async move {
            let shared = asked.clone();
            let in_index = move |records: &Snapshot| {
                let after = shared.1.as_ref().map(|(_, id)| id.as_str());
                let found = records.list(&shared.0, after, limit).into_iter();
                found.map(|record| (record.id, record.payload)).collect()
            };
            if let Some(answer) = self.ask_replica(&snapshot, in_index).await {
                return Ok(answer);
            }
            let mut first = BTreeMap::new();
            let keep_first = |(id, payload): Entry| {
                let place = (Key::of(&id), id);
                if Some(&place) > asked.1.as_ref() {
                    first.insert(place, payload);
                    (first.len() > limit).then(|| first.pop_last());
                }
            };
            self.visit_matches(&snapshot, &asked.0, keep_first).await?;
            let entries = first.into_iter().map(|((_, id), payload)| (id, payload));
            Ok((snapshot.manifest.version, entries.collect()))
        };
        self.reading(0, list).await
    }

    /// Counts the records that match, in all and `by` a field's values. It gives their version too.
    pub async fn count(
        self: &Arc<Self>,
        filter: Filter,
        by: Option<String>,
    ) -> Result<(u64, Counts)> {
        let asked = &Arc::new((filter, by));
        let count = |snapshot: Latest| async move {
            let (shared, all) = (asked.clone(), Filter::default());
            let mut tally = Tally::new(&all, asked.1.as_deref()).map_err(Error::invalid)?;
            let in_index = move |records: &Snapshot| {
                let mut tally = Tally::new(&shared.0, shared.1.as_deref())?;
                tally.add_index(records);
                tally.finish()
            };
            let (version, counts) = match self.ask_replica(&snapshot, in_index).await {
                Some(answer) => answer,
                None => {
                    let add = |(_, payload): Entry| tally.add_unindexed(&payload);
                    self.visit_matches(&snapshot, &asked.0, add).await?;
                    (snapshot.manifest.version, tally.finish())
                }
            };
            Ok((version, counts.map_err(Error::invalid)?))
        };
        self.reading(0, count).await
    }

    /// What `read` finds in the replica, and its version, unless that is behind or damaged.
    async fn ask_replica<T: Send + 'static>(
        self: &Arc<Self>,
        snapshot: &Latest,
        read: impl FnOnce(&Snapshot) -> T + Send + 'static,
    ) -> Option<(u64, T)> {
        let replica = self.search_replica(snapshot.record_bytes);
        self.advance_replica(&replica, snapshot.manifest.version).await;
        let (version, records) = replica.at(snapshot.manifest.version)?;
        let _turn = self.shared.context.jobs.searches.acquire().await;
        let checked = move || {
            let records = records.distrusted();
            Some((version, read(&records))).filter(|_| !records.is_damaged())
        };
        self.shared.offload(checked).await
    }

    async fn visit_matches(
        &self,
        snapshot: &Latest,
        filter: &Filter,
        mut visit: impl FnMut(Entry),
    ) -> Result<()> {
        let _scan = self.shared.context.jobs.scans.acquire().await;
        let (region, filter) = (self.name.as_str().into(), Arc::new(filter.clone()));
        let matches = move |stretch: Stretch<'_>| {
            let found = stretch.records.iter().filter(|&&record| filter.accepts(record));
            Vec::from_iter(found.map(|record| (record.id.into(), record.payload.into())))
        };
        let store = self.stored(snapshot, &region).await?;
        store.pass(matches, |found| found.into_iter().for_each(&mut visit)).await
    }
}
