//! Copying a store that is in use, so that the copy is whole.
//!
//! Whatever an object refers to was stored before it. So it is enough to copy what refers before
//! what is referred to: the audit, the control log, then each of its regions' editions, log and
//! blobs, and last the epochs. A copy in any other order can have a region or an edition whose log
//! is missing.
//!
//! These objects never change, so a copy that was interrupted goes on by skipping those that it has.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cellsync_store::context::Context;
use cellsync_store::log::{Floor, Log};
use cellsync_store::{Store, numbered, with_retries};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;
use object_store::path::Path;

use super::Node;
use super::clock::UNKNOWN_TIME;
use super::restore::RESTORED_VERSION;
use crate::control::Control;
use crate::{Error, Result};

/// It is in a copy from its start to its end, and names the collection that is being copied.
const UNFINISHED: &str = "unfinished-backup";
const REQUESTS: &str = "requests";
/// How long a copy waits for the first writes of regions that an earlier release has just named.
const FIRST_WRITES: Duration = Duration::from_secs(10);
const PARALLEL_COPIES: usize = 8;
/// How often a copy starts again because what it was copying got collected.
const ATTEMPTS: usize = 5;
const PAUSE: Duration = Duration::from_millis(500);

/// Copies all that a store can't do without to an empty one, or finishes such a copy.
pub(crate) async fn back_up(
    from: &Arc<Context>,
    to: &Arc<Context>,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<()> {
    let copier = Copier { from: &from.store, to: &to.store, progress };
    copier.begin(collection_id(&read_control(from).await?)).await?;

    // A note is removed once the audit's log has it.
    copier.folder("audit/notes").await?;
    copier.group(&["audit".into()], &[]).await?;
    loop {
        copier.group(&["control".into()], &[]).await?;
        let control = read_control(to).await?;
        copier.regions(&control).await?;
        copier.group(&["epochs".into()], &["tls".into()]).await?;
        // The regions' logs rest on these two, each of which changes only a few times ever.
        let newest = read_control(from).await?;
        if collection_id(&newest) == collection_id(&control)
            && from.store.format() <= to.store.format()
        {
            break;
        }
    }
    copier.folder(REQUESTS).await?;
    copier.objects(vec![RESTORED_VERSION.into(), UNKNOWN_TIME.into()]).await?;
    with_retries(|| to.store.mark_unrestored()).await?;
    let mark = Path::from(UNFINISHED);
    if with_retries(|| to.store.get(&mark)).await?.is_none() {
        with_retries(|| to.store.put_value(&mark, &None::<u64>)).await?;
        return Err(Error::Unavailable("the copy was emptied meanwhile: run this again".into()));
    }
    with_retries(|| to.store.delete(&mark)).await
}

impl Node {
    /// Does to this node's store what [`StoreAt::back_up`](crate::StoreAt::back_up) does.
    pub async fn back_up(&self, to: Arc<dyn ObjectStore>) -> Result<()> {
        let from = &self.cloud.context;
        let to = Context::new("backup", from.host.clone(), to, from.tuning.clone());
        back_up(from, &to, &|_| ()).await
    }
}

async fn read_control(context: &Arc<Context>) -> Result<Control> {
    let log = Log::<Control>::new(context.clone(), "control".into());
    Ok(with_retries(|| log.refresh()).await?.state.clone())
}

fn collection_id(control: &Control) -> Option<u64> {
    control.collection().map(|collection| collection.id)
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
            Some(id) if id.is_none() || id == collection_id => Ok(()),
            Some(_) => Err(other_history()),
            None if with_retries(|| self.to.is_empty(&root)).await? => {
                with_retries(|| self.to.put_value(&mark, &collection_id)).await
            }
            None => Err(Error::Conflict("a backup needs an empty folder or prefix".into())),
        }
    }

    async fn regions(&self, control: &Control) -> Result<()> {
        // Old ones before the logs, as they may expire meanwhile, and new ones after.
        self.folder("uploads").await?;
        let deadline = tokio::time::Instant::now() + FIRST_WRITES;
        for region in &control.regions {
            let (published, log) = (format!("published/{region}"), format!("regions/{region}"));
            // A name with no log would pass for damage.
            let slots = Path::from(format!("{log}/slots"));
            while tokio::time::Instant::now() < deadline
                && with_retries(|| self.from.is_empty(&slots)).await?
            {
                tokio::time::sleep(PAUSE).await;
            }
            self.object(&Path::from(format!("{log}/acknowledged"))).await?;
            self.folder(&format!("{log}/read")).await?;
            let logs = [format!("{published}/editions"), log.clone()];
            let folders = [
                format!("{log}/marks"),
                format!("{published}/staged"),
                format!("{published}/blobs"),
            ];
            self.group(&logs, &folders).await?;
        }
        self.folder("uploads").await.map(drop)
    }

    /// Copies `logs` and then `folders`, and again if any of the logs was collected meanwhile.
    async fn group(&self, logs: &[String], folders: &[String]) -> Result<()> {
        for log in logs {
            self.check_same_history(log).await?;
        }
        for _ in 0..ATTEMPTS {
            let floors = self.floors(logs).await?;
            let mut whole = self.objects(floors.clone()).await?.is_empty();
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

    /// Refuses to go on with a copy of `log` that the store doesn't continue, as when that has been
    /// put back to a backup since the copy was interrupted. A slot stands for all before it.
    async fn check_same_history(&self, log: &str) -> Result<()> {
        let floors = format!("{log}/floors");
        let mut is_same =
            names(self.to, &floors).await?.last() <= names(self.from, &floors).await?.last();
        let folder = format!("{log}/slots");
        if let Some(last) = names(self.to, &folder).await?.pop_last() {
            let copy = with_retries(|| self.to.get(&last)).await?;
            let original = with_retries(|| self.from.get(&last)).await?;
            let floor = Floor::new(self.from.clone(), &log.into());
            is_same &= original == copy
                || last < numbered(&folder.into(), with_retries(|| floor.read()).await?);
        }
        if is_same { Ok(()) } else { Err(other_history()) }
    }

    async fn log(&self, log: &str) -> Result<bool> {
        let folder = format!("{log}/slots");
        let copied = names(self.to, &folder).await?;
        let floor = Floor::new(self.from.clone(), &log.into());
        let floor = with_retries(|| floor.read()).await?;
        let folder = Path::from(folder);
        let checkpoints = format!("{log}/checkpoints");
        let mut has_checkpoints = self.folder(&checkpoints).await?;
        // A listing may miss both the checkpoints that are replaced while it runs, and the new ones.
        if floor > 1 {
            let newest = names(self.to, &checkpoints).await?.pop_last();
            has_checkpoints &= newest >= Some(numbered(&checkpoints.into(), floor));
        }
        // A listing may miss a slot that was created while it ran, and yet show the next.
        let last = with_retries(|| self.from.list_numbers(&folder)).await?.pop().unwrap_or(0);
        let slots = (floor..=last).map(|number| numbered(&folder, number));
        let missing = self.objects(slots.filter(|slot| !copied.contains(slot)).collect()).await?;
        self.folder(&format!("{log}/stripes")).await?;
        Ok(missing.is_empty() && has_checkpoints)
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
        let (all, mut copied) =
            tokio::try_join!(biased; names(self.from, folder), names(self.to, folder))?;
        // These are named after a slot that may not have been copied, and so be of another history.
        if folder.ends_with("/checkpoints") || folder.ends_with("/marks") {
            copied.clear();
        }
        let (mut missing, mut is_whole) = (Vec::from_iter(all.difference(&copied).cloned()), true);
        for _ in 0..ATTEMPTS {
            missing = self.objects(missing).await?;
            if missing.is_empty() {
                return Ok(is_whole);
            }
            // A store that is away for a moment may say that objects are missing which it has.
            let listed = names(self.from, folder).await?;
            is_whole &= missing.extract_if(.., |path| !listed.contains(path)).count() == 0;
        }
        Ok(false)
    }

    /// Copies `paths`, and returns those that are missing.
    async fn objects(&self, paths: Vec<Path>) -> Result<Vec<Path>> {
        let copy = |path: Path| async move { Ok((!self.object(&path).await?).then_some(path)) };
        let copies = stream::iter(paths).map(copy).buffer_unordered(PARALLEL_COPIES);
        copies.try_filter_map(|missing| async move { Ok(missing) }).try_collect().await
    }

    async fn object(&self, path: &Path) -> Result<bool> {
        let Some(bytes) = with_retries(|| self.from.get(path)).await? else { return Ok(false) };
        with_retries(|| self.to.put(path, bytes.clone())).await?;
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
    use std::sync::atomic::AtomicU64;
    use std::sync::atomic::Ordering::Relaxed;

    use cellsync_admin::Changes;
    use cellsync_host::{Host, MemoryDisk};
    use cellsync_region::{Author, Batch, KeyId, Ticket, Write};
    use object_store::memory::InMemory;
    use tokio::sync::Notify;

    use super::*;
    use crate::Tuning;
    use crate::node::Cloud;

    fn empty(seed: u64) -> Arc<Context> {
        let host = Host::simulated(MemoryDisk::new(seed), seed);
        Context::new("node", host, Arc::new(InMemory::new()), Tuning::tiny())
    }

    /// A store whose one region has `count` writes.
    async fn written(seed: u64, count: u64) -> Cloud {
        let cloud = Cloud::alone(empty(seed), "/cache".into());
        cloud.prepare(&Control::default(), "north", None).await.unwrap();
        for since_slot in 0..count {
            let author = Author { key: KeyId::default(), action: cellsync_admin::Action::Change };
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
        assert_eq!((verified.slots, verified.faults), (402, Vec::<String>::new()));
        assert!(copied.load(Relaxed) < 420);
    }

    /// Starts a backup, and lets it go on only once `meanwhile` has run after its 50th object.
    async fn back_up_around(
        from: &Cloud,
        to: &Arc<Context>,
        meanwhile: impl Future<Output = bool>,
    ) {
        let (copied, halfway) = (AtomicU64::new(0), Notify::new());
        let count = |_| {
            if copied.fetch_add(1, Relaxed) == 50 {
                halfway.notify_one();
            }
        };
        let mut backup = std::pin::pin!(back_up(&from.context, to, &count));
        tokio::select! {
            biased;
            () = halfway.notified() => {}
            _ = &mut backup => panic!("it ended too soon"),
        }
        if meanwhile.await {
            backup.await.unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_interrupted_backup_is_not_finished_from_a_store_that_has_gone_back() {
        let (cloud, older, to) = (written(1, 10).await, empty(2), empty(3));
        back_up(&cloud.context, &older, &|_| ()).await.unwrap();
        for _ in 0..400 {
            cloud.region("north").write(Write::Pad).await.unwrap();
        }
        back_up_around(&cloud, &to, async { false }).await;
        let refusal = back_up(&older, &to, &|_| ()).await.unwrap_err();
        assert!(refusal.to_string().contains("another store"), "{refusal}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_region_that_is_made_during_a_backup_is_in_it_with_its_log_or_not_at_all() {
        let (cloud, to) = (written(1, 400).await, empty(2));
        let make_region = async {
            cloud.region("new").write(Write::FirstSettings(Default::default())).await.unwrap();
            cloud.prepare(&Control::default(), "new", None).await.is_ok()
        };
        back_up_around(&cloud, &to, make_region).await;
        let has_name = read_control(&to).await.unwrap().regions.contains("new");
        let has_log = !names(&to.store, "regions/new").await.unwrap().is_empty();
        assert_eq!(has_name, has_log);
    }

    #[tokio::test(start_paused = true)]
    async fn a_copy_that_is_emptied_on_the_way_is_not_finished() {
        let (cloud, to) = (written(1, 400).await, empty(2));
        let (copied, halfway) = (AtomicU64::new(0), Notify::new());
        let count = |_| {
            if copied.fetch_add(1, Relaxed) == 50 {
                halfway.notify_one();
            }
        };
        let empty_it = async {
            halfway.notified().await;
            to.store.delete_all(Vec::from_iter(names(&to.store, "").await?)).await
        };
        let (emptied, outcome) =
            tokio::join!(biased; empty_it, back_up(&cloud.context, &to, &count));
        assert!(emptied.is_ok() && outcome.is_err());
        assert!(check_not_unfinished(&to.store).await.is_err());
        back_up(&cloud.context, &to, &|_| ()).await.unwrap();
        let verified = Cloud::alone(to, "/cache".into()).verify().await.unwrap();
        assert_eq!((verified.slots, verified.faults), (402, Vec::<String>::new()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_backup_waits_for_the_first_write_of_a_region_that_has_only_its_name() {
        let (cloud, to) = (Cloud::alone(empty(1), "/cache".into()), empty(2));
        let name = |_: &Control| Ok(vec![crate::control::Edit::Region("north".into())]);
        cloud.edit(None, name).await.unwrap();
        let write = async {
            tokio::time::sleep(Duration::from_secs(2)).await;
            cloud.region("north").write(Write::Pad).await
        };
        tokio::try_join!(biased; back_up(&cloud.context, &to, &|_| ()), write).unwrap();
        assert!(!names(&to.store, "regions/north/slots").await.unwrap().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_outlasts_seconds_of_failures_but_not_minutes() {
        for (seconds, outlasts) in [(3, true), (60, false)] {
            let end = tokio::time::Instant::now() + Duration::from_secs(seconds);
            let call = || async move {
                let error = object_store::Error::Generic { store: "S3", source: "refused".into() };
                if tokio::time::Instant::now() < end { Err(error.into()) } else { Ok(()) }
            };
            assert_eq!(with_retries(call).await.is_ok(), outlasts);
        }
    }
}
