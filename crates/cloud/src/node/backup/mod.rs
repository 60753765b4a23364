//! Copying a store that is in use, so that the copy is whole.
//!
//! Whatever an object refers to was stored before it. So it is enough to copy what refers before
//! what is referred to: the audit, the control log, then each of its regions' editions, log and
//! blobs, and last the epochs. A copy in any other order can have a region or an edition whose log
//! is missing.
//!
//! These objects never change, so each [run] skips those that the copy has.

mod log_ends;
mod logs;
mod lost_tails;
mod objects;
mod run;
mod settle;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cellsync_store::context::Context;
use cellsync_store::log::{Floor, Log};
use cellsync_store::{AUTHORITY, Store, leading_number, numbered, with_retries};
use futures::future::RemoteHandle;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use log_ends::LogEnds;
use object_store::ObjectStore;
use object_store::path::Path;
use objects::Content;
use parking_lot::Mutex;
pub(super) use run::UNFINISHED_UPDATE;
pub(crate) use run::{
    Reading, check_expects_no_writes, check_first_run_finished, check_not_unfinished,
};
use run::{Run, Update, discard_unfinished_update};
use settle::Deferred;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::contents::{Kind, is_note};
use super::{Cloud, Node, authority};
use crate::control::Control;
use crate::requests::claims;
use crate::{Error, Result};

/// How long a copy waits for the first writes of regions that an earlier release has just named.
const FIRST_WRITES: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(500);
/// The regions, or other folders, whose listings are in memory at once.
const PARALLEL_REGIONS: usize = 32;
/// The objects that one task deletes.
const DELETED_AT_ONCE: usize = 1000;
/// How often a copy starts again because what it was copying got collected.
const ATTEMPTS: usize = 5;

