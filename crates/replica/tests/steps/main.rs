//! A replica reaches each version exactly, by every route, through cuts, crashes and damage.

mod first;
mod leaves;
mod mending;
mod origin;
mod planes;
mod proxy;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use cellsync_host::{Fault, MemoryDisk};
use cellsync_protocol::{Step, WireError};
use cellsync_replica::{Bundle, Error, Replica, Result, Source};
use futures::TryStreamExt;
use futures::executor::block_on;
use origin::{Origin, collection, space};

fn open(disk: &Arc<MemoryDisk>) -> Replica {
    Replica::open(disk.clone(), Path::new("/r"), space()).unwrap()
}

fn take(replica: &mut Replica, step: Step, source: &dyn Source) -> Result<()> {
    let mut download = replica.begin(step)?;
    loop {
        let part = match block_on(download.next(source)) {
            Err(Error::Source(_)) => continue,
            part => part?,
        };
        let is_last = part.is_last();
        replica.install(part)?;
        if is_last {
            return Ok(());
        }
    }
}

fn in_step_with(origin: &Origin) -> (Arc<MemoryDisk>, Replica) {
    let disk = MemoryDisk::new(1);
    let mut replica = open(&disk);
    take(&mut replica, origin.comparison(), origin).unwrap();
    origin.records_sent.store(0, Relaxed);
    (disk, replica)
}

#[track_caller]
fn assert_holds(replica: &Replica, origin: &Origin) {
    let view = replica.view();
    assert_eq!((view.manifest.as_ref(), view.complete), (Some(&origin.manifest), true));
    assert_eq!(view.snapshot.count(), origin.all().len());
    for record in origin.all() {
        assert_eq!(view.snapshot.get(record.id), Some(record.into()));
    }
}

#[test]
fn cuts_at_any_byte_cost_no_byte_twice() {
    let bytes_for = |cut_after| {
        let mut origin = Origin::new(0..150);
        origin.cut_after = cut_after;
        let (_, mut replica) = in_step_with(&origin);
        assert_holds(&replica, &origin);
        let step = origin.publish(0..20, 150..170, true);
        take(&mut replica, step, &origin).unwrap();
        assert_holds(&replica, &origin);
        origin.bytes_sent.into_inner()
    };
    let uncut = bytes_for(usize::MAX);
    for cut_after in [1, 7, 100] {
        assert_eq!(bytes_for(cut_after), uncut);
    }
}

#[test]
fn a_first_download_claims_no_version_until_its_end_and_keeps_its_progress() {
    let mut origin = Origin::new(0..400);
    let disk = MemoryDisk::new(1);
    let mut replica = open(&disk);
    let part = block_on(replica.begin(origin.comparison()).unwrap().next(&origin)).unwrap();
    replica.install(part).unwrap();
    let view = replica.view();
    assert!(view.snapshot.count() > 0 && view.manifest.is_none() && !view.complete);

    disk.lose_power();
    let mut replica = open(&disk);
    assert_eq!(replica.pending(), Some(&origin.comparison()));
    origin.publish(0..0, 400..410, true);
    take(&mut replica, origin.comparison(), &origin).unwrap();
    assert_holds(&replica, &origin);
    assert_eq!(origin.records_sent.into_inner(), 410);
}

#[test]
fn an_unreadable_sector_in_a_staged_download_costs_only_that_download() {
    let mut origin = Origin::new(0..100);
    let (disk, mut replica) = in_step_with(&origin);
    let step = origin.publish(0..0, 100..300, false);
    origin.cut_after = 500;
    assert!(block_on(replica.begin(step.clone()).unwrap().next(&origin)).is_err());
    let staged = disk.files().into_iter().find(|(path, _)| path.starts_with("/r/staging"));
    disk.break_sector(&staged.unwrap().0, 0).unwrap();
    take(&mut replica, step, &origin).unwrap();
    assert_holds(&replica, &origin);
}

#[test]
fn a_long_absence_fetches_only_the_records_that_are_new() {
    let mut origin = Origin::new(0..300);
    let (_, mut replica) = in_step_with(&origin);
    for week in 0..13 {
        origin.publish(week * 10..week * 10 + 10, 300 + week * 15..315 + week * 15, true);
    }
    let part = block_on(replica.begin(origin.comparison()).unwrap().next(&origin)).unwrap();
    assert!(part.is_last(), "a replica that has a version goes to the next in one commit");
    replica.install(part).unwrap();
    assert_holds(&replica, &origin);
    assert_eq!(origin.records_sent.into_inner(), 13 * 15);
}

