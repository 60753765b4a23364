//! Getting one step's data onto the disk.

use std::collections::BTreeSet;
use std::io;
use std::mem::take;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use cellsync_codec::{Key, Record};
use cellsync_index::{LeanSnapshot, Snapshot};
use cellsync_protocol::v2::Receipts;
use cellsync_protocol::{KeyedRecords, Pack, RecordLists, Resource, Route, Step, open};
use itertools::Either;
use parking_lot::Mutex;

use crate::batches::{self, Batch, commit_len};
use crate::compare::Plan;
use crate::first::{FirstDownload, FirstPart, FirstRecords};
use crate::forecast::{Forecast, Lessons, Pace, Room};
use crate::receipts::ReceiptPages;
use crate::sample::{RecordSize, Sample};
use crate::staging::Staging;
use crate::{Error, Result, Source};

/// One step, from [`crate::Replica::begin`] until its last part.
#[derive(Debug)]
pub struct Download {
    pub(crate) step: Step,
    pub(crate) staging: Staging,
    /// The version that the replica holds. Without one it has nothing to keep whole.
    pub(crate) from: Option<u64>,
    pub(crate) progress: Progress,
    pub(crate) arrived: Arc<AtomicU64>,
    pub(crate) first: First,
    /// The most that the records which a comparison fetches may take.
    pub(crate) most_bytes: u64,
    pub(crate) room: Option<Room>,
    /// What a [`Sample`] has shown, once it is installed.
    pub(crate) record_size: Arc<OnceLock<RecordSize>>,
    pub(crate) lessons: Arc<Mutex<Lessons>>,
}

/// What a download has done about its first records.
#[derive(Debug, Default)]
pub(crate) struct First {
    /// While there is one, the rest waits.
    download: Option<Box<FirstDownload>>,
    /// The version that the last such download reached.
    version: Option<u64>,
    /// The replica after the first records of the step's own version, if those have changed it.
    base: Arc<Mutex<Option<LeanSnapshot>>>,
    /// The keys that later versions have changed. The rest mustn't bring their old records back.
    ahead: Arc<BTreeSet<Key>>,
}

impl First {
    /// Has the first records of `step` fetched before any more of the rest.
    pub fn begin(&mut self, base: &Snapshot, step: &Step, staging: &Staging) {
        self.download = FirstDownload::new(base, step, staging).map(Box::new);
    }
}

#[derive(Debug)]
pub(crate) enum Progress {
    /// The snapshot is let go once it has been compared, as it pins files that upkeep has replaced.
    Begun {
        base: Box<LeanSnapshot>,
        cell_versions: Vec<u64>,
        epochs_differ: bool,
    },
    Planned(Batches),
    /// See [`FirstRecords::AheadOfTheRest`].
    Overtaken,
}

/// A comparison's requests, as far as they have been answered.
#[derive(Debug)]
pub(crate) struct Batches {
    plan: Arc<Plan>,
    /// How many have been handed out in parts, and their records.
    done: usize,
    done_records: usize,
    /// Those for the next part. They are kept, so that a cut doesn't have them all checked again.
    fetched: Vec<Batch>,
    envelopes: Vec<Bytes>,
    /// Whether any part has been handed out.
    has_begun: bool,
    /// How many records the replica had at first.
    held: u64,
    /// How the next part is made, once that has been decided.
    pace: Option<Pace>,
    /// The most records in a request, if that is fewer than usual.
    batch_len: Option<usize>,
}

/// What comes next in a comparison.
enum Fetched {
    Sample(Sample),
    Some,
    All,
}

