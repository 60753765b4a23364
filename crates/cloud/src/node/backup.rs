//! Copying a store that is in use, so that the copy is whole.
//!
//! Whatever an object refers to was stored before it. So it is enough to copy what refers before
//! what is referred to: the audit, then a region's editions, its log and its blobs, and last the
//! epochs and the control log. A copy in any other order can have an edition whose log is missing.
//!
//! These objects never change, so a copy that was interrupted goes on by skipping those that it has.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;

use crate::context::Context;
use crate::control::Control;
use crate::log::{Floor, Log};
use crate::store::{Store, numbered};
use crate::{Error, Result};

/// It is in a copy from its start to its end, and names the collection that is being copied.
const UNFINISHED: &str = "unfinished-backup";
const PARALLEL_COPIES: usize = 8;
/// How often a copy starts again because what it was copying got collected.
const ATTEMPTS: usize = 5;
/// How often a call is repeated: for about five minutes if the store asks for fewer requests, and
/// for a few seconds after any other failure.
const THROTTLED_RETRIES: u32 = 24;
const OTHER_RETRIES: u32 = 3;
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(15);

/// Copies all that a store can't do without to an empty one, or finishes such a copy.
pub(crate) async fn back_up(
    from: &Arc<Context>,
    to: &Context,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<()> {
    let control = Log::<Control>::new(from.clone(), "control".into());
    let control = &with_retries(|| control.refresh()).await?.state;
    let copier = Copier { from: &from.store, to: &to.store, progress };
    copier.begin(control.collection().map(|collection| collection.id)).await?;

    // A note is removed once the audit's log has it.
    copier.folder("audit/notes").await?;
    copier.group(&["audit".into()], &[]).await?;
    // Old ones before the logs, as they may expire meanwhile, and new ones after.
    copier.folder("uploads").await?;
    for region in &control.regions {
        let (published, log) = (format!("published/{region}"), format!("regions/{region}"));
        copier.object(Path::from(format!("{log}/acknowledged"))).await?;
        let logs = [format!("{published}/editions"), log.clone()];
        let folders =
            [format!("{log}/marks"), format!("{published}/staged"), format!("{published}/blobs")];
        copier.group(&logs, &folders).await?;
    }
    copier.folder("uploads").await?;
    copier.group(&["epochs".into()], &["tls".into()]).await?;
    copier.group(&["control".into()], &[]).await?;
    with_retries(async || to.store.delete(&UNFINISHED.into()).await).await
}

/// Refuses a copy that [`back_up`] has not finished.
pub(crate) async fn check_not_unfinished(store: &Store) -> Result<()> {
    match store.get(&UNFINISHED.into()).await? {
        Some(_) => Err(Error::Conflict(
            "this store is a backup that was interrupted: run the same `cellsync backup` again"
                .into(),
        )),
        None => Ok(()),
    }
}

/// Repeats a call of the store, with growing pauses, while that may help.
pub(crate) async fn with_retries<T, F>(call: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let (mut retries, mut pause) = (0, FIRST_PAUSE);
    loop {
        match call().await {
            Err(error) if retries < retries_after(&error) => tokio::time::sleep(pause).await,
            outcome => return outcome,
        }
        (retries, pause) = (retries + 1, (2 * pause).min(LONGEST_PAUSE));
    }
}

fn retries_after(error: &Error) -> u32 {
    // The S3 client gives a status only as text.
    let signs = ["SlowDown", "503 Service Unavailable", "429 Too Many Requests"];
    match error {
        Error::Store(_) if signs.iter().any(|sign| error.to_string().contains(sign)) => {
            THROTTLED_RETRIES
        }
        Error::Store(_) | Error::Unavailable(_) => OTHER_RETRIES,
        _ => 0,
    }
}

struct Copier<'a> {
    from: &'a Store,
    to: &'a Store,
    progress: &'a (dyn Fn(u64) + Sync),
}

