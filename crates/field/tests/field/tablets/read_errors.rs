//! Calls that meet a read error, which passes.

use cellsync::{Error, List, MAX_K, Search};

use crate::site::{Site, Tablet, set, vector};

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
