//! A disk that fills up, and files that must not grow for ever.

use cellsync::{Capture, ErrorKind, List, Metric, Options, Page, Search, Tuning};
use cellsync_host::{Disk, MemoryDisk};
use cellsync_protocol::Token;

use crate::fixture::*;

fn wide() -> Options {
    Options {
        tuning: Tuning { segment_bytes: 64 << 10, ..tiny() },
        ..Options::embedded(256, Metric::L2)
    }
}

#[test]
fn a_full_disk_refuses_adds_until_a_delete_frees_space() {
    for is_filled_by_another_app in [false, true] {
        let disk = MemoryDisk::new(1);
        let engine = open(&disk, &wide()).unwrap();
        let mut count = 0;
        while count < 900 && add(&engine, count..count + 10).is_ok() {
            count += 10;
            _ = finish_upkeep(&engine);
            if count == 300 {
                let room = if is_filled_by_another_app { 0 } else { 300 << 10 };
                disk.set_capacity(Some(disk.used_bytes() + room));
            }
        }
        assert_eq!(add(&engine, 1000..1010).unwrap_err().kind(), ErrorKind::DiskFull);
        assert_eq!(found(&engine), set(0..count));
        add(&engine, 0..10).expect("a retry needs no room");

        drop(engine);
        let engine = open(&disk, &wide()).unwrap();
        delete(&engine, (0..count).filter(|n| n % 3 > 0)).unwrap();
        finish_upkeep(&engine).unwrap();
        add(&engine, 1000..1010).unwrap();
        assert_eq!(found(&engine), set((0..count).step_by(3).chain(1000..1010)));
    }
}

#[test]
fn captures_that_fit_neither_the_index_nor_the_memtable_are_read_from_the_log() {
    // The memtable takes 2,048 of these.
    let (disk, options) = (MemoryDisk::new(1), Options::embedded(4096, Metric::L2));
    let engine = open(&disk, &options).unwrap();
    add(&engine, 0..2100).unwrap();
    drop(engine);
    disk.remove_dir_all("/tablet/index".as_ref()).unwrap();
    disk.set_capacity(Some(0));

    let engine = open(&disk, &options).unwrap();
    for number in [0, 51, 52, 2099] {
        let found = engine.search(Search::new(&vector_of(number, 4096), 1)).unwrap();
        let id = format!("local/{number}");
        assert!(found.complete && found.hits[0].id == id, "{number}: {found:?}");
        assert_eq!(engine.get(&id).unwrap().unwrap().vector, Some(vector_of(number, 4096)));
    }
    let (mut listed, mut after) = (0, String::new());
    while let Page { records, next } =
        engine.list(List { after: Some(&after), ..List::default() }).unwrap()
        && !records.is_empty()
    {
        (listed, after) = (listed + records.len(), next);
    }
    assert_eq!((listed, engine.status().count), (2100, 2100));

    // These calls can't say that they are incomplete, so they fail if they can't read them.
    disk.fail_reads(u32::MAX);
    assert_eq!(engine.get("local/0").unwrap_err().kind(), ErrorKind::Storage);
    assert_eq!(engine.list(List::default()).unwrap_err().kind(), ErrorKind::Storage);
}

#[test]
fn a_tablet_opens_without_waiting_for_its_index_of_many_captures() {
    let (disk, payload) = (MemoryDisk::new(1), format!("{:?}", "x".repeat(4000)));
    let (engine, values) = (open(&disk, &enrolled(tiny())).unwrap(), vector(0));
    let oldest = add(&engine, [1]).unwrap().remove(0);
    engine.add(&vec![cellsync::Capture::new(&values).payload(&payload); 9000]).unwrap();
    drop(engine);
    disk.remove_dir_all("/tablet/index".as_ref()).unwrap();

    let engine = open(&disk, &enrolled(tiny())).unwrap();
    let found = engine.search(Search::new(&vector(1), 1)).unwrap();
    assert_eq!((&found.hits[0].id, engine.status().count), (&oldest, 9001));
    assert_eq!((files(&disk, "/own/").len(), engine.status().busy), (0, true));
}

#[test]
fn the_memtable_counts_payloads_towards_its_limit() {
    let (disk, payload) = (MemoryDisk::new(1), format!("{:?}", "x".repeat(4000)));
    let (engine, values) = (open(&disk, &plain(tiny())).unwrap(), vector(0));
    engine.add(&vec![cellsync::Capture::new(&values).payload(&payload); 9000]).unwrap();
    drop(engine);
    disk.remove_dir_all("/tablet/index".as_ref()).unwrap();
    // They are too many for it, so the open has built the index.
    let engine = open(&disk, &plain(tiny())).unwrap();
    assert!(!files(&disk, "/own/").is_empty() && engine.status().count == 9000);
}

#[test]
fn an_identity_that_lacks_its_second_copy_opens_on_a_full_disk_and_gets_it_later() {
    let disk = MemoryDisk::new(1);
    add(&open(&disk, &plain(tiny())).unwrap(), 0..2).unwrap();
    disk.remove_file(&files(&disk, "identity.b")[0].0).unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
    let engine = open(&disk, &plain(tiny())).unwrap();
    _ = finish_upkeep(&engine);
    assert_eq!(found(&engine), set(0..2));

    disk.set_capacity(None);
    finish_upkeep(&engine).unwrap();
    drop(engine);
    disk.remove_file(&files(&disk, "identity.a")[0].0).unwrap();
    assert_eq!(found(&open(&disk, &Options::default()).unwrap()), set(0..2));
}

