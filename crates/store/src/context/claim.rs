//! Letting one backup or restore at a time write to a store.
//!
//! A claim is the object `claim/N`. Its holder renews it by creating the next, and whoever has seen it
//! stand still for a [`LEASE`] takes it over in the same way. So the store decides between the two,
//! and no clocks are compared.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use object_store::ObjectMeta;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::Context;
use crate::store::{Store, leading_number, numbered, stored, with_retries};
use crate::{Error, Result};

const CLAIM: &str = "claim";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// Work that has had no renewal for this long waits for one.
const TRUSTED_FOR: Duration = Duration::from_secs(5);
const LEASE: Duration = Duration::from_secs(10);
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

impl Context {
    /// Waits for the store's claim, and holds it throughout `work`. If another command takes it over,
    /// as when this process is paused, the work is dropped without a further step.
    pub async fn claiming<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut claim = Box::pin(Claim::take(self)).await?;
        self.claim_renewed.send_replace(Instant::now());
        // When a renewal began to confirm the claim, and whether the work has had a step since.
        let (confirmed, has_ended) = (Mutex::new((Instant::now(), false)), Notify::new());
        let keep = async {
            while timeout(RENEWAL_INTERVAL, has_ended.notified()).await.is_err() {
                let at = claim.renew().await?;
                *confirmed.lock() = (at, false);
                self.claim_renewed.send_replace(at);
            }
            // One that stays only makes the next command wait.
            _ = with_retries(|| claim.remove(claim.number)).await;
            Result::Ok(())
        };
        let mut work = pin!(work);
        let work = poll_fn(|task| {
            let (at, has_stepped) = *confirmed.lock();
            if has_stepped && at.elapsed() > TRUSTED_FOR {
                // The renewal wakes this same task.
                return Poll::Pending;
            }
            confirmed.lock().1 = true;
            work.as_mut().poll(task).map(|outcome| {
                has_ended.notify_one();
                Ok(outcome)
            })
        });
        tokio::try_join!(biased; Box::pin(keep), work)?.1
    }

    /// Has a task that the work has spawned wait for an overdue renewal, as the work itself does.
    pub async fn until_claim_is_trusted(&self) {
        let mut renewed = self.claim_renewed.subscribe();
        if renewed.borrow_and_update().elapsed() > TRUSTED_FOR {
            _ = renewed.changed().await;
        }
    }

    /// Whether this node or command holds its store's claim.
    pub fn has_claim(&self) -> bool {
        self.claims.load(Relaxed) > 0
    }
}

struct Claim<'a> {
    context: &'a Context,
    /// Renewals don't queue behind the work's calls.
    store: Store,
    /// Random, so that it tells this holder's objects from another's.
    id: Bytes,
    /// It is 0 until the claim is held.
    number: u64,
}

impl<'a> Claim<'a> {
    async fn take(context: &'a Context) -> Result<Claim<'a>> {
        let id = stored::seal(&context.host.random::<16>()).0;
        let mut claim = Claim { context, store: context.store.with_own_queue(), id, number: 0 };
        let (mut watched, mut since) = (claim.list().await?, Instant::now());
        if !watched.is_empty() {
            tracing::warn!("waiting for another backup or restore of this store to end");
        }
        loop {
            if (watched.is_empty() || since.elapsed() >= LEASE) && claim.succeed(&watched).await? {
                return Ok(claim);
            }
            let [jitter] = context.host.random();
            sleep(LOOK_INTERVAL + Duration::from_millis(jitter.into())).await;
            let listed = claim.list().await?;
            if listed != watched {
                (watched, since) = (listed, Instant::now());
            }
        }
    }

    /// Takes the claim, if its objects are still the `watched` ones.
    async fn succeed(&mut self, watched: &[ObjectMeta]) -> Result<bool> {
        let numbers = Vec::from_iter(watched.iter().filter_map(|it| leading_number(&it.location)));
        let next = numbers.last().map_or(1, |last| last + 1);
        if !self.create(next).await? {
            return Ok(false);
        }
        // A number is free again once its holder has gone on.
        let mut others = self.list().await?;
        others.retain(|other| other.location != path(next));
        if others != watched {
            return with_retries(|| self.remove(next)).await.map(|()| false);
        }
        for number in numbers {
            with_retries(|| self.remove(number)).await?;
        }
        self.number = next;
        self.context.claims.fetch_add(1, Relaxed);
        Ok(true)
    }

    /// Returns a time since which the claim has been seen to hold.
    async fn renew(&mut self) -> Result<Instant> {
        let (last, next) = (path(self.number), self.number + 1);
        if self.create(next).await? {
            let began = Instant::now();
            if with_retries(|| self.store.get(&last)).await?.as_ref() == Some(&self.id) {
                with_retries(|| self.remove(self.number)).await?;
                self.number = next;
                return Ok(began);
            }
            _ = self.remove(next).await;
        }
        Err(Error::Unavailable(
            "another backup or restore has taken the store over, or it was emptied: run this again"
                .into(),
        ))
    }

    async fn create(&self, number: u64) -> Result<bool> {
        let path = path(number);
        Ok(with_retries(|| self.store.create_or_get(&path, self.id.clone())).await? == self.id)
    }

    async fn remove(&self, number: u64) -> Result<()> {
        self.store.delete(&path(number)).await
    }

    async fn list(&self) -> Result<Vec<ObjectMeta>> {
        let folder = Path::from(CLAIM);
        with_retries(|| self.store.list_where(&folder, is_claim)).await
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.context.claims.fetch_sub(u32::from(self.number > 0), Relaxed);
    }
}

/// Whether an object is a claim's.
pub(crate) fn is_claim(name: &Path) -> bool {
    leading_number(name).is_some_and(|number| *name == path(number))
}

fn path(number: u64) -> Path {
    numbered(&CLAIM.into(), number)
}
