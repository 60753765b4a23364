//! Where each request's log stood when its first copy arrived, and then its answer.
//!
//! A claim is `requests/PERIOD/XX/ID`. Its name dates it, so collecting millions reads none. A copy
//! looks in the periods on either side too, so nodes needn't agree on when one ends.

use std::time::Duration;

use cellsync_protocol::Digest;
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::log::{Log, State, Tip};
use crate::store::{numbered, stored};
use crate::{Error, Result};

const FOLDER: &str = "requests";
/// A request is known for one to two of these. Seven days are promised, and the eighth is slack.
const PERIOD: Duration = Duration::from_hours(8 * 24);

/// No copy of the request has a verdict at or before this slot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Claim {
    pub slot: u64,
    digest: Digest,
    pub answer: Option<Answer>,
}

/// An answer that holds for good.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Answer {
    /// As JSON.
    Success(String),
    Invalid(String),
    NotFound(String),
    Conflict(String),
    Gone(String),
}

impl Claim {
    pub fn at<S>(tip: &Tip<S>) -> Claim {
        Claim { slot: tip.slot, digest: tip.digest, answer: None }
    }

    /// Whether `tip` descends from its slot, as far as the kept slots show.
    pub async fn is_in<S: State>(&self, log: &Log<S>, tip: &Tip<S>) -> Result<bool> {
        if self.slot >= tip.slot {
            return Ok(self.digest == tip.digest);
        }
        match log.read(self.slot + 1, self.slot + 1).await {
            Err(Error::Gone(_)) => Ok(true),
            next => Ok(next?[0].parent == self.digest),
        }
    }
}

impl Answer {
    /// There is none for a failure that a repeat may get past.
    pub fn refusal(error: &Error) -> Option<Answer> {
        Some(match error.clone() {
            Error::Invalid(message) => Answer::Invalid(message),
            Error::NotFound(message) => Answer::NotFound(message),
            Error::Conflict(message) => Answer::Conflict(message),
            Error::Gone(message) => Answer::Gone(message),
            _ => return None,
        })
    }

    pub fn repeat<T>(&self, read: fn(&str) -> Option<T>) -> Option<Result<T>> {
        Some(Err(match self.clone() {
            Answer::Success(json) => return read(&json).map(Ok),
            Answer::Invalid(message) => Error::Invalid(message),
            Answer::NotFound(message) => Error::NotFound(message),
            Answer::Conflict(message) => Error::Conflict(message),
            Answer::Gone(message) => Error::Gone(message),
        }))
    }
}

/// The claims of one request.
pub(super) struct Claims<'a> {
    context: &'a Context,
    name: String,
    period: u64,
}

impl Claims<'_> {
    pub fn new(context: &Context, id: Digest) -> Claims<'_> {
        Claims { context, name: id.to_string(), period: period(context) }
    }

    /// The claim that has an answer, or else the earliest, which may be this copy's `own`.
    ///
    /// Every copy stores a claim before it commits. So one that committed before `own` was made is
    /// found here.
    pub async fn first(&self, own: Claim) -> Result<Claim> {
        let store = &self.context.store;
        let [before, now, after] = [self.period.saturating_sub(1), self.period, self.period + 1]
            .map(|period| self.path(period));
        let claim = async {
            match store.create(&now, stored::seal(&own).0).await? {
                true => Ok(own.clone()),
                false => store.get_or_create(&now, || Ok(own.clone())).await,
            }
        };
        let (claim, before, after) =
            tokio::try_join!(biased; claim, store.get_value(&before), store.get_value(&after))?;
        let claims = [before, Some(claim), after].into_iter().flatten();
        Ok(claims.min_by_key(|claim| (claim.answer.is_none(), claim.slot)).expect("it has one"))
    }

    pub async fn answer(&self, claim: Claim, answer: Answer) -> Result<()> {
        let answered = Claim { answer: Some(answer), ..claim };
        self.context.store.put_value(&self.path(self.period), &answered).await
    }

    fn path(&self, period: u64) -> Path {
        numbered(&FOLDER.into(), period).join(&self.name[..2]).join(&*self.name)
    }
}

/// Removes the claims that no copy looks for any more.
pub(super) async fn collect(context: &Context) -> Result<()> {
    let (store, all) = (&context.store, Path::from(FOLDER));
    let is_over = |name: &String| name.parse().is_ok_and(|old: u64| old + 1 < period(context));
    for period in store.list_folders(&all).await?.into_iter().filter(is_over) {
        let period = all.clone().join(period);
        for part in store.list_folders(&period).await? {
            let claims = store.list(&period.clone().join(part)).await?;
            store.delete_all(claims.into_iter().map(|claim| claim.location).collect()).await?;
        }
    }
    Ok(())
}

fn period(context: &Context) -> u64 {
    context.steady_unix_ms() / PERIOD.as_millis() as u64
}
