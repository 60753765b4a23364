use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use cellsync_admin::Changes;
use cellsync_host::{Host, MemoryDisk};
use cellsync_region::{Author, Batch, KeyId, Ticket, Write};
use object_store::memory::InMemory;
use tokio::sync::Notify;

use super::*;
use crate::Tuning;

async fn back_up(
    from: &Arc<Context>,
    to: &Arc<Context>,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<()> {
    super::back_up(from, &Reading::begin(&from.store).await?, to, "/cache".as_ref(), progress).await
}

async fn names(store: &Store, folder: &str) -> Result<BTreeSet<Path>> {
    Ok(objects::list(store, folder).await?.into_keys().collect())
}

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
async fn back_up_around(from: &Cloud, to: &Arc<Context>, meanwhile: impl Future<Output = bool>) {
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
    let (emptied, outcome) = tokio::join!(biased; empty_it, back_up(&cloud.context, &to, &count));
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

/// A store whose backup was being updated with 400 writes and a new region, when that was killed.
async fn with_interrupted_update() -> (Cloud, Arc<Context>, BTreeSet<Path>) {
    let (cloud, to) = (written(1, 10).await, empty(2));
    back_up(&cloud.context, &to, &|_| ()).await.unwrap();
    let last_backup = names(&to.store, "").await.unwrap();
    cloud.prepare(&Control::default(), "new", None).await.unwrap();
    for _ in 0..400 {
        cloud.region("north").write(Write::Pad).await.unwrap();
    }
    cloud.region("north").log().collect(100).await.unwrap();
    back_up_around(&cloud, &to, async { false }).await;
    assert!(names(&to.store, "").await.unwrap().len() > last_backup.len() + 50);
    (cloud, to, last_backup)
}

#[tokio::test(start_paused = true)]
async fn a_backup_with_an_interrupted_update_is_verified_and_copied_as_it_was_before() {
    let ((_, to, last_backup), again) = (with_interrupted_update().await, empty(3));
    back_up(&to, &again, &|_| ()).await.unwrap();
    assert_eq!(names(&again.store, "").await.unwrap(), last_backup);
    let verified = Cloud::alone(to, "/cache".into()).verify().await.unwrap();
    assert_eq!((verified.slots, verified.faults), (12, Vec::<String>::new()));
}

#[tokio::test(start_paused = true)]
async fn no_node_starts_on_an_interrupted_update_until_that_is_discarded() {
    let (_, to, last_backup) = with_interrupted_update().await;
    assert!(check_not_unfinished(&to.store).await.is_err());
    // The killed run's claim stays until a command takes it over.
    let claim = names(&to.store, "claim").await.unwrap();
    assert_eq!(claim.len(), 1);
    discard_unfinished_update(&to.store).await.unwrap();
    assert_eq!(names(&to.store, "").await.unwrap(), &last_backup | &claim);
}

#[tokio::test(start_paused = true)]
async fn a_reader_of_a_backup_fails_if_an_update_has_come_between() {
    let (cloud, to) = (written(1, 10).await, empty(2));
    back_up(&cloud.context, &to, &|_| ()).await.unwrap();
    let reading = Reading::begin(&to.store).await.unwrap();
    reading.check_undisturbed().await.unwrap();
    back_up(&cloud.context, &to, &|_| ()).await.unwrap();
    assert!(reading.check_undisturbed().await.is_err());
}
