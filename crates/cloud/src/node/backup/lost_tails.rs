//! Updating a backup whose newest epochs, editions or slots of the audit the store has lost.
//!
//! The store then makes them again, and gives those numbers to others. So can the backup.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use cellsync_region::history::{Change, History};
use cellsync_store::context::Context;
use cellsync_store::log::Floor;
use cellsync_store::{Hidden, Store, numbered, with_retries};
use object_store::path::Path;

use super::logs::is_same_slot;
use super::objects::{last_number, list};
use super::{editions_of, for_each, log_of, read_control};
use crate::control::Control;
use crate::node::Cloud;
use crate::{Error, Result};

/// The checkpoints and the slots at the end of one log, newest first.
#[derive(Clone, Debug)]
struct Tail(Vec<Path>);

impl Hidden for Tail {
    fn hides(&self, path: &Path) -> bool {
        self.0.contains(path)
    }
}

/// Removes those from the `copy`, where the store that it is `from` has lost no write, and says whether there were any.
pub(super) async fn remove(from: &Arc<Context>, copy: &Cloud) -> Result<bool> {
    let (store, to) = (&from.store, &copy.context.store);
    if !continues(store, to, "control").await? {
        return Ok(false);
    }
    let control = &read_control(&copy.context).await?;
    let (has_any, has_lost_writes) = (&AtomicBool::new(false), &AtomicBool::new(false));
    for_each(control.regions.clone(), |name| async move {
        if !continues(store, to, &log_of(&name)).await? {
            has_lost_writes.store(true, Relaxed);
        } else if let Some(tail) = lost_tail(store, to, &editions_of(&name)).await?
            && Box::pin(is_region_sound(&without(copy, &tail), control, &name)).await?
        {
            delete(to, &tail).await?;
            has_any.store(true, Relaxed);
        }
        Ok(())
    })
    .await?;
    if !has_lost_writes.load(Relaxed)
        && let Some(tail) = lost_tail(store, to, "epochs").await?
        && Box::pin(without(copy, &tail).verify()).await?.faults.is_empty()
    {
        delete(to, &tail).await?;
        has_any.store(true, Relaxed);
    }
    if !has_lost_writes.load(Relaxed)
        && let Some(tail) = lost_tail(store, to, "audit").await?
        && Box::pin(Cloud::alone(from.clone(), copy.cache.clone()).has_audit_of(copy)).await?
    {
        delete(to, &tail).await?;
        has_any.store(true, Relaxed);
    }
    Ok(has_any.load(Relaxed))
}

/// Whether the `store` has or has collected the `copy`'s slots of a `log`.
async fn continues(store: &Store, copy: &Store, log: &str) -> Result<bool> {
    let last = last_number(&list(copy, &format!("{log}/slots")).await?);
    continues_up_to(store, copy, log, last).await
}

async fn continues_up_to(store: &Store, copy: &Store, log: &str, last: u64) -> Result<bool> {
    let floor = Floor::new(store.clone(), &log.into());
    Ok(is_same_slot(store, copy, &numbered(&format!("{log}/slots").into(), last)).await?
        || last < with_retries(|| floor.read()).await?)
}

/// What the `copy` has of a `log` after the last slot that the `store` continues.
async fn lost_tail(store: &Store, copy: &Store, log: &str) -> Result<Option<Tail>> {
    let mut paths = Vec::new();
    for number in (1..=last_number(&list(copy, &format!("{log}/slots")).await?)).rev() {
        if continues_up_to(store, copy, log, number).await? {
            break;
        }
        let path = |kind| numbered(&format!("{log}/{kind}").into(), number);
        paths.extend(["checkpoints", "slots"].map(path));
    }
    Ok((!paths.is_empty()).then_some(Tail(paths)))
}

/// In order, so that an interruption leaves no gap.
async fn delete(copy: &Store, tail: &Tail) -> Result<()> {
    for path in &tail.0 {
        with_retries(|| copy.delete(path)).await?;
    }
    Ok(())
}

/// A view of the `copy` as it would be without a `tail`. What it writes stays in memory.
fn without(copy: &Cloud, tail: &Tail) -> Cloud {
    let Context { host, store, tuning, .. } = &*copy.context;
    let context = Context::new("trial", host.clone(), store.overlay(), tuning.clone());
    context.store.hide(tail.clone());
    Cloud::alone(context, copy.cache.clone())
}

/// An edition may be all that has a rollback: the store skips one whose target has expired since.
async fn has_rollback_after(history: &dyn History, mut slot: u64) -> Result<bool> {
    while let commits = history.after(slot).await?
        && let Some(last) = commits.last()
    {
        if commits.iter().any(|it| matches!(it.to_whole_region(), Some(Change::Rollback(_)))) {
            return Ok(true);
        }
        slot = last.slot;
    }
    Ok(false)
}

async fn is_region_sound(cloud: &Cloud, control: &Control, name: &str) -> Result<bool> {
    let check = async {
        cloud.check_publishable(control, name).await?;
        let served = cloud.served(control, name)?;
        let published = served.publication.published(u64::MAX).await?.slot;
        Ok(!has_rollback_after(&served.replay, published).await?
            && served.publication.verify().await?.is_empty())
    };
    match check.await {
        Err(Error::Damaged(_) | Error::Gone(_)) => Ok(false),
        is_sound => is_sound,
    }
}
