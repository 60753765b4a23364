//! Where each request's log stood when its first copy arrived, and then its answer.
//!
//! A claim is `requests/PERIOD/XX/ID`. Its name dates it, so collecting millions reads none. A copy
//! looks in the periods on either side too, so nodes needn't agree on when one ends.

use std::collections::BTreeSet;
use std::time::Duration;

use cellsync_protocol::Digest;
use cellsync_store::context::Context;
use cellsync_store::log::{Log, State, Tip};
use cellsync_store::{Fault, Store, numbered, stored, with_retries};
use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::Scope;
use crate::{Error, Result};

const FOLDER: &str = "requests";
/// How long a request is known for at least.
pub(crate) const RETENTION: Duration = Duration::from_hours(7 * 24);
/// A claim is kept for one to two of these. The eighth day is slack.
const PERIOD: Duration = Duration::from_hours(8 * 24);
const PARALLEL_CLAIMS: usize = 64;
const PARALLEL_FOLDERS: usize = 16;

/// A slot of the log that orders a request.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Place {
    pub slot: u64,
    digest: Digest,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Claim {
    /// No copy of the request has a verdict at or before it.
    pub since: Place,
    /// Whether it may have taken effect in a lost history, of which this log has no verdict.
    pub is_from_lost: bool,
    pub answer: Option<Answer>,
}

/// What a request was answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    /// It holds only in a log that has `place`, which is at or after its verdict.
    Success {
        json: String,
        place: Place,
    },
    Invalid(String),
    NotFound(String),
    Conflict(String),
    Gone(String),
}

impl Place {
    pub fn of<S>(tip: &Tip<S>) -> Place {
        Place { slot: tip.slot, digest: tip.digest }
    }

    /// Whether `tip` descends from it, as far as the kept slots show.
    pub async fn is_in<S: State>(self, log: &Log<S>, tip: &Tip<S>) -> Result<bool> {
        if self.slot >= tip.slot {
            return Ok(self.digest == tip.digest);
        }
        match log.read(self.slot + 1, self.slot + 1).await {
            Err(Error::Gone(_)) => Ok(true),
            next => Ok(next?[0].parent == self.digest),
        }
    }
}

impl Claim {
    pub fn new(since: Place) -> Claim {
        Claim { since, is_from_lost: false, answer: None }
    }
}

impl Answer {
    /// There is none for a failure that a repeat may get past.
    pub fn refusal(error: &Error) -> Option<Answer> {
        Some(match error.clone() {
            Error::Invalid(message) => Answer::Invalid(message),
            Error::NotFound(message) => Answer::NotFound(message),
            Error::Conflict(message) => Answer::Conflict(message),
            Error::Gone(message) => Answer::Gone(message.into()),
            _ => return None,
        })
    }

    pub fn repeat<T>(&self, read: fn(&str) -> Option<T>) -> Option<Result<T>> {
        Some(Err(match self.clone() {
            Answer::Success { json, .. } => return read(&json).map(Ok),
            Answer::Invalid(message) => Error::Invalid(message),
            Answer::NotFound(message) => Error::NotFound(message),
            Answer::Conflict(message) => Error::Conflict(message),
            Answer::Gone(message) => Error::gone(message),
        }))
    }
}

/// The claims of one request.
pub(crate) struct Claims<'a> {
    context: &'a Context,
    name: String,
    period: u64,
}

impl Claims<'_> {
    pub fn new<'a>(context: &'a Context, scope: Scope<'_>, request: Digest) -> Claims<'a> {
        let name = Digest::of_value(&(scope, request)).to_string();
        Claims { context, name, period: period(context) }
    }

    /// Stores `claim` unless this period has one, and says whether it did.
    pub async fn create(&self, claim: &Claim) -> Result<bool> {
        self.context.store.create(&self.path(self.period), stored::seal(claim).0).await
    }

    /// The claim that has an answer, or else the earliest, which may be this copy's `own`.
    ///
    /// Every copy stores a claim before it commits. So one that committed before `own` was made is
    /// found here.
    pub async fn first(&self, own: Claim) -> Result<Claim> {
        let store = &self.context.store;
        let [before, now, after] = self.paths();
        let claim = async {
            match self.create(&own).await? {
                true => Ok(own.clone()),
                false => store.get_or_create(&now, || Ok(own.clone())).await,
            }
        };
        let (claim, before, after) =
            tokio::try_join!(biased; claim, store.get_value(&before), store.get_value(&after))?;
        Ok(foremost(vec![before, Some(claim), after]).expect("it has one"))
    }

    /// The same among the claims that are stored already.
    pub async fn find(&self) -> Result<Option<Claim>> {
        let paths = self.paths();
        let reads = paths.iter().map(|path| self.context.store.get_value(path));
        Ok(foremost(try_join_all(reads).await?))
    }

    pub async fn replace(&self, claim: &Claim) -> Result<()> {
        self.context.store.put_value(&self.path(self.period), claim).await
    }

    fn paths(&self) -> [Path; 3] {
        [self.period.saturating_sub(1), self.period, self.period + 1].map(|at| self.path(at))
    }

    fn path(&self, period: u64) -> Path {
        numbered(&FOLDER.into(), period).join(&self.name[..2]).join(&*self.name)
    }
}