/// Downloaded data for one commit.
#[derive(Debug)]
pub struct Part {
    pub(crate) step: Step,
    pub(crate) staging: Staging,
    pub(crate) from: Option<u64>,
    pub(crate) content: Content,
    pub(crate) may_use_reserve: bool,
    /// The keys whose records are of a later version than the step's.
    pub(crate) ahead: Arc<BTreeSet<Key>>,
    /// Whether it would have been the last, but for those.
    pub(crate) is_overtaken: bool,
    /// The size that the replica is expected to have after the step, if that was worked out.
    pub(crate) final_bytes: Option<u64>,
    /// The [`Room::passing_bytes`] that it was made for.
    pub(crate) passing_bytes: Option<u64>,
    pub(crate) record_size: Option<RecordSize>,
    written_bytes: u64,
    is_last: bool,
    receipts: ReceiptPages,
}

#[derive(Debug)]
pub(crate) enum Content {
    Nothing,
    Pack(Bytes),
    First(FirstPart),
    Sample(Sample),
    Batches { plan: Arc<Plan>, is_first: bool, batches: Vec<Batch>, envelopes: Vec<Bytes> },
}

impl Part {
    /// Whether installing it finishes the step.
    pub fn is_last(&self) -> bool {
        self.is_last
    }

    /// Whether it only shows how much room the step needs, and changes no record.
    pub fn is_sample(&self) -> bool {
        matches!(self.content, Content::Sample(_))
    }

    /// About how much installing it writes.
    pub fn written_bytes(&self) -> u64 {
        let twice = |envelopes: &[Bytes]| envelopes.iter().map(|it| 2 * it.len() as u64).sum();
        match &self.content {
            Content::Pack(bytes) => twice(std::slice::from_ref(bytes)),
            Content::First(first) => twice(&first.records),
            _ => self.written_bytes,
        }
    }

    /// Lets its inserts use the index's reserve on a full disk, as its removals do.
    pub fn allow_reserve(&mut self) {
        self.may_use_reserve = true;
    }

    /// Whether installing it may take any record or capture out of the search.
    pub fn removes_records(&self) -> bool {
        let removes = match &self.content {
            Content::Nothing | Content::Sample(_) => false,
            Content::First(first) => !first.keys.is_empty(),
            Content::Pack(bytes) => open::<Pack>(bytes)
                .is_ok_and(|pack| pack.cells.iter().any(|delta| !delta.removed.is_empty())),
            Content::Batches { plan, is_first, .. } => *is_first && plan.placement.drops_any(),
        };
        removes || self.receipts.may_end_captures
    }

    /// The keys of the records that it inserts under ids that start with `prefix`.
    pub fn inserted_keys(&self, prefix: &str) -> Vec<Key> {
        let key = |record: Record<'_>| record.id.starts_with(prefix).then(|| record.key());
        match &self.content {
            Content::Nothing | Content::Sample(_) => Vec::new(),
            Content::First(first) => {
                let replies = first.records.iter().flat_map(|it| open::<KeyedRecords>(it));
                replies.flat_map(|it| it.lists).flat_map(|it| it.records).filter_map(key).collect()
            }
            Content::Pack(bytes) => {
                let deltas = open::<Pack>(bytes).into_iter().flat_map(|pack| pack.cells);
                deltas.flat_map(|delta| delta.inserted).filter_map(key).collect()
            }
            Content::Batches { plan, is_first, envelopes, .. } => {
                let spare = plan.spare_records().take_while(|_| *is_first).map(|(_, it)| it);
                let lists = envelopes.iter().flat_map(|it| open::<RecordLists>(it));
                let fetched = lists.flat_map(|lists| lists.0).flat_map(|list| list.records);
                spare.chain(fetched).filter_map(key).collect()
            }
        }
    }

    /// The step's receipts, in the last part. Those of a key that the device neither has written nor
    /// `knows` otherwise may be left out, unless they describe a live record.
    pub fn receipts(&self, knows: impl Fn(Key) -> bool) -> Result<Receipts> {
        self.receipts.for_device(knows)
    }

