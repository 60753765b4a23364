//! Updating a backup whose newest edition of a region the store has lost.
//!
//! The store then publishes its log again, and gives that number to another edition. So can the backup.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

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

/// The checkpoint and the slot of one edition.
#[derive(Clone, Debug)]
struct Edition([Path; 2]);

impl Hidden for Edition {
    fn hides(&self, path: &Path) -> bool {
        self.0.contains(path)
    }
}

/// Removes such editions from the `copy`, where the `store` has lost no write, and says whether there were any.
pub(super) async fn remove(store: &Store, copy: &Cloud) -> Result<bool> {
    if !continues(store, &copy.context.store, "control", 0).await? {
        return Ok(false);
    }
    let (control, has_any) = (&read_control(&copy.context).await?, &AtomicBool::new(false));
    for_each(control.regions.clone(), |name| async move {
        let (to, editions) = (&copy.context.store, editions_of(&name));
        if continues(store, to, &editions, 0).await?
            || !continues(store, to, &editions, 1).await?
            || !continues(store, to, &log_of(&name), 0).await?
        {
            return Ok(());
        }
        let last = last_number(&list(to, &format!("{editions}/slots")).await?);
        let path = |kind| numbered(&format!("{editions}/{kind}").into(), last);
        let edition = Edition(["checkpoints", "slots"].map(path));
        if Box::pin(does_without(copy, control, &name, edition.clone())).await? {
            for path in &edition.0 {
                with_retries(|| to.delete(path)).await?;
            }
            has_any.store(true, Relaxed);
        }
        Ok(())
    })
    .await?;
    Ok(has_any.load(Relaxed))
}

/// Whether the `store` has or has collected the `copy`'s slots of a `log`, but for the last `spared`.
async fn continues(store: &Store, copy: &Store, log: &str, spared: u64) -> Result<bool> {
    let (slots, floor) = (format!("{log}/slots"), Floor::new(store.clone(), &log.into()));
    let last = last_number(&list(copy, &slots).await?).saturating_sub(spared);
    Ok(is_same_slot(store, copy, &numbered(&slots.into(), last)).await?
        || last < with_retries(|| floor.read()).await?)
}

/// Whether a region of the `copy` would be sound without an `edition`.
async fn does_without(
    copy: &Cloud,
    control: &Control,
    name: &str,
    edition: Edition,
) -> Result<bool> {
    let Context { host, store, tuning, .. } = &*copy.context;
    let context = Context::new("trial", host.clone(), store.overlay(), tuning.clone());
    context.store.hide(edition);
    let trial = Cloud::alone(context, copy.cache.clone());
    let check = async {
        trial.check_publishable(control, name).await?;
        Ok(trial.served(control, name)?.publication.verify().await?.is_empty())
    };
    match check.await {
        Err(Error::Damaged(_) | Error::Gone(_)) => Ok(false),
        is_sound => is_sound,
    }
}
