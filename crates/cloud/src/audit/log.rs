//! The audit's own log, `audit/`, and the notes that wait to be copied into it.

use std::collections::BTreeMap;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use cellsync_admin::Action;
use cellsync_protocol::Digest;
use cellsync_region::KeyId;
use cellsync_store::context::{Context, Moment};
use cellsync_store::log::{Coalesced, Log, State};
use cellsync_store::stored::{Layout, same_layout};
use cellsync_store::{Format, stored};
use futures::{StreamExt, TryStreamExt, stream};
use imbl::{OrdMap, Vector};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

const FOLDER: &str = "audit";
const NOTES: &str = "audit/notes";
/// A year's review can look back on all of that year.
const RETENTION: Duration = Duration::from_hours(400 * 24);
/// The notes whose names are remembered, so that a repeat of their request is not listed again.
const RECENT_NOTES: usize = 4096;
const PARALLEL_READS: usize = 32;

/// One admin write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Event {
    pub at: Moment,
    pub key: KeyId,
    pub action: Action,
    pub region: Option<String>,
    pub subject: Option<String>,
    /// A device's other regions, and those that it has just lost. Its [`Round`] stores them.
    #[serde(skip)]
    pub other_regions: Vec<String>,
}

/// An event that waits to be copied.
#[derive(Serialize, Deserialize)]
struct Note {
    event: Event,
    /// Releases before 0.2.0 didn't say.
    store_ms: Option<u64>,
}

/// How far each source of events has been copied.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Copied {
    pub control_slot: u64,
    pub region_slots: OrdMap<String, u64>,
    /// Oldest first.
    notes: Vector<Digest>,
    /// The least of the rounds'.
    common_slot: Option<u64>,
}

/// One slot: events by time, and how far they bring the sources that they came from.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Round {
    pub control_slot: u64,
    pub region_slots: Vec<(String, u64)>,
    pub notes: Vec<Digest>,
    pub events: Vec<Event>,
    /// If a restore by release 0.2.0 wrote it: a lost history may have had other slots after this one.
    pub common_slot: Option<u64>,
    /// Those of each event that has any, by its place. The layout of an event is frozen.
    #[serde(default)]
    pub other_regions: BTreeMap<usize, Vec<String>>,
}

impl Round {
    /// Readies its events to be stored.
    pub fn finish(&mut self) {
        self.events.sort_by_key(|event| event.at);
        let regions = self.events.iter().map(|event| event.other_regions.clone()).enumerate();
        self.other_regions = regions.filter(|(_, regions)| !regions.is_empty()).collect();
    }

    /// Its events, as they were before they were stored.
    pub fn whole_events(&self) -> impl Iterator<Item = Event> {
        self.events.iter().enumerate().map(|(at, event)| Event {
            other_regions: self.other_regions.get(&at).cloned().unwrap_or_default(),
            ..event.clone()
        })
    }
}

same_layout!(Copied);

/// In formats 1 to 3 a slot's own fields follow its entry's, so there is no room for more.
impl Layout for Round {
    type Old = (u64, Vec<(String, u64)>, Vec<Digest>, Vec<Event>, Option<u64>);

    fn from_old((control_slot, region_slots, notes, events, common_slot): Self::Old) -> Round {
        Round { control_slot, region_slots, notes, events, common_slot, ..Round::default() }
    }
}

impl State for Copied {
    type Entry = Round;

    fn apply(&mut self, _slot: u64, round: &Round) {
        self.control_slot = round.control_slot;
        self.region_slots.extend(round.region_slots.iter().cloned());
        self.common_slot = self.common_slot.into_iter().chain(round.common_slot).min();
        self.notes.extend(round.notes.iter().copied());
        // All of this slot's stay, as their objects may not have been removed yet.
        let kept = RECENT_NOTES.max(round.notes.len());
        self.notes = self.notes.skip(self.notes.len().saturating_sub(kept));
    }
}

/// A place in the audit: the next event is this one of this slot, or else in a later slot.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Cursor {
    slot: u64,
    event: usize,
    /// The start of that slot's digest. After a restore, the same numbers mean other events.
    /// Cursors from before 0.2.0 have none.
    check: Option<u32>,
}

impl Cursor {
    /// Refuses a cursor that a release before 0.2.0 gave, as it may be of any history.
    pub fn check_names_history(self) -> Result<()> {
        if self.slot > 0 && self.check.is_none() { Err(foreign_cursor()) } else { Ok(()) }
    }
}

fn foreign_cursor() -> Error {
    Error::Gone("the cursor is not from this history; read from the start".into())
}

fn check_of(Digest([a, b, c, d, ..]): Digest) -> u32 {
    u32::from_be_bytes([a, b, c, d])
}