#[test]
fn a_comparison_costs_what_differs_and_after_a_retrain_a_few_bits_a_record() {
    let bytes_for = |records, retrain| {
        let mut origin = Origin::new(0..records);
        let (_, mut replica) = in_step_with(&origin);
        origin.publish(0..20, records..records + 20, retrain);
        origin.bytes_sent.store(0, Relaxed);
        take(&mut replica, origin.comparison(), &origin).unwrap();
        assert_holds(&replica, &origin);
        assert_eq!(origin.records_sent.into_inner(), 20);
        origin.bytes_sent.into_inner()
    };
    let (small, large) = (bytes_for(1000, false), bytes_for(5000, false));
    assert!(large < small + 2000, "{small} bytes for 1,000 records, and {large} for 5,000");
    let regrouped = bytes_for(5000, true);
    assert!(regrouped < large + 4000, "{regrouped} bytes with a retrain, and {large} without");
}

#[test]
fn a_comparison_in_which_every_record_differs_gives_up_its_sketch_for_lists() {
    let mut origin = Origin::new(0..1000);
    let (_, mut replica) = in_step_with(&origin);
    let whole = origin.bytes_sent.swap(0, Relaxed);
    origin.publish(0..1000, 1000..2000, false);
    take(&mut replica, origin.comparison(), &origin).unwrap();
    assert_holds(&replica, &origin);
    assert!(origin.bytes_sent.into_inner() < whole + 20 * 1000);
}

#[test]
fn power_lost_at_any_write_leaves_one_whole_version() {
    for (retrain, compare) in [(false, false), (true, false), (true, true)] {
        let (old, mut new) = (Origin::new(0..100), Origin::new(0..100));
        let (before, _) = in_step_with(&old);
        let by_pack = new.publish(0..30, 100..130, retrain);
        let step = if compare { new.comparison() } else { by_pack };
        for writes in 0.. {
            let disk = before.copy(writes);
            let mut replica = open(&disk);
            disk.inject(writes, Fault::PowerLoss);
            let returned = take(&mut replica, step.clone(), &new).is_ok();
            let struck = disk.is_halted();
            disk.restart();
            disk.lose_power();

            let mut replica = open(&disk);
            if !returned && replica.view().manifest.as_ref() == Some(&old.manifest) {
                assert_holds(&replica, &old);
                take(&mut replica, step.clone(), &new).unwrap();
            }
            assert_holds(&replica, &new);
            if !struck {
                break;
            }
        }
    }
}

#[test]
fn a_pack_that_does_not_fit_changes_nothing_and_gives_way_to_comparing() {
    let (old, mut new) = (Origin::new(0..100), Origin::new(0..100));
    let (_, mut replica) = in_step_with(&old);
    new.publish(0..10, 100..110, false);
    let skips_one = new.publish(10..20, 110..120, false);
    assert!(matches!(take(&mut replica, skips_one, &new), Err(Error::Mismatch)));
    assert_holds(&replica, &old);

    assert_eq!(replica.pending(), Some(&new.comparison()));
    take(&mut replica, new.comparison(), &new).unwrap();
    assert_holds(&replica, &new);
    assert!(matches!(replica.begin(old.comparison()), Err(Error::Wire(_))));
}

#[test]
fn damage_shows_as_incomplete_and_repair_fetches_only_what_was_lost() {
    let origin = Origin::new(0..3000);
    let (whole, _) = in_step_with(&origin);
    let files = whole.files().into_iter().filter(|&(_, size)| size > 0);
    let mut partial_losses = 0;
    for ((path, size), place) in files.flat_map(|file| std::iter::repeat(file).zip(0..20)) {
        let disk = whole.copy(place);
        disk.flip_bit(&path, 8 * size * place / 20 + 3).unwrap();
        let mut replica = open(&disk);
        while !replica.scrub(u64::MAX).unwrap() {}
        let lost = 3000 - replica.view().snapshot.count();
        assert!(lost == 0 || !replica.view().complete);
        partial_losses += usize::from((1..1000).contains(&lost));

        origin.records_sent.store(0, Relaxed);
        take(&mut replica, origin.comparison(), &origin).unwrap();
        assert_holds(&replica, &origin);
        assert_eq!(origin.records_sent.load(Relaxed), lost);
    }
    assert!(partial_losses > 0);
}

#[test]
fn a_bundle_seeds_an_empty_or_older_replica_unless_it_is_cut_or_damaged() {
    let mut origin = Origin::new(0..200);
    let (_, older) = in_step_with(&origin);
    origin.publish(0..50, 200..260, true);
    let origin = Arc::new(origin);
    let sections =
        Bundle::sections(collection(), "r".into(), origin.manifest.clone(), None, origin.clone());
    let file = block_on(sections.try_collect::<Vec<_>>()).unwrap().concat();

    let bundle = Bundle::open(file.clone().into()).unwrap();
    for mut replica in [open(&MemoryDisk::new(2)), older] {
        take(&mut replica, bundle.step(), &bundle).unwrap();
        assert_holds(&replica, &origin);
    }
    for at in (0..file.len()).step_by(13) {
        let cut = Bundle::open(file[..at].to_vec().into());
        assert!(matches!(cut, Err(Error::Wire(WireError::Cut))));
        let mut damaged = file.clone();
        damaged[at] ^= 4;
        assert!(Bundle::open(damaged.into()).is_err());
    }
}