impl Copier<'_> {
    /// Marks an empty store as unfinished, or checks that it is an unfinished copy of this collection.
    async fn begin(&self, collection_id: Option<u64>) -> Result<()> {
        let (mark, root) = (Path::from(UNFINISHED), Path::default());
        match with_retries(|| self.to.get_value::<Option<u64>>(&mark)).await? {
            Some(id) if id == collection_id => Ok(()),
            Some(_) => Err(other_history()),
            None if with_retries(|| self.to.is_empty(&root)).await? => {
                with_retries(|| self.to.put_value(&mark, &collection_id)).await
            }
            None => Err(Error::Conflict("a backup needs an empty folder or prefix".into())),
        }
    }

    /// Copies `logs` and then `folders`, and again if any of the logs was collected meanwhile.
    async fn group(&self, logs: &[String], folders: &[String]) -> Result<()> {
        for _ in 0..ATTEMPTS {
            let floors = self.floors(logs).await?;
            let mut whole = self.objects(floors.clone()).await?;
            for log in logs {
                whole &= self.log(log).await?;
            }
            for folder in folders {
                // One that has gone meanwhile was needed by none of what was copied before it.
                self.folder(folder).await?;
            }
            if whole && self.floors(logs).await? == floors {
                return Ok(());
            }
        }
        Err(Error::Unavailable(format!("{} keeps being collected during the copy", logs[0])))
    }

    async fn log(&self, log: &str) -> Result<bool> {
        let folder = format!("{log}/slots");
        let copied = names(self.to, &folder).await?;
        let floor = Floor::new(self.from.clone(), &log.into());
        let floor = with_retries(|| floor.read()).await?;
        let folder = Path::from(folder);
        // The store may have been put back to a backup since the copy was interrupted.
        if let Some(last) = copied.last().filter(|&last| *last >= numbered(&folder, floor)) {
            let copy = with_retries(|| self.to.get(last)).await?;
            if with_retries(|| self.from.get(last)).await?.is_some_and(|slot| Some(slot) != copy) {
                return Err(other_history());
            }
        }
        let has_checkpoints = self.folder(&format!("{log}/checkpoints")).await?;
        // A listing may miss a slot that was created while it ran, and yet show the next.
        let last = with_retries(|| self.from.list_numbers(&folder)).await?.pop().unwrap_or(0);
        let slots = (floor..=last).map(|number| numbered(&folder, number));
        let has_slots = self.objects(slots.filter(|slot| !copied.contains(slot)).collect()).await?;
        self.folder(&format!("{log}/stripes")).await?;
        Ok(has_slots && has_checkpoints)
    }

    async fn floors(&self, logs: &[String]) -> Result<Vec<Path>> {
        let mut floors = Vec::new();
        for log in logs {
            floors.extend(names(self.from, &format!("{log}/floors")).await?);
        }
        Ok(floors)
    }

    /// Copies the objects that the copy lacks, and says whether they were all still there.
    async fn folder(&self, folder: &str) -> Result<bool> {
        let (all, copied) =
            tokio::try_join!(biased; names(self.from, folder), names(self.to, folder))?;
        self.objects(all.difference(&copied).cloned().collect()).await
    }

    async fn objects(&self, paths: Vec<Path>) -> Result<bool> {
        let copies = stream::iter(paths).map(|path| self.object(path));
        let copies = copies.buffer_unordered(PARALLEL_COPIES);
        copies.try_fold(true, |all, found| async move { Ok(all && found) }).await
    }

    async fn object(&self, path: Path) -> Result<bool> {
        let Some(bytes) = with_retries(|| self.from.get(&path)).await? else { return Ok(false) };
        with_retries(|| self.to.put(&path, bytes.clone())).await?;
        (self.progress)(bytes.len() as u64);
        Ok(true)
    }
}

async fn names(store: &Store, folder: &str) -> Result<BTreeSet<Path>> {
    let folder = Path::from(folder);
    Ok(with_retries(|| store.list(&folder))
        .await?
        .into_iter()
        .map(|object| object.location)
        .collect())
}

fn other_history() -> Error {
    Error::Conflict("that is an unfinished backup of another store: use an empty one".into())
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use cellsync_host::{Host, MemoryDisk};
    use object_store::memory::InMemory;
    use tokio::sync::Notify;

    use super::*;
    use crate::Tuning;
    use crate::api::Changes;
    use crate::audit::{Author, KeyId};
    use crate::node::Cloud;
    use crate::region::{Batch, Ticket, Write};

    fn empty(seed: u64) -> Arc<Context> {
        let host = Host::simulated(MemoryDisk::new(seed), seed);
        Context::new("node", host, Arc::new(InMemory::new()), Tuning::tiny())
    }

    /// A store whose one region has `count` slots.
    async fn written(seed: u64, count: u64) -> Cloud {
        let cloud = Cloud::alone(empty(seed), "/cache".into());
        cloud.prepare(&Control::default(), "north", None).await.unwrap();
        for since_slot in 0..count {
            let author = Author { key: KeyId::default(), action: crate::api::Action::Change };
            let request = cellsync_protocol::Digest::of_value(&since_slot);
            let batch = Batch::new(Changes::default(), None).unwrap();
            let write = Write::Change(Ticket { request, since_slot, author }, batch);
            cloud.region("north").write(write).await.unwrap();
        }
        cloud
    }

    #[tokio::test(start_paused = true)]
    async fn an_interrupted_backup_is_no_store_and_goes_on_from_where_it_stopped() {
        let (cloud, to, copied) = (written(1, 400).await, empty(2), AtomicU64::new(0));
        let halfway = Notify::new();
        let count = |_| {
            if copied.fetch_add(1, Relaxed) == 200 {
                halfway.notify_one();
            }
        };
        tokio::select! {
            biased;
            () = halfway.notified() => {}
            _ = back_up(&cloud.context, &to, &count) => panic!("it was not interrupted"),
        }
        assert!(check_not_unfinished(&to.store).await.is_err());
        let other = back_up(&written(3, 400).await.context, &to, &|_| ()).await;
        assert!(other.unwrap_err().to_string().contains("another store"));

        back_up(&cloud.context, &to, &count).await.unwrap();
        check_not_unfinished(&to.store).await.unwrap();
        let verified = Cloud::alone(to, "/cache".into()).verify().await.unwrap();
        assert_eq!((verified.slots, verified.faults), (401, Vec::<String>::new()));
        assert!(copied.load(Relaxed) < 420);
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_outlasts_minutes_of_throttling_but_not_of_other_failures() {
        for (answer, outlasts) in [("<Code>SlowDown</Code>", true), ("connection refused", false)] {
            let end = tokio::time::Instant::now() + Duration::from_secs(180);
            let call = || async move {
                let error = object_store::Error::Generic { store: "S3", source: answer.into() };
                if tokio::time::Instant::now() < end { Err(error.into()) } else { Ok(()) }
            };
            assert_eq!(with_retries(call).await.is_ok(), outlasts);
        }
    }
}