impl std::fmt::Display for Cursor {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}-{}", self.slot, self.event)?;
        self.check.map_or(Ok(()), |check| write!(f, "-{check:08x}"))
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Cursor> {
        let parse = || {
            let mut parts = text.splitn(3, '-');
            let (slot, event) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
            let check =
                parts.next().map(|check| u32::from_str_radix(check, 16)).transpose().ok()?;
            Some(Cursor { slot, event, check })
        };
        parse().ok_or_else(|| Error::invalid("after must be a cursor that the audit gave as next"))
    }
}

/// One node's view of the audit.
pub(crate) struct AuditLog {
    context: Arc<Context>,
    pub log: Log<Copied>,
    /// Callers that arrive together share one round of copying.
    pub copying: Coalesced<Result<()>>,
}

impl AuditLog {
    pub fn new(context: Arc<Context>) -> AuditLog {
        AuditLog {
            log: Log::new(context.clone(), FOLDER.into()),
            context,
            copying: Default::default(),
        }
    }

    /// Does `write`, which no log has a slot for, after storing a note of it. The note stays unless
    /// the write is refused, so after a crash it may stand for a write that never took effect.
    pub async fn noted<T>(
        &self,
        request: Digest,
        event: Event,
        write: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (store, path) = (&self.context.store, note_path(request));
        let note = Note { store_ms: event.at.store_ms, event };
        let is_first = store.create(&path, stored::seal(&note).0).await?;
        if !is_first && store.get(&path).await?.is_none() {
            // A rival's write failed, or the note was just copied and is then not listed twice.
            store.put_value(&path, &note).await?;
        }
        let outcome = write.await;
        if is_first && outcome.as_ref().is_err_and(Error::is_refusal) {
            _ = store.delete(&path).await;
        }
        outcome
    }

    /// The names of the notes that are stored.
    pub async fn note_names(&self) -> Result<Vec<Digest>> {
        let listed = self.context.store.list(&NOTES.into()).await?;
        Ok(listed.iter().filter_map(|note| note.location.filename()?.parse().ok()).collect())
    }

    /// Those of the notes that have not been `copied` yet.
    pub async fn new_notes(
        &self,
        names: &[Digest],
        copied: &Copied,
    ) -> Result<Vec<(Digest, Event)>> {
        let known = std::collections::BTreeSet::from_iter(&copied.notes);
        let new = Vec::from_iter(names.iter().copied().filter(|name| !known.contains(name)));
        let read = |name| async move {
            match self.context.store.get_value(&note_path(name)).await {
                Err(error @ Error::Damaged(_)) => {
                    tracing::error!(%error, "the audit skips a note");
                    Ok(None)
                }
                note => Ok(note?.map(|Note { event, store_ms }| {
                    (
                        name,
                        Event { at: self.context.note_time(event.at.unix_ms, store_ms), ..event },
                    )
                })),
            }
        };
        let notes = stream::iter(new).map(read).buffered(PARALLEL_READS);
        notes.try_filter_map(async |note| Ok(note)).try_collect().await
    }

    pub async fn remove_notes(&self, names: &[Digest]) -> Result<()> {
        self.context.store.delete_all(names.iter().copied().map(note_path).collect()).await
    }

    /// Up to `limit` of the events that have been copied, and the cursor after them.
    pub async fn page(&self, after: Cursor, limit: usize) -> Result<(Vec<Event>, Cursor)> {
        let (last, floor) = tokio::try_join!(biased; self.log.refresh(), self.log.floor())?;
        let common_slot = last.state.common_slot.unwrap_or(u64::MAX);
        let (last, mut next, mut events) = (last.slot, after, Vec::new());
        if after.slot > last {
            return Err(foreign_cursor());
        }
        let mut number = after.slot.max(floor);
        while number <= last && events.len() < limit {
            let slots = self.log.read(number, last.min(number + PARALLEL_READS as u64 - 1)).await?;
            number += slots.len() as u64;
            for slot in slots {
                let first = if slot.number == after.slot { after.event } else { 0 };
                let check = check_of(slot.digest);
                // A cursor without a check for such a slot may be of another history.
                let needs_check = slot.format >= Some(Format::Third) || slot.number > common_slot;
                let is_foreign = slot.number == after.slot
                    && after.check.map_or(needs_check, |own| own != check);
                if is_foreign || first > slot.entry.events.len() {
                    return Err(foreign_cursor());
                }
                let unread = slot.entry.whole_events().enumerate().skip(first);
                for (at, event) in unread.take(limit - events.len()) {
                    events.push(event);
                    next = Cursor { slot: slot.number, event: at + 1, check: Some(check) };
                }
            }
        }
        Ok((events, next))
    }

    /// Removes the events that have passed their retention.
    pub async fn collect(&self) -> Result<()> {
        let expired_ms = self.context.steady_unix_ms().saturating_sub(RETENTION.as_millis() as u64);
        let last = self.log.refresh().await?.slot;
        self.log.collect(self.log.first_since(expired_ms, last, |_, _| false).await?).await
    }
}

fn note_path(request: Digest) -> Path {
    Path::from(NOTES).join(request.to_string())
}