    /// Frees its space on the disk. What was staged for later parts before a restart stays.
    pub(crate) fn free_staged(&self) -> Result<()> {
        if let Content::First(first) = &self.content {
            first.resources.iter().try_for_each(|resource| self.staging.remove(resource))?;
            return if first.is_final { self.staging.clear() } else { Ok(()) };
        }
        // A restart would fetch it again.
        if self.is_sample() {
            return Ok(());
        }
        self.staging.spares.retain(&[])?;
        match &self.content {
            Content::Batches { batches, .. } if !self.is_last => {
                batches.iter().try_for_each(|batch| self.staging.remove(&batch.resource))
            }
            _ => self.staging.clear(),
        }
    }
}

impl Download {
    /// Counts the target's records that a comparison has on the disk, installed or not.
    pub fn arrived_records(&self) -> Arc<AtomicU64> {
        self.arrived.clone()
    }

    /// Has a comparison keep to this `room` from its next part on, or be refused.
    pub fn keep_to(&mut self, room: Option<Room>) {
        self.room = room;
    }

    /// How it stands with the records that its step wants first.
    pub fn first_records(&self) -> FirstRecords {
        match (&self.progress, &self.first.download) {
            (Progress::Overtaken, _) => FirstRecords::AheadOfTheRest,
            (_, Some(_)) => FirstRecords::Coming,
            (_, None) => self.first.version.map_or(FirstRecords::Unasked, FirstRecords::At),
        }
    }

    /// Downloads until there is something to install. It can be cancelled and called again.
    pub async fn next(&mut self, source: &dyn Source) -> Result<Part> {
        let outcome = self.next_part(source).await;
        match outcome {
            // A whole envelope that makes no sense would be found here again at every try.
            Err(Error::Wire(_)) => self.staging.clear()?,
            Err(Error::TooLarge(_)) => self.staging.clear_with_spares()?,
            _ => {}
        }
        outcome
    }

    /// Passes each part to `install`, until the last or the first error.
    pub async fn finish<F: Future<Output = Result<()>>>(
        mut self,
        source: &dyn Source,
        mut install: impl FnMut(Part) -> F,
    ) -> Result<()> {
        loop {
            let part = self.next(source).await?;
            let is_last = part.is_last;
            install(part).await?;
            if is_last {
                return Ok(());
            }
        }
    }

    async fn next_part(&mut self, source: &dyn Source) -> Result<Part> {
        if let Some(room) = &self.room {
            room.check_count(self.step.target.count)?;
        }
        if let Some(part) = self.next_of_first_records(source).await? {
            return Ok(part);
        }
        let (pack, has_all) = match self.step.route {
            Route::Stay => (None, true),
            Route::Pack { digest, .. } => {
                let pack = Resource::Pack(digest);
                (Some(self.staging.fetch_named(source, &pack, Some(digest)).await?), true)
            }
            Route::Compare => match self.fetch_batches(source).await? {
                Fetched::Sample(sample) => return Ok(self.part(Content::Sample(sample))),
                Fetched::Some => (None, false),
                Fetched::All => (None, true),
            },
        };
        let is_last = has_all && self.first.ahead.is_empty();
        let receipts = match self.step.receipts_after {
            Some(after) if is_last => {
                ReceiptPages::fetch(&self.staging, source, after, self.step.target.version).await?
            }
            _ => ReceiptPages::default(),
        };
        let (content, written_bytes, final_bytes) = match &mut self.progress {
            Progress::Planned(batches) => batches.hand_out(),
            _ => (pack.map_or(Content::Nothing, Content::Pack), 0, None),
        };
        let is_overtaken = has_all && !is_last;
        if is_overtaken {
            self.progress = Progress::Overtaken;
        }
        let part = self.part(content);
        if !is_last {
            self.from = None;
        }
        Ok(Part { is_overtaken, is_last, receipts, written_bytes, final_bytes, ..part })
    }

