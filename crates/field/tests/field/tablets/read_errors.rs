//! Calls that meet a read error, which passes.

use std::time::Duration;

use cellsync::{CountRequest, Error, List, MAX_K, Search};
use cellsync_host::{Disk, Fault};
use serde_json::json;

use crate::site::{SECOND, Site, Tablet, set, vector};

/// Has every page of the indexes fail once.
fn blank_indexes(Tablet { disk, .. }: &Tablet) {
    for (path, size) in disk.files().iter().filter(|it| it.0.starts_with("/tablet/index")) {
        (0..*size).step_by(4096).for_each(|offset| disk.break_sector(path, offset).unwrap());
        disk.mend_sectors(path).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_during_a_read_error_hides_its_captures_for_good() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add(100..200);
    tablet.sync().await;
    tablet.finish_upkeep();
    blank_indexes(&tablet);
    tablet.engine.delete(&Vec::from_iter((100..200).map(|n| format!("t/{n}")))).unwrap();
    tablet.finish_upkeep();
    assert_eq!(tablet.found(), set(0..50));
    assert_eq!(tablet.restart(|_, _| {}).found(), set(0..50));
}

#[tokio::test(start_paused = true)]
async fn no_call_takes_what_it_cannot_read_for_absent() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    tablet.add(100..140);
    tablet.finish_upkeep();
    blank_indexes(&tablet);
    let (engine, query) = (&tablet.engine, vector(0, site.dim));
    let is_complete = || engine.search(Search::new(&query, MAX_K)).unwrap().complete;
    let listed = || {
        let first = engine.list(List { limit: 1000, ..List::default() })?;
        engine.list(List { after: Some(&first.next), ..List::default() })?;
        Ok(first.records.len())
    };
    for has_deleted in [false, true] {
        for id in ["r7", "t/101"] {
            assert!(matches!(engine.get(id), Err(Error::Damaged(_))), "{id}, {has_deleted}");
        }
        assert!(matches!(listed(), Err(Error::Damaged(_))) && !is_complete());
        engine.delete(&["t/100"]).unwrap();
    }
    tablet.finish_upkeep();
    assert!(is_complete() && engine.get("t/101").unwrap().is_some());
    assert_eq!(listed().unwrap(), 89);
}

fn list_all(tablet: &Tablet) -> cellsync::Result<Vec<String>> {
    let (mut ids, mut after) = (Vec::new(), String::new());
    loop {
        let page =
            tablet.engine.list(List { after: Some(&after), limit: 37, ..List::default() })?;
        if page.records.is_empty() {
            return Ok(ids);
        }
        ids.extend(page.records.into_iter().map(|record| record.id));
        after = page.next;
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_does_not_fail_for_a_bad_sector_that_holds_no_record() {
    let site = Site::new("hold").await;
    site.insert("r", 50..500).await;
    let mut tablet = site.tablet().await;
    tablet.sync().await;
    tablet.finish_upkeep();
    let all = list_all(&tablet).unwrap();
    for (path, size) in tablet.disk.files() {
        if path.extension().is_some_and(|it| it == "leaves") {
            (0..size).step_by(4096).for_each(|at| tablet.disk.break_sector(&path, at).unwrap());
        }
    }
    for _ in 0..2 {
        assert_eq!(tablet.found(), set(0..500));
        assert_eq!(list_all(&tablet).unwrap(), all);
        tablet = tablet.restart(|_, _| {});
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_has_each_record_once_or_fails_wherever_a_read_error_strikes() {
    let site = Site::new("share").await;
    let original = site.tablet().await;
    original.add(100..160);
    original.sync().await;
    original.add(160..230);
    let correct = |tablet: &Tablet, number: u64| {
        tablet.engine.delete(&[format!("t/{number}")]).unwrap();
        tablet.try_add(&number.to_string(), 1000 + number).unwrap();
    };
    let all = list_all(&original).unwrap();
    for changes in 0..150 {
        let tablet = original.copy(changes);
        tablet.disk.inject(changes, Fault::PassingReadError);
        for number in (100..230).step_by(13) {
            correct(&tablet, number);
            match list_all(&tablet) {
                Err(Error::Damaged(_)) => assert!(!tablet.engine.status().complete),
                listed => assert_eq!(listed.unwrap(), all, "after {changes} changes"),
            }
            let is_denied = |id: &&String| matches!(tablet.engine.get(id), Ok(None));
            assert_eq!(all.iter().find(is_denied), None, "after {changes} changes");
            if number % 3 == 0 {
                _ = tablet.engine.maintain();
            }
        }
        tablet.disk.inject(u64::MAX, Fault::PassingReadError);
        tablet.finish_upkeep();
        assert_eq!(list_all(&tablet).unwrap(), all, "after {changes} changes");
    }
}

#[tokio::test(start_paused = true)]
async fn bytes_that_change_after_their_check_give_no_wrong_answer_seconds_later() {
    change_bytes_and_ask_after(2 * SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn bytes_that_change_just_after_their_check_give_no_wrong_answer() {
    change_bytes_and_ask_after(Duration::ZERO).await;
}

async fn change_bytes_and_ask_after(pause: Duration) {
    const COUNT: u64 = 6400;
    let site = Site::new("hold").await;
    let record = |n: u64| {
        let payload = json!({"serial": format!("SN{n:06}"), "year": n % 50});
        json!({"id": format!("r{n}"), "vector": vector(n, site.dim), "payload": payload})
    };
    let upsert = json!({"upsert": Vec::from_iter((0..COUNT).map(record))});
    site.call("POST", "regions/r/changes", upsert).await;
    let original = site.tablet().await;
    original.sync().await;
    original.finish_upkeep();
    let check = |Tablet { engine, .. }: &Tablet| {
        let counted = engine.count(CountRequest::default().by("year")).unwrap();
        assert_eq!(
            Vec::from_iter(counted.groups.iter().map(|it| it.count)),
            [COUNT / 50; 50],
            "a wrong answer"
        );
        let filter = json!({"serial": {"prefix": "SN003"}}).try_into().unwrap();
        assert_eq!(engine.count(CountRequest::default().filter(&filter)).unwrap().count, 1000);
        for n in (0..COUNT).step_by(64) {
            let found = engine.search(Search::new(&vector(n, site.dim), 10)).unwrap();
            assert_eq!(
                found.hits.first().map(|it| it.id.clone()),
                Some(format!("r{n}")),
                "a wrong answer"
            );
        }
    };
    for (extension, start) in [("leaves", 4096), ("filters", 64), ("filters", 4096)] {
        let tablet = original.copy(1);
        check(&tablet);
        let mut files = tablet.disk.files();
        files.retain(|(path, size)| path.extension() == Some(extension.as_ref()) && *size > start);
        assert!(!files.is_empty());
        for (path, size) in files {
            let bits = (8 * start..8 * size).step_by(13);
            bits.for_each(|bit| tablet.disk.flip_mapped_bit(&path, bit).unwrap());
        }
        tokio::time::sleep(pause).await;
        check(&tablet);
    }
}

#[tokio::test(start_paused = true)]
async fn a_bad_sector_that_one_open_has_found_harmless_leaves_the_next_complete() {
    let site = Site::new("hold").await;
    let mut tablet = site.tablet().await;
    tablet.sync().await;
    let unused = std::path::Path::new("/tablet/index/r/replica/index/00000099.leaves");
    tablet.disk.create(unused).unwrap().write_at(0, &[1; 100]).unwrap();
    tablet.disk.break_sector(unused, 0).unwrap();
    for _ in 0..2 {
        tablet = tablet.restart(|_, _| {});
        assert!(tablet.engine.status().complete);
    }
}