#[test]
fn a_folder_that_has_once_opened_on_a_full_disk_opens_after_a_power_loss() {
    let mut opened = 0;
    for capacity in 0..400 {
        let disk = MemoryDisk::new(capacity);
        disk.set_capacity(Some(capacity));
        // The first try may leave half of an identity, which the second finds.
        if (0..2).any(|_| open(&disk, &enrolled(tiny())).is_ok()) {
            disk.lose_power();
            disk.set_capacity(Some(0));
            assert!(open(&disk, &enrolled(tiny())).is_ok(), "with {capacity} bytes");
            opened += 1;
        }
    }
    assert!(opened > 100, "{opened}");
}

#[test]
fn a_token_with_more_regions_opens_on_a_full_disk() {
    let disk = MemoryDisk::new(1);
    add(&open(&disk, &enrolled(tiny())).unwrap(), 0..2).unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
    let regions = vec!["a-new-region".to_owned(), "r".into()];
    let token = Some(Token { regions: regions.clone(), ..token() }.expose());
    let engine = open(&disk, &Options { token, ..enrolled(tiny()) }).unwrap();
    assert_eq!((found(&engine), &engine.status().regions), (set(0..2), &regions));

    disk.set_capacity(None);
    finish_upkeep(&engine).unwrap();
    drop(engine);
    assert_eq!(open(&disk, &Options::default()).unwrap().status().regions, regions);
}

#[test]
fn churn_around_one_old_capture_leaves_the_log_small() {
    let disk = MemoryDisk::new(1);
    let mut engine = open(&disk, &wide()).unwrap();
    add(&engine, [0]).unwrap();
    for round in 1..100 {
        add(&engine, 20 * round..20 * round + 20).unwrap();
        delete(&engine, 20 * round..20 * round + 20).unwrap();
        finish_upkeep(&engine).unwrap();
        if round % 30 == 0 {
            drop(engine);
            engine = open(&disk, &wide()).unwrap();
        }
    }
    let log_bytes: u64 = files(&disk, "/captures/").iter().map(|(_, size)| size).sum();
    assert!(log_bytes < 200 << 10, "{log_bytes} bytes, of 2 MB written");
    assert_eq!(engine.get("local/0").unwrap().unwrap().vector, Some(vector_of(0, 256)));
    drop(engine);
    assert_eq!(verify(&disk), [""; 0]);
}

#[test]
fn recall_holds_as_an_index_grows_onto_new_topics() {
    const WIDE: usize = 48;
    let engine = open(&MemoryDisk::new(1), &Options::embedded(WIDE, Metric::L2)).unwrap();
    let near = |topic: u64, number: u64| -> Vec<f32> {
        let (centre, noise) = (vector_of(topic << 32, WIDE), vector_of(number, WIDE));
        centre.iter().zip(noise).map(|(centre, noise)| centre + 0.3 * noise).collect()
    };
    let mut all: Vec<(String, Vec<f32>)> = Vec::new();
    for (stage, (size, per_call)) in
        [(100, 1), (2_000, 40), (20_000, 1_000)].into_iter().enumerate()
    {
        let topic = |number: u64| 1 + 100 * stage as u64 + number % 20;
        while all.len() < size {
            let vectors: Vec<_> =
                (all.len() as u64..).take(per_call).map(|n| near(topic(n), n)).collect();
            let ids =
                engine.add(&vectors.iter().map(|v| Capture::new(v)).collect::<Vec<_>>()).unwrap();
            all.extend(ids.into_iter().zip(vectors));
            engine.maintain().unwrap();
        }
        let mut right = 0;
        for query in (1 << 30..).take(100).map(|number| near(topic(number), number)) {
            let distance =
                |v: &[f32]| v.iter().zip(&query).map(|(a, b)| (a - b) * (a - b)).sum::<f32>();
            let mut exact: Vec<_> = all.iter().map(|(id, vector)| (distance(vector), id)).collect();
            exact.select_nth_unstable_by(10, |a, b| a.0.total_cmp(&b.0));
            let hits = engine.search(cellsync::Search::new(&query, 10)).unwrap().hits;
            right +=
                hits.iter().filter(|hit| exact[..10].iter().any(|(_, id)| **id == hit.id)).count();
        }
        assert!(right >= 950, "{right} of 1000 at {size} records");
    }
}

/// A folder of 0.2.0 has no journal either.
#[test]
fn a_first_journal_that_is_larger_than_the_reserve_gets_the_room_of_the_captures_index() {
    let options = enrolled(cellsync::Tuning {
        reserve_bytes: 32 << 10,
        segment_bytes: 32 << 10,
        ..Default::default()
    });
    let disk = MemoryDisk::new(1);
    let engine = open(&disk, &options).unwrap();
    (0..50).for_each(|call| drop(add(&engine, 100 * call..100 * (call + 1)).unwrap()));
    finish_upkeep(&engine).unwrap();
    drop(engine);
    files(&disk, "@journal").iter().for_each(|(path, _)| disk.remove_file(path).unwrap());
    disk.set_capacity(Some(disk.used_bytes()));
    for number in 0..3 {
        let engine = open(&disk, &options).unwrap();
        (0..number * 5).for_each(|_| _ = engine.maintain());
        delete(&engine, [number]).unwrap();
        let counted = engine.count(Default::default()).unwrap();
        assert_eq!(counted.count, 4999 - number);
        disk.lose_power();
    }
}