    fn part(&self, content: Content) -> Part {
        Part {
            step: self.step.clone(),
            staging: self.staging.clone(),
            from: self.from,
            content,
            may_use_reserve: false,
            ahead: self.first.ahead.clone(),
            is_overtaken: false,
            final_bytes: None,
            passing_bytes: self.room.as_ref().map(|room| room.passing_bytes),
            record_size: self.record_size.get().copied(),
            written_bytes: 0,
            is_last: false,
            receipts: ReceiptPages::default(),
        }
    }

    /// There is none while the first records are up to date.
    async fn next_of_first_records(&mut self, source: &dyn Source) -> Result<Option<Part>> {
        let latest = self.first.base.lock().take();
        if let (Some(latest), Progress::Begun { base, .. }) = (latest, &mut self.progress) {
            **base = latest;
            // What can't be kept is fetched again.
            let _ = self.staging.make_spare();
        }
        let Some(download) = &mut self.first.download else { return Ok(None) };
        if let Some(room) = self.room.as_ref().filter(|room| room.lasting_bytes == 0) {
            return Err(room.refusal());
        }
        let Some(first) = download.next(source).await? else {
            // They come with the rest.
            (self.first.download, self.first.version) = (None, None);
            return Ok(None);
        };
        let (step, staging) = (download.step.clone(), download.staging.clone());
        if step.target != self.step.target {
            Arc::make_mut(&mut self.first.ahead).extend(&first.keys);
        } else if first.is_final {
            self.first.base = first.outcome.clone();
        }
        if first.is_final {
            (self.first.download, self.first.version) = (None, Some(step.target.version));
        }
        Ok(Some(Part { step, staging, ..self.part(Content::First(first)) }))
    }

