//! Steps that meet damage which no check has found, or what an earlier step has left behind.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use cellsync_host::MemoryDisk;
use cellsync_protocol::{Resource, Step};
use cellsync_replica::{Bundle, Error, Replica, Result, Sink, Source};
use futures::TryStreamExt;
use futures::executor::block_on;

use crate::origin::{Origin, collection};
use crate::{assert_holds, in_step_with, open, take};

/// Tries a step, and then comparisons as a sync would, with its upkeep of known damage before each.
fn take_with_retries(replica: &mut Replica, mut step: Step, origin: &Origin) {
    for _ in 0..3 {
        if take(replica, step, origin).is_ok() && replica.view().complete {
            return;
        }
        while replica.view().snapshot.is_damaged() {
            replica.maintain().unwrap();
        }
        step = origin.comparison();
    }
}

#[test]
fn damage_that_a_commit_meets_is_mended_wherever_the_daily_check_stands() {
    let mut origin = Origin::new(0..1500);
    let (whole, mut replica) = in_step_with(&origin);
    // The check has passed most of the blobs.
    let steps = (1..).find(|_| replica.scrub(1).unwrap()).unwrap();
    (1..steps).for_each(|_| assert!(!replica.scrub(1).unwrap()));
    let step = origin.publish(7..8, 1500..1501, false);
    let files = whole.files().into_iter().filter(|&(_, size)| size > 0);
    for ((path, size), place) in files.flat_map(|file| std::iter::repeat(file).zip(0..20)) {
        let disk = whole.copy(place);
        disk.flip_bit(&path, 8 * size * place / 20 + 3).unwrap();
        let mut replica = open(&disk);
        take_with_retries(&mut replica, step.clone(), &origin);
        assert_eq!(replica.view().manifest.as_ref(), Some(&origin.manifest), "{path:?} at {place}");
    }
}

/// Serves an origin's table, and is cut at any other request.
struct OnlyTable<'a>(&'a Origin);

#[async_trait::async_trait]
impl Source for OnlyTable<'_> {
    async fn read(&self, resource: &Resource, offset: u64, sink: &mut Sink<'_>) -> Result<()> {
        match resource {
            Resource::Table { .. } => self.0.read(resource, offset, sink).await,
            _ => Err(Error::Source("cut".into())),
        }
    }
}

#[test]
fn a_table_that_another_history_left_staged_is_not_believed() {
    let (ours, other) = (Arc::new(Origin::new(0..3)), Origin::new(100..400));
    let sections =
        Bundle::sections(collection(), "r".into(), ours.manifest.clone(), None, ours.clone());
    let file = block_on(sections.try_collect::<Vec<_>>()).unwrap().concat();
    let bundle = Bundle::open(file.into()).unwrap();
    let mut replica = open(&MemoryDisk::new(1));
    block_on(replica.begin(ours.comparison()).unwrap().next(&OnlyTable(&other))).unwrap_err();

    take(&mut replica, bundle.step(), &bundle).unwrap();
    assert_holds(&replica, &ours);
}

#[test]
fn no_record_is_installed_from_another_history_with_the_same_version() {
    let (ours, other) = (Origin::new(0..300), Origin::new(300..600));
    let mut replica = open(&MemoryDisk::new(1));
    take(&mut replica, ours.comparison(), &other).unwrap_err();
    assert_eq!(replica.view().snapshot.count(), 0);
}

/// Serves only an origin's newest version, and only until its bytes are used up.
struct Visit<'a> {
    origin: &'a Origin,
    bytes_left: AtomicUsize,
}

#[async_trait::async_trait]
impl Source for Visit<'_> {
    async fn read(&self, resource: &Resource, offset: u64, sink: &mut Sink<'_>) -> Result<()> {
        if resource.version().is_some_and(|version| version != self.origin.manifest.version) {
            return Err(Error::Gone);
        }
        let mut limited = |bytes: &[u8]| {
            let passed = bytes.len().min(self.bytes_left.load(Relaxed));
            self.bytes_left.fetch_sub(passed, Relaxed);
            sink(&bytes[..passed])?;
            if passed < bytes.len() { Err(Error::Source("offline".into())) } else { Ok(()) }
        };
        self.origin.read(resource, offset, &mut limited).await
    }
}

/// Goes on with the pending step, and then towards the newest version. Says whether it got there.
fn visit(replica: &mut Replica, origin: &Origin, bytes: usize) -> bool {
    let source = Visit { origin, bytes_left: bytes.into() };
    let steps = replica.pending().cloned().into_iter().chain([origin.comparison()]);
    for step in steps {
        let download = replica.begin(step).unwrap();
        match block_on(download.finish(&source, |part| std::future::ready(replica.install(part)))) {
            Ok(()) => return true,
            Err(Error::Gone) => replica.abandon(),
            Err(Error::Source(_)) => return false,
            Err(error) => panic!("{error}"),
        }
    }
    false
}

#[test]
fn short_visits_add_up_though_each_finds_the_last_ones_version_gone() {
    for (is_first, flips_bits) in [(false, false), (true, false), (false, true)] {
        let mut origin = Origin::new(0..100);
        let disk = if is_first { MemoryDisk::new(1) } else { in_step_with(&origin).0 };
        origin.publish(0..10, 100..2100, false);
        origin.bytes_sent.store(0, Relaxed);
        in_step_with(&origin);
        // Less than the anchors, or the lists of members, take alone.
        let bytes = origin.bytes_sent.load(Relaxed) / 12;
        let arrives = (0..60).any(|day| {
            if day % 4 == 0 {
                origin.publish(10 + day..11 + day, 3000 + day..3001 + day, false);
            } else {
                origin.publish(0..0, 0..0, false);
            }
            let staged = disk.files().into_iter().rfind(|file| file.0.starts_with("/r/staging"));
            if let Some((path, size)) = staged.filter(|file| flips_bits && file.1 > 0) {
                disk.flip_bit(&path, 4 * size).unwrap();
            }
            visit(&mut open(&disk), &origin, bytes)
        });
        assert!(arrives, "first: {is_first}, flips: {flips_bits}");
        assert_holds(&open(&disk), &origin);
        assert!(disk.files().iter().all(|file| !file.0.starts_with("/r/staging")));
    }
}
