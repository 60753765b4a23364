//! Lists and exports, as captures are confirmed, shared and deleted.

use std::path::Path;

use cellsync::{Engine, Filter, List, Scope};
use cellsync_host::Host;
use serde_json::{Value, json};

use crate::link::{Delivery, carries_writes};
use crate::site::*;

/// The numbers on every page, with `between` run after each.
async fn listed(tablet: &Tablet, list: List<'_>, mut between: impl AsyncFnMut()) -> Vec<u64> {
    let (mut numbers, mut after) = (Vec::new(), String::new());
    loop {
        let page = tablet.engine.list(List { after: Some(&after), limit: 7, ..list }).unwrap();
        if page.records.is_empty() {
            assert_eq!(page.next, after);
            numbers.sort();
            return numbers;
        }
        numbers.extend(
            page.records.iter().map(|r| r.payload.as_ref().unwrap().parse::<u64>().unwrap()),
        );
        after = page.next;
        between().await;
    }
}

#[tokio::test(start_paused = true)]
async fn paging_gives_each_record_once_while_captures_move_into_their_region() {
    for mode in ["hold", "share"] {
        let site = Site::new(mode).await;
        // The same ids as in the other region.
        site.upsert("s", (0..20).map(|n| (format!("r{n}"), 500 + n))).await;
        let tablet = site.tablet().await;
        let token = site.token("t", &["r", "s"]).await;
        let tablet = tablet.restart(|_, options| options.token = Some(token));
        tablet.add(100..110);
        tablet.sync().await;
        tablet.add(110..130);
        tablet.engine.delete(&["t/100", "t/110"]).unwrap();

        let (all, own) = (List::default(), Vec::from_iter((101..110).chain(111..130)));
        let pending = List { pending: true, ..all };
        assert_eq!(listed(&tablet, pending, async || {}).await, Vec::from_iter(111..130));
        let nothing: Filter = serde_json::from_value(json!({"kind": "pole"})).unwrap();
        assert_eq!(
            listed(&tablet, List { filter: Some(&nothing), ..pending }, async || {}).await,
            [0; 0]
        );
        assert_eq!(listed(&tablet, List { scope: Scope::Captures, ..all }, async || {}).await, own);
        let in_s = List { scope: Scope::Region("s"), ..all };
        assert_eq!(listed(&tablet, in_s, async || {}).await, Vec::from_iter(500..520));

        let everything = listed(&tablet, all, async || _ = tablet.sync().await).await;
        assert_eq!(everything, Vec::from_iter((0..50).chain(own).chain(500..520)));
        assert_eq!(listed(&tablet, pending, async || {}).await, [0; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_export_has_every_capture_that_was_not_deleted_bit_for_bit_and_changes_nothing() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add(100..110);
    tablet.sync().await;
    site.delete(&["t/100"]).await;
    tablet.sync().await;
    tablet.add(110..120);
    tablet.engine.delete(&["t/101", "t/110"]).unwrap();
    let disk = tablet.disk.copy(1);
    let (changes, mut lines) = (disk.counters().changes, Vec::new());
    let exported =
        Engine::export(&Host::simulated(disk.clone(), 1), Path::new("/tablet"), &mut lines)
            .unwrap();

    let captures = serde_json::Deserializer::from_slice(&lines).into_iter::<Value>();
    let numbers = captures.map(|capture| {
        let capture = capture.unwrap();
        let number = capture["payload"].as_u64().unwrap();
        assert_eq!(capture["id"], format!("t/{number}"));
        assert_eq!(
            serde_json::from_value::<Vec<f32>>(capture["vector"].clone()).unwrap(),
            vector(number, 8)
        );
        number
    });
    assert_eq!(Vec::from_iter(numbers), Vec::from_iter((102..110).chain(111..120)));
    assert_eq!(
        (exported.captures, exported.damage.len(), disk.counters().changes),
        (17, 0, changes)
    );
}

#[tokio::test(start_paused = true)]
async fn an_export_has_the_latest_capture_of_a_key_that_was_used_in_two_regions() {
    for (last, is_sent) in [("r", false), ("u", false), ("r", true), ("u", true)] {
        let site = Site::new("hold").await;
        for region in ["s", "u"] {
            site.call("PUT", &format!("regions/{region}"), json!({"captures": "hold"})).await;
        }
        let tablet = site.tablet().await;
        for (number, next) in [(100, "s"), (101, last)] {
            tablet.try_add("k", number).unwrap();
            if number == 101 && !is_sent {
                tablet.link.intercept(|request| match carries_writes(request) {
                    true => Delivery::Ignored,
                    false => Delivery::Passes,
                });
            }
            _ = tablet.try_sync(MINUTE).await;
            tablet.finish_upkeep();
            tokio::time::advance(MINUTE).await;
            site.call("PUT", "devices/t", json!({"regions": [next]})).await;
            _ = tablet.try_sync(MINUTE).await;
            assert_eq!(tablet.engine.status().regions, [next]);
        }
        tablet.engine.flush().unwrap();
        let (host, mut line) = (Host::simulated(tablet.disk.copy(1), 1), Vec::new());
        Engine::export(&host, Path::new("/tablet"), &mut line).unwrap();
        let capture: Value = serde_json::from_slice(&line).unwrap();
        assert_eq!(capture["payload"], 101, "{last}, {is_sent}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_export_has_a_capture_that_has_been_promoted() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add([100, 101]);
    tablet.sync().await;
    site.call("POST", "regions/r/promote", serde_json::json!({"ids": ["t/100"]})).await;
    tablet.sync().await;
    let (host, mut lines) = (Host::simulated(tablet.disk.copy(1), 1), Vec::new());
    let exported = Engine::export(&host, Path::new("/tablet"), &mut lines).unwrap();
    let lines = serde_json::Deserializer::from_slice(&lines).into_iter::<Value>();
    assert_eq!(Vec::from_iter(lines.map(|line| line.unwrap()["id"].take())), ["t/100", "t/101"]);
    assert_eq!(exported.captures, 2);
}