    /// Finds what the replica lacks, unless a step much like this has just been refused.
    async fn plan(&mut self, source: &dyn Source) -> Result<()> {
        let Progress::Begun { base, cell_versions, epochs_differ } = &self.progress else {
            return Ok(());
        };
        let (target, held) = (&self.step.target, base.count() as u64);
        if let Some(room) = &self.room {
            let refusal = self.lessons.lock().standing_refusal(held, room);
            if let Some(refusal) = refusal {
                let table = Resource::Table { version: target.version };
                if refusal.is_of(target)
                    || refusal.covers(&open(&self.staging.fetch(source, &table).await?)?)
                {
                    return Err(room.refusal());
                }
            }
        }
        let plan = Plan::make(base, cell_versions, *epochs_differ, target, &self.staging, source);
        let plan = Arc::new(plan.await?);
        let bytes_of = |count: u64| count.saturating_mul(plan.table.mean_record_bytes.into());
        if bytes_of(batches::count(&plan.wanted) as u64) > self.most_bytes {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        let (done, done_records, fetched, envelopes, has_begun, pace, batch_len) =
            Default::default();
        self.progress = Progress::Planned(Batches {
            plan,
            done,
            done_records,
            fetched,
            envelopes,
            has_begun,
            held,
            pace,
            batch_len,
        });
        Ok(())
    }

    /// Decides how the next part fits its room. Where only the records' real size can tell, it
    /// fetches a sample of them first.
    async fn choose_pace(&mut self, source: &dyn Source) -> Result<Option<Sample>> {
        let (Progress::Planned(batches), Some(room)) = (&mut self.progress, &self.room) else {
            return Ok(None);
        };
        if batches.pace.is_some() {
            return Ok(None);
        }
        let (plan, target, has_version) = (&batches.plan, &self.step.target, self.from.is_some());
        let measured = self.record_size.get().copied();
        let record_size = measured.unwrap_or_else(|| RecordSize::at_most(plan, room));
        let forecast = match batches.has_begun {
            true => Forecast::of_rest(plan, batches.done_records, record_size),
            false => Forecast::of_plan(plan, batches.held, has_version, record_size, room),
        };
        let pace = self.lessons.lock().pace(&forecast, room);
        if measured.is_none()
            && pace.as_ref().is_none_or(|pace| pace.most_records.is_some())
            && let Some(resource) = Sample::request(target.version, plan)
        {
            let envelope = self.staging.fetch(source, &resource).await?;
            let (plan, outcome) = (plan.clone(), self.record_size.clone());
            return Ok(Some(Sample { envelope, plan, outcome }));
        }
        let Some(pace) = pace else {
            if !batches.has_begun {
                self.lessons.lock().note_refusal(target, plan, batches.held, forecast);
            }
            return Err(room.refusal());
        };
        if !batches.has_begun {
            batches.batch_len =
                pace.most_records.filter(|&it| it < batches::batch_len(&plan.table));
        }
        batches.pace = Some(pace);
        Ok(None)
    }

    /// Fetches the records of the next part.
    async fn fetch_batches(&mut self, source: &dyn Source) -> Result<Fetched> {
        self.plan(source).await?;
        if let Some(sample) = self.choose_pace(source).await? {
            return Ok(Fetched::Sample(sample));
        }
        let Progress::Planned(Batches {
            plan,
            done,
            done_records,
            fetched,
            envelopes,
            has_begun,
            pace,
            batch_len,
            ..
        }) = &mut self.progress
        else {
            return Err(Error::Gone);
        };
        let (version, wanted) = (self.step.target.version, batches::count(&plan.wanted));
        // A first download commits as it goes, so that it is searchable as it comes.
        let usual = commit_len(&plan.table, *done_records, wanted);
        let most = match pace.as_ref().map(|pace| (pace.most_records, pace.removes_first)) {
            Some((_, true)) if !*has_begun => 0,
            Some((Some(most), _)) => most.min(usual),
            _ if self.from.is_some() => usize::MAX,
            _ => usual,
        };
        let mut records: usize = fetched.iter().map(|batch| batch.records).sum();
        let lacking = wanted.saturating_sub(*done_records + records);
        self.arrived.store(self.step.target.count.saturating_sub(lacking as u64), Relaxed);
        let requests = match *batch_len {
            None => Either::Left(batches::of_records(version, &plan.table, &plan.wanted)),
            Some(len) => Either::Right(batches::of_few_records(version, &plan.wanted, len)),
        };
        for batch in requests.skip(*done + fetched.len()) {
            if records >= most {
                return Ok(Fetched::Some);
            }
            // A batch takes over a minute on a slow link, so its records count as its bytes come.
            let (before, len) = (self.arrived.load(Relaxed), batch.records as u64);
            let count = |bytes, whole| self.arrived.store(before + len * bytes / whole, Relaxed);
            match source.envelopes(&batch.resource) {
                Some(local) => envelopes.extend(local),
                None => {
                    let (staging, resource) = (&self.staging, &batch.resource);
                    envelopes
                        .push(staging.fetch_watched(source, resource, batch.name, &count).await?);
                    staging.page_out_behind(resource, envelopes);
                }
            }
            records += batch.records;
            self.arrived.store(before + len, Relaxed);
            fetched.push(batch);
        }
        Ok(Fetched::All)
    }
}

impl Batches {
    /// The next part, about what installing it writes, and the replica's size at the end.
    fn hand_out(&mut self) -> (Content, u64, Option<u64>) {
        let (batches, envelopes) = (take(&mut self.fetched), take(&mut self.envelopes));
        let is_first = !std::mem::replace(&mut self.has_begun, true);
        let records = batches.iter().map(|batch| batch.records).sum::<usize>();
        self.done += batches.len();
        self.done_records += records;
        let spare = if is_first { self.plan.placement.spare_count() } else { 0 };
        let pace = self.pace.take();
        let written = pace.as_ref().map_or(0, |it| it.bytes_of(records + spare));
        let content = Content::Batches { plan: self.plan.clone(), is_first, batches, envelopes };
        (content, written, pace.map(|pace| pace.final_bytes))
    }
}
