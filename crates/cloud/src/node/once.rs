//! Running an admin write once, by the claims and verdicts of [`crate::requests`].

use cellsync_protocol::Digest;
use cellsync_region::Ticket;
use cellsync_region::verdicts::{
    Fate, Remembers, answer_lost, before_restore, refused_before, search,
};
use cellsync_store::Fault;
use cellsync_store::log::Log;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Cloud, Command};
use crate::requests::claims::{Answer, Claim, Claims, Place};
use crate::requests::{Attempt, Once, Scope, claims};
use crate::{Error, Result};

impl From<Ticket> for Command {
    fn from(Ticket { request, author, .. }: Ticket) -> Command {
        Command { request, author }
    }
}

impl Cloud {
    /// Does a `write` unless another copy of its request has been answered, and keeps the answer.
    pub async fn once<T: Serialize + DeserializeOwned, F: Future<Output = Result<T>>>(
        &self,
        request: Once<'_>,
        write: impl FnOnce(Attempt) -> F,
    ) -> Result<T> {
        let keep = |value: &T| Some(serde_json::to_string(value).expect("it is plain values"));
        self.answer_once(request, keep, |json| serde_json::from_str(json).ok(), write).await
    }

    /// The same for a write whose success has a secret, or is worked out again as quickly as it is
    /// read. Only a refusal is kept.
    pub async fn once_unkept<T, F: Future<Output = Result<T>>>(
        &self,
        request: Once<'_>,
        write: impl FnOnce(Attempt) -> F,
    ) -> Result<T> {
        self.answer_once(request, |_| None, |_| None, write).await
    }

    /// Whether a refusal is kept for the request, as far as the store can say now.
    pub async fn has_kept_refusal(&self, request: Once<'_>) -> bool {
        matches!(self.refusals_of(request).find().await, Ok(Some(_)))
    }