fn foremost(claims: Vec<Option<Claim>>) -> Option<Claim> {
    let is_from_lost = claims.iter().flatten().any(|claim| claim.is_from_lost);
    let claims = claims.into_iter().flatten();
    let first = claims.min_by_key(|claim| (claim.answer.is_none(), claim.since.slot))?;
    Some(Claim { is_from_lost, ..first })
}

/// Whether no copy looks for the claims of the period `old` any more.
pub(crate) fn has_expired(context: &Context, old: u64) -> bool {
    old + 1 < period(context)
}

/// Removes the claims that have expired.
pub(crate) async fn collect(context: &Context) -> Result<()> {
    let store = &context.store;
    for folder in folders(store, |old| has_expired(context, old)).await?.concat() {
        store.delete_all(store.list_digests(&folder).await?).await?;
    }
    Ok(())
}

/// Brings in the claims of a `lost` store. They count as new, as a backup's time is behind theirs.
/// Each also takes the place of an older period's that is named in this store's `damage`.
pub(crate) async fn adopt(context: &Context, lost: &Store, damage: &[String]) -> Result<()> {
    let adopt = |path: Path| async move {
        let claim: Claim = match with_retries(|| lost.get_value(&path)).await {
            Ok(Some(claim)) => claim,
            Ok(None) => return Ok(()),
            Err(Error::Damaged(_)) => Claim::new(Place::default()),
            Err(error) => return Err(error),
        };
        let name = path.filename().unwrap_or_default().into();
        let claims = Claims { context, name, period: period(context) };
        let claim = Claim { is_from_lost: true, ..claim };
        with_retries(|| claims.replace(&claim)).await?;
        if path != claims.path(claims.period) && damage.iter().any(|it| it.contains(path.as_ref()))
        {
            with_retries(|| context.store.delete(&path)).await?;
        }
        Ok(())
    };
    for period in with_retries(|| folders(lost, |_| true)).await? {
        claims_in(lost, period).try_for_each_concurrent(PARALLEL_CLAIMS, adopt).await?;
    }
    Ok(())
}

/// Reads every claim, and says what is wrong with those that are damaged.
pub(crate) async fn verify(store: &Store) -> Result<Vec<Fault>> {
    let fault = |path: Path| async move {
        match store.get_value::<Claim>(&path).await {
            Err(Error::Damaged(fault)) => Ok(Some(fault)),
            claim => claim.map(|_| None),
        }
    };
    let claims = claims_in(store, folders(store, |_| true).await?.concat());
    let found = claims.map_ok(fault).try_buffered(PARALLEL_CLAIMS);
    found.try_filter_map(|fault| async move { Ok(fault) }).try_collect().await
}

fn claims_in(store: &Store, folders: Vec<Path>) -> BoxStream<'_, Result<Path>> {
    let list =
        move |folder: Path| async move { with_retries(|| store.list_digests(&folder)).await };
    // No listing is left under way while claims are worked on, as it would time out unattended.
    let groups = stream::iter(folders).chunks(PARALLEL_FOLDERS);
    let listings = groups.then(move |group| try_join_all(group.into_iter().map(list)));
    listings.map_ok(|paths| stream::iter(paths.concat()).map(Ok)).try_flatten().boxed()
}

/// The folders of claims of each period that is `wanted`, oldest first.
async fn folders(store: &Store, wanted: impl Fn(u64) -> bool) -> Result<Vec<Vec<Path>>> {
    let (all, mut folders) = (Path::from(FOLDER), Vec::new());
    let names = store.list_folders(&all).await?;
    let periods = BTreeSet::from_iter(names.iter().filter_map(|name| name.parse().ok()));
    for period in periods.into_iter().filter(|&period| wanted(period)) {
        let period = numbered(&all, period);
        let parts = store.list_folders(&period).await?;
        folders.push(parts.into_iter().map(|part| period.clone().join(part)).collect());
    }
    Ok(folders)
}

fn period(context: &Context) -> u64 {
    context.steady_unix_ms() / PERIOD.as_millis() as u64
}