/// Copies all that a store can't do without to an empty one, or brings such a copy up to date.
pub(crate) async fn back_up(
    from: &Arc<Context>,
    reading: &Reading,
    to: &Arc<Context>,
    cache: &std::path::Path,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<()> {
    // Not even a claim is written into what is no backup.
    let is_first = Run::is_first(&to.store).await?;
    if !is_first
        && with_retries(|| from.store.is_drill()).await?
        && !with_retries(|| to.store.is_drill()).await?
    {
        return Err(Error::Conflict(
            "the store is a drill's copy, in which every token is revoked, so it can't update a real \
             backup: check the order of the two stores, or use an empty folder or prefix"
                .into(),
        ));
    }
    let runs = async {
        let was_interrupted = Update::read(&to.store).await?.is_some();
        let copy = || Cloud::alone(to.clone(), cache.into());
        let run = || async { Box::pin(run_once(from, reading, &copy(), progress)).await };
        let outcome = match run().await {
            // The fault may have been in what the interrupted update had copied, which is discarded now.
            Err(Error::Conflict(_) | Error::Damaged(_)) if was_interrupted => run().await,
            outcome => outcome,
        };
        match outcome {
            Err(Error::Conflict(_))
                if !is_first && Box::pin(lost_tails::remove(from, &copy())).await? =>
            {
                run().await
            }
            outcome => outcome,
        }
    };
    let outcome = to.claiming(Box::pin(runs)).await;
    if is_first && matches!(outcome, Err(Error::Unavailable(_))) {
        _ = run::mark_if_emptied(&to.store).await;
    }
    outcome
}

async fn run_once(
    from: &Arc<Context>,
    reading: &Reading,
    copy: &Cloud,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<()> {
    let unanswered = usize::from(Update::read(&copy.context.store).await?.is_some()).into();
    let run = Run::begin(from, &copy.context).await?;
    let (to, room) = (&copy.context.store, Semaphore::new(objects::BYTES_UNDER_WAY as usize));
    let (deferred, claimed) = (Mutex::default(), &copy.context);
    let copier =
        Copier { from: &from.store, to, claimed, progress, run, room, deferred, unanswered };
    let copied = async {
        let control = copier.everything(from, &copy.context).await;
        reading.check_undisturbed().await?;
        control
    };
    let Some(last_backup) = copier.run.last_backup() else {
        copier.settle(copy, &copied.await?).await?;
        let faults = faults_of(&copy.context, &copy.cache).await?;
        copier.run.finish(to).await?;
        return report_damage(faults, from, &copy.cache).await;
    };
    let verified = async {
        let control = copied.await?;
        verify_news(copy, &control, last_backup).await.map(|()| control)
    };
    let refusal = match verified.await {
        Ok(control) => {
            copier.run.finish(to).await?;
            return copier.settle(copy, &control).await;
        }
        Err(refusal @ Error::Conflict(_)) => refusal,
        Err(Error::Damaged(fault)) => Error::damaged(format!(
            "{fault}, so the last backup stays as it was. Verify the store and the backup, or \
             copy the store with its damage to an empty folder or prefix"
        )),
        Err(error) => return Err(error),
    };
    copier.run.check_is_marked(to).await?;
    if matches!(refusal, Error::Damaged(_)) || copier.unanswered.load(Relaxed) > 0 {
        run::expect_late_writes(to, last_backup).await?;
    }
    discard_unfinished_update(to).await.and(Err(refusal))
}

/// All that `verify` finds wrong with a store.
async fn faults_of(store: &Arc<Context>, cache: &std::path::Path) -> Result<Vec<String>> {
    let cloud = Cloud::alone(store.clone(), cache.into());
    Ok(with_retries(|| Box::pin(cloud.verify())).await?.faults)
}

/// Fails if a first copy has any `faults`, unless it has them `from` a backup. That is being copied
/// for a restore, which mends them or stops.
async fn report_damage(
    faults: Vec<String>,
    from: &Arc<Context>,
    cache: &std::path::Path,
) -> Result<()> {
    let has_all = |theirs: Vec<String>| faults.iter().all(|fault| theirs.contains(fault));
    if faults.is_empty()
        || (from.store.is_unrestored().await? && has_all(faults_of(from, cache).await?))
    {
        faults.iter().for_each(|fault| tracing::warn!("{fault}"));
        return Ok(());
    }
    Err(Error::damaged(format!(
        "the copy is finished, but it is not whole: {}. Keep your earlier backups, and verify the store",
        faults.join("; ")
    )))
}

impl Node {
    /// Does to this node's store what [`StoreAt::back_up`](crate::StoreAt::back_up) does.
    pub async fn back_up(&self, to: Arc<dyn ObjectStore>) -> Result<()> {
        let from = &self.cloud.context;
        let to = Context::new("backup", from.host.clone(), to, from.tuning.clone());
        let reading = Reading::begin(&from.store).await?;
        back_up(from, &reading, &to, &self.cloud.cache.with_file_name("backup"), &|_| ()).await
    }
}

/// Reads back what an update has added to the logs, and to each region's newest version.
async fn verify_news(copy: &Cloud, control: &Control, last_backup: &LogEnds) -> Result<()> {
    let first = |log: &str| last_backup.slot(log) + 1;
    with_retries(|| copy.control.verify_from(first("control"), |_| Vec::new())).await?;
    with_retries(|| copy.audit.log.verify_from(first("audit"), |_| Vec::new())).await?;
    if control.collection().is_some() {
        let publisher = &copy.vectors(control)?.publisher;
        with_retries(|| publisher.verify_epochs_from(first("epochs"))).await?;
    }
    let uploads = &Arc::new(Mutex::default());
    let verify = |name: String| async move {
        let (region, slot, uploads) = (copy.region(&name), first(&log_of(&name)), uploads.clone());
        on_any_core(async move { region.verify_from(slot, &uploads).await }).await?;
        if control.collection().is_some() {
            let (served, edition) = (copy.served(control, &name)?, first(&editions_of(&name)));
            on_any_core(async move { served.publication.verify_from(edition).await }).await?;
        }
        copy.check_publishable(control, &name).await
    };
    for_each(control.regions.clone(), |name| with_retries(move || verify(name.clone()))).await
}

/// It reads past damage, which a first run takes along and an update's own check finds.
async fn read_control(context: &Arc<Context>) -> Result<Control> {
    let log = Log::<Control>::new(context.clone(), "control".into());
    with_retries(|| log.readable_state()).await
}

fn collection_id(control: &Control) -> Option<u64> {
    control.collection().map(|collection| collection.id)
}

pub(super) fn log_of(region: &str) -> String {
    format!("regions/{region}")
}

pub(super) fn editions_of(region: &str) -> String {
    format!("published/{region}/editions")
}

fn other_store() -> Error {
    Error::Conflict(
        "that is a backup of another store, or of a history that this one doesn't continue: use an \
         empty folder or prefix"
            .into(),
    )
}

/// Runs `work` as a task, which ends if the result is dropped. Signing, hashing and parsing a day's
/// objects would take one core for over an hour.
fn on_any_core<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> RemoteHandle<T> {
    let (task, outcome) = work.remote_handle();
    tokio::spawn(task);
    outcome
}

/// Does `work` for several items at a time.
fn for_each<T, F: Future<Output = Result<()>>>(
    items: impl IntoIterator<Item = T>,
    work: impl FnMut(T) -> F,
) -> impl Future<Output = Result<()>> {
    stream::iter(Vec::from_iter(items)).map(work).buffer_unordered(PARALLEL_REGIONS).try_collect()
}

async fn delete_many(store: &Store, paths: impl IntoIterator<Item = Path>) -> Result<()> {
    let paths = Vec::from_iter(paths);
    let batches = Vec::from_iter(paths.chunks(DELETED_AT_ONCE).map(<[Path]>::to_vec));
    for_each(batches, |batch| with_retries(move || store.delete_all(batch.clone()))).await
}

struct Copier<'a> {
    from: &'a Store,
    to: &'a Store,
    /// What holds the claim on `to`.
    claimed: &'a Arc<Context>,
    progress: &'a (dyn Fn(u64) + Sync),
    run: Run,
    /// In bytes, for the objects that are under way.
    room: Semaphore,
    deferred: Mutex<Deferred>,
    /// The writes that have had no answer. A run that was interrupted counts as one.
    unanswered: AtomicUsize,
}

impl Copier<'_> {
    /// Returns the control state that the copy ends up with.
    async fn everything(&self, from: &Arc<Context>, to: &Arc<Context>) -> Result<Control> {
        // A note is removed once the audit's log has it.
        let notes = self.list_both("audit/notes".into()).await?;
        self.deferred.lock().gone_audit_notes = notes.only_copied().collect();
        self.defer_notes(notes.stored.into_keys().collect()).await?;
        // So is a revocation, once the control log has it.
        for folder in Kind::Notes.names() {
            let notes = self.list_both(folder.into()).await?;
            self.note_obsolete(notes.only_copied().filter(is_note));
            self.defer_notes(notes.stored.into_keys().filter(is_note).collect()).await?;
        }
        self.lone_log("audit").await?;
        let control = loop {
            self.lone_log("control").await?;
            let control = read_control(to).await?;
            self.regions(self.region_names(to, &control).await?).await?;
            self.lone_log("epochs").await?;
            // The regions' logs rest on these two, each of which changes only a few times ever.
            let newest = read_control(from).await?;
            if collection_id(&newest) == collection_id(&control)
                && newest.history().is_some() == control.history().is_some()
            {
                break control;
            }
        };
        self.claims(from).await?;
        if let Some((_, newer)) = self.changed_note(AUTHORITY.into()).await? {
            with_retries(|| authority::set_aside(self.to)).await?;
            with_retries(|| authority::replace(self.to, newer.clone())).await?;
        }
        if let Err(Error::Damaged(fault)) = authority::check_not_lost(self.from).await {
            tracing::warn!("{fault}");
        }
        with_retries(|| authority::copy_marks(self.from, self.to)).await?;
        for name in Kind::Mark.names() {
            if let Some(note) = self.changed_note(name.into()).await? {
                self.put_note(note).await?;
            }
        }
        Ok(control)
    }

    /// Those that the `copy`'s `control` state names. Past damage that may be too few.
    async fn region_names(
        &self,
        copy: &Arc<Context>,
        control: &Control,
    ) -> Result<BTreeSet<String>> {
        let log = Log::<Control>::new(copy.clone(), "control".into());
        let mut names = BTreeSet::from_iter(control.regions.iter().cloned());
        match with_retries(|| log.refresh()).await {
            Err(Error::Damaged(_)) => names.extend(self.subfolders(&"regions".into()).await?),
            read => drop(read?),
        }
        Ok(names)
    }

    async fn regions(&self, names: BTreeSet<String>) -> Result<()> {
        // Old uploads come before the logs, as they may expire meanwhile, and new ones after.
        for_each(self.periods("uploads").await?, |period| async move {
            let gone = self.uploads(period).await?;
            self.deferred.lock().gone_uploads.extend((!gone.is_empty()).then_some((period, gone)));
            Ok(())
        })
        .await?;
        let deadline = Instant::now() + FIRST_WRITES;
        for_each(names, |name| self.region(name, deadline)).await?;
        let periods = self.periods("uploads").await?;
        for_each(periods, |period| async move { self.uploads(period).await.map(drop) }).await
    }

    /// Copies a period's objects of uploads, and returns those that only the copy has.
    async fn uploads(&self, period: u64) -> Result<Vec<Path>> {
        let folder = numbered(&"uploads".into(), period).into();
        Ok(self.folder(folder, Content::Frames).await?.only_copied().collect())
    }

    async fn region(&self, name: String, deadline: Instant) -> Result<()> {
        self.run.check_is_marked(self.to).await?;
        let log = log_of(&name);
        // A name with no log would pass for damage.
        let slots = Path::from(format!("{log}/slots"));
        while Instant::now() < deadline && with_retries(|| self.from.is_empty(&slots)).await? {
            sleep(PAUSE).await;
        }
        self.defer_notes(vec![format!("{log}/acknowledged").into()]).await?;
        let conflicts = self.folder(format!("{log}/conflicts"), Content::Sealed).await?;
        let copy_referred = || async {
            let marks = self.list_named_after_slots(&log, "marks").await?;
            self.copy_new(&marks, Content::Sealed).await?;
            let staged = self.folder(format!("published/{name}/staged"), Content::Sealed).await?;
            let blobs = self.folder(format!("published/{name}/blobs"), Content::Bulk).await?;
            if [marks, staged, blobs].iter().any(|it| it.only_copied().next().is_some()) {
                self.deferred.lock().to_sweep.insert(name.clone());
            }
            Ok(())
        };
        self.logs_and(&[editions_of(&name), log.clone()], copy_referred).await?;
        // A conflict goes with its slot, so the store has lost any other that it lacks.
        if conflicts.only_copied().next().is_some() {
            let floor = Floor::new(self.to.clone(), &log.into());
            let floor = with_retries(|| floor.read()).await?;
            self.note_obsolete(
                conflicts.only_copied().filter(|it| leading_number(it) < Some(floor)),
            );
        }
        Ok(())
    }

    /// Reads notes now, which the copy takes once the run has succeeded.
    async fn defer_notes(&self, paths: Vec<Path>) -> Result<()> {
        for_each(paths, |path| async move {
            let note = self.changed_note(path).await?;
            self.deferred.lock().notes.extend(note);
            Ok(())
        })
        .await
    }

    async fn claims(&self, from: &Context) -> Result<()> {
        for period in self.periods("requests").await? {
            let folder = &numbered(&"requests".into(), period);
            for_each(self.subfolders(folder).await?, |part| async move {
                let listings = self.folder(format!("{folder}/{part}"), Content::Note).await?;
                if claims::has_expired(from, period) {
                    self.note_obsolete(listings.only_copied());
                }
                Ok(())
            })
            .await?;
        }
        Ok(())
    }

    async fn periods(&self, folder: &str) -> Result<Vec<u64>> {
        let names = self.subfolders(&folder.into()).await?;
        Ok(names.iter().filter_map(|name| name.parse().ok()).collect())
    }

    /// The folders that the store or the copy has in `folder`.
    async fn subfolders(&self, folder: &Path) -> Result<BTreeSet<String>> {
        let stored = with_retries(|| self.from.list_folders(folder)).await?;
        let copied = with_retries(|| self.to.list_folders(folder)).await?;
        Ok(stored.into_iter().chain(copied).collect())
    }
}
