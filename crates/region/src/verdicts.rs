//! Finding what became of a request in the log that orders it.

use cellsync_protocol::Digest;
use cellsync_store::log::{Log, Slot, State, Tip};
use cellsync_store::{Error, Result, overtaken};
use imbl::Vector;
use serde::{Deserialize, Serialize};

use crate::Author;

/// The most slots that are read for one request. A verdict is nearly always among the first few.
const MAX_SEARCHED_SLOTS: u64 = 1 << 14;
/// The most that a commit reads, since the log's other writes wait for that.
const MAX_SLOTS_IN_COMMIT: u64 = 256;

/// Makes a back-office write take effect once, though several nodes may try to log it.
#[derive(Clone, Copy, Debug)]
pub struct Ticket {
    pub request: Digest,
    /// No copy of the request has a verdict at or before this slot.
    pub since_slot: u64,
    pub author: Author,
}

/// What an entry says of a request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Verdict {
    pub request: Digest,
    /// A region's version after it, or 0 in the control log. A refused request has none.
    pub version: Option<u64>,
}

/// What became of a request.
#[derive(Clone, Copy, Debug)]
pub enum Fate {
    Done(Done),
    Refused,
}

/// Where a request took effect.
#[derive(Clone, Copy, Debug)]
pub struct Done {
    pub slot: u64,
    pub version: u64,
}

impl Verdict {
    fn fate(&self, slot: u64) -> Fate {
        self.version.map_or(Fate::Refused, |version| Fate::Done(Done { slot, version }))
    }
}

/// The verdicts in a log's newest slots. No checkpoint has them.
#[derive(Clone, Debug, Default)]
pub struct Verdicts {
    /// The last slot that it doesn't cover. It is absent until it has taken one in.
    forgotten_slot: Option<u64>,
    /// With their slots, oldest first.
    kept: Vector<(u64, Verdict)>,
}

impl Verdicts {
    /// Takes in the `verdicts` of a slot. Every slot must be shown to it.
    pub fn note(&mut self, slot: u64, verdicts: impl IntoIterator<Item = Verdict>) {
        self.forgotten_slot.get_or_insert(slot - 1);
        self.kept.extend(verdicts.into_iter().map(|verdict| (slot, verdict)));
    }

    pub fn keep_newest(&mut self, count: usize) {
        while self.kept.len() > count {
            self.forgotten_slot = self.kept.pop_front().map(|(slot, _)| slot);
        }
    }

    pub fn recall(&self, request: Digest) -> Option<Fate> {
        let (slot, verdict) = self.kept.iter().find(|(_, verdict)| verdict.request == request)?;
        Some(verdict.fate(*slot))
    }

    pub fn forgotten_slot(&self, last_slot: u64) -> u64 {
        self.forgotten_slot.unwrap_or(last_slot)
    }
}

/// The state of a log whose entries say what became of requests.
pub trait Remembers: State {
    /// What became of `request`, if that was lately.
    fn recall(&self, request: Digest) -> Option<Fate>;

    /// The last slot whose verdicts it may not recall, in a log that ends with `last_slot`.
    fn forgotten_slot(&self, last_slot: u64) -> u64;

    fn verdict_in(entry: &Self::Entry, request: Digest) -> Option<Verdict>;
}

/// What became of a request up to `tip`. It moves `ticket` past the slots that have no verdict.
pub async fn search<S: Remembers>(
    log: &Log<S>,
    tip: &Tip<S>,
    ticket: &mut Ticket,
) -> Result<Option<Fate>> {
    let (request, first) = (ticket.request, ticket.since_slot + 1);
    let (mut fate, last) = (tip.state.recall(request), tip.state.forgotten_slot(tip.slot));
    if fate.is_none() && first <= last {
        let searched = first..=last.min(ticket.since_slot + MAX_SEARCHED_SLOTS);
        let read = async {
            let has_verdict = |entry: &S::Entry| S::verdict_in(entry, request).is_some();
            let found = log.find(searched.clone(), |slot| has_verdict(&slot.entry)).await?;
            let Some(number) = found else { return Ok(None) };
            let slot = log.read(number, number).await?.remove(0);
            Ok(S::verdict_in(&slot.entry, request).map(|verdict| verdict.fate(number)))
        };
        fate = read.await.map_err(overtaken)?;
        if fate.is_none() && (*searched.end() < last || log.floor().await? > first) {
            return Err(unknown("it was first sent too long ago"));
        }
    }
    ticket.since_slot = match fate {
        Some(Fate::Done(done)) => done.slot - 1,
        _ => tip.slot,
    };
    Ok(fate)
}

/// The last slot that may have a verdict on one of `tickets` which the state at `tip` doesn't recall,
/// or 0. If other writes have overtaken them, it reads the slots that the state has forgotten since.
pub async fn last_unsearched<S: Remembers>(
    log: &Log<S>,
    tip: &Tip<S>,
    mut tickets: Vec<Ticket>,
) -> u64 {
    let last = tip.state.forgotten_slot(tip.slot);
    tickets.retain(|it| it.since_slot < last && tip.state.recall(it.request).is_none());
    let Some(since) = tickets.iter().map(|ticket| ticket.since_slot).min() else { return 0 };
    let has_verdict =
        |slot: &Slot<_>| tickets.iter().any(|it| S::verdict_in(&slot.entry, it.request).is_some());
    let has_none = last - since <= MAX_SLOTS_IN_COMMIT
        && matches!(log.find(since + 1..=last, has_verdict).await, Ok(None))
        && log.floor().await.is_ok_and(|floor| floor <= since + 1);
    if has_none { 0 } else { last }
}

/// The refusal of a request whose first refusal was not kept.
pub fn refused_before() -> Error {
    Error::Conflict(
        "this request has been refused before, or was overtaken by a write that conflicts with it"
            .into(),
    )
}

/// The refusal of a copy that can't work out what the first was answered, for this `cause`.
pub fn answer_lost(cause: Error) -> Error {
    Error::AnswerLost(format!("its answer can't be given again: {cause}"))
}

/// The refusal of a copy whose first may have taken effect in a history that is lost.
pub fn before_restore() -> Error {
    unknown("it was first sent before the store was restored")
}

/// The refusal of a copy that can't tell what an earlier one did.
fn unknown(cause: &str) -> Error {
    Error::Conflict(format!(
        "this request may have taken effect already, as {cause}: check, and send it with a new \
         Idempotency-Key if it hasn't"
    ))
}