    fn refusals_of(&self, request: Once<'_>) -> Claims<'_> {
        Claims::new(&self.context, request.scope, Digest::of_value(&(request.id, "refusal")))
    }

    /// Forgets the requests that have passed their retention.
    pub async fn collect_requests(&self) -> Result<()> {
        claims::collect(&self.context).await
    }

    /// Takes in the requests of a `lost` history, so that none of them runs again in this one.
    pub async fn adopt_requests(&self, lost: &Cloud, damage: &[String]) -> Result<()> {
        claims::adopt(&self.context, &lost.context.store, damage).await
    }

    /// What is wrong with the stored claims.
    pub async fn verify_requests(&self) -> Result<Vec<Fault>> {
        claims::verify(&self.context.store).await
    }

    async fn answer_once<T, F: Future<Output = Result<T>>>(
        &self,
        request: Once<'_>,
        keep: fn(&T) -> Option<String>,
        read: fn(&str) -> Option<T>,
        write: impl FnOnce(Attempt) -> F,
    ) -> Result<T> {
        let Once { id, author, scope, is_repeatable, arrived_ms } = request;
        let since = self.place_now(scope).await?;
        let waited_ms = arrived_ms.map(|ms| self.context.steady_unix_ms().saturating_sub(ms));
        if waited_ms > Some(claims::RETENTION.as_millis() as u64) {
            return Err(Error::Unavailable("the write waited too long to be logged".into()));
        }
        let mut ticket = Ticket { request: id, since_slot: since.slot, author };
        if !is_repeatable {
            return Box::pin(write(Attempt { ticket, earlier: None, is_repeatable })).await;
        }
        let claims = Claims::new(&self.context, scope, id);
        let mut claim = match scope {
            Scope::Unlogged => claims.find().await?.unwrap_or(Claim::new(since)),
            _ => claims.first(Claim::new(since)).await?,
        };
        if let Some(Answer::Success { place, .. }) = claim.answer
            && !self.has_place(scope, place, claim.is_from_lost).await?
        {
            (claim.is_from_lost, claim.answer) = (true, None);
        }
        if let Some(outcome) = claim.answer.as_ref().and_then(|answer| answer.repeat(read)) {
            return outcome;
        }
        // A verdict has no cause, so that is stored before it, where no later copy replaces it.
        let refusals = self.refusals_of(request);
        let earlier = match self.fate(scope, claim.since, &mut ticket).await? {
            Some(Fate::Refused) => {
                let first = refusals.find().await?.and_then(|first| first.answer?.repeat(read));
                return first.unwrap_or_else(|| Err(refused_before()));
            }
            Some(Fate::Done(done)) => Some(done),
            None if claim.is_from_lost => return Err(before_restore()),
            None => None,
        };
        let outcome = Box::pin(write(Attempt { ticket, earlier, is_repeatable })).await;
        // A refusal would say that nothing has changed.
        let mut outcome = outcome.map_err(|error| match earlier.and(Answer::refusal(&error)) {
            Some(_) => answer_lost(error),
            None => error,
        });
        let answer = match &outcome {
            Ok(value) => {
                let place = self.place_seen(scope);
                keep(value).zip(place).map(|(json, place)| Answer::Success { json, place })
            }
            Err(error) => Answer::refusal(error).filter(|_| earlier.is_none()),
        };
        let Some(answer) = answer else { return outcome };
        let mut answered = Claim { answer: Some(answer), ..claim };
        if outcome.is_err() && !matches!(scope, Scope::Unlogged) {
            answered.answer = refusals.first(answered.clone()).await?.answer;
            outcome = answered.answer.as_ref().and_then(|it| it.repeat(read)).unwrap_or(outcome);
            self.refuse(scope, ticket).await?;
        }
        if !matches!(scope, Scope::Unlogged) {
            // Its verdict is enough to keep a repeat from taking effect.
            _ = claims.replace(&answered).await;
            return outcome;
        }
        // No log makes its copies agree, so the success that was stored first stands.
        let first = claims.first(answered).await?.answer.and_then(|first| first.repeat(read)?.ok());
        outcome.map(|own| first.unwrap_or(own))
    }

    async fn place_now(&self, scope: Scope<'_>) -> Result<Place> {
        Ok(match scope {
            Scope::Control => match self.control.seen() {
                // It was read as the request was let in.
                Some(tip) => Place::of(&tip),
                None => Place::of(&*self.control.refresh().await?),
            },
            Scope::Region(region) => Place::of(&*self.region(region).head().await?),
            Scope::Unlogged => Place::default(),
        })
    }

    /// The newest that this node has read or written, unless it has just had to forget that.
    fn place_seen(&self, scope: Scope<'_>) -> Option<Place> {
        match scope {
            Scope::Control => self.control.seen().map(|tip| Place::of(&tip)),
            Scope::Region(region) => self.region(region).log().seen().map(|tip| Place::of(&tip)),
            Scope::Unlogged => Some(Place::default()),
        }
    }

    async fn has_place(&self, scope: Scope<'_>, place: Place, is_from_lost: bool) -> Result<bool> {
        match scope {
            Scope::Control => place.is_in(&self.control, &*self.control.refresh().await?).await,
            Scope::Region(name) => {
                let region = self.region(name);
                let head = region.head().await?;
                Ok(!head.state.lost_times.has_slot(place.slot)
                    && place.is_in(region.log(), &head).await?)
            }
            Scope::Unlogged => Ok(!is_from_lost),
        }
    }

    async fn fate(
        &self,
        scope: Scope<'_>,
        since: Place,
        ticket: &mut Ticket,
    ) -> Result<Option<Fate>> {
        match scope {
            Scope::Control => fate_since(&self.control, since, ticket).await,
            Scope::Region(name) => {
                let region = self.region(name);
                match fate_since(region.log(), since, ticket).await? {
                    // Its upserts no longer count.
                    Some(Fate::Done(done)) if region.is_lost_time(done.slot) => {
                        Err(before_restore())
                    }
                    fate => Ok(fate),
                }
            }
            Scope::Unlogged => Ok(None),
        }
    }

    /// Sees to it that no copy of a request ever takes effect, as a refusal promises.
    async fn refuse(&self, scope: Scope<'_>, ticket: Ticket) -> Result<()> {
        let is_refused = match scope {
            Scope::Control => self.refuse_edit(ticket).await?,
            Scope::Region(region) => self.region(region).refuse(ticket).await?,
            Scope::Unlogged => true,
        };
        let overtaken =
            || Error::Unavailable("the request has taken effect: ask again for its answer".into());
        is_refused.then_some(()).ok_or_else(overtaken)
    }
}

/// What has become of a request `since` its claim. It moves `ticket` past the slots without a verdict.
async fn fate_since<S: Remembers>(
    log: &Log<S>,
    since: Place,
    ticket: &mut Ticket,
) -> Result<Option<Fate>> {
    let is_first = since.slot == ticket.since_slot;
    let tip = match log.seen().filter(|tip| is_first && tip.slot >= since.slot) {
        Some(tip) => tip,
        None => log.refresh().await?,
    };
    if tip.state.recall(ticket.request).is_none() && !since.is_in(log, &tip).await? {
        return Err(before_restore());
    }
    ticket.since_slot = since.slot;
    search(log, &tip, ticket).await
}
