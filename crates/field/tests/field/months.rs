//! What only time brings: long absences, and regions that outgrow their beginnings.

use cellsync::Search;
use serde_json::{Value, json};

use crate::site::*;

#[tokio::test(start_paused = true)]
async fn a_tablet_that_was_away_for_ninety_days_fetches_only_what_it_lacks_and_loses_no_capture() {
    for mode in ["share", "hold"] {
        let site = Site::with_dim(mode, 256).await;
        site.insert("r", 50..800).await;
        let tablet = site.tablet().await;
        tablet.add(1000..1003);
        let before = tablet.sync().await;
        tablet.add(1003..1010);
        tablet.engine.delete(&["t/1001"]).unwrap();

        assert_eq!(site.feed("r").await, [1000, 1001, 1002]);
        let cursor = site.call("GET", "regions/r/captures", Value::Null).await["next"].take();
        site.call("POST", "regions/r/captures/ack", serde_json::json!({"cursor": cursor})).await;
        // This delete's pack and log entry are long gone when the tablet returns.
        site.delete(&["t/1000"]).await;
        for week in 0..13 {
            site.delete(&[&format!("r{week}")]).await;
            site.insert("r", [800 + week]).await;
            site.call("POST", "retrain", Value::Null).await;
            site.keep_up_for(7 * DAY).await;
            tablet.finish_upkeep();
        }
        assert_eq!(site.feed("r").await, [0; 0], "nothing was collected");

        let tablet = tablet.restart(|disk, _| disk.lose_power());
        let after = tablet.sync().await;
        assert!(after.epochs["r"] >= before.epochs["r"] + 13, "{:?}", after.epochs);
        assert!(after.received_bytes < before.received_bytes / 8, "{}", after.received_bytes);
        assert_eq!(tablet.found(), set((13..813).chain(1002..1010)));
        assert_eq!(site.feed("r").await, Vec::from_iter(1003..1010));
    }
}

#[tokio::test(start_paused = true)]
async fn recall_holds_as_a_region_grows_onto_new_topics_with_no_retrain() {
    const DIM: usize = 32;
    let point = |topic: u64, number: u64| -> Vec<f32> {
        let sum = vector(topic << 32, DIM).into_iter().zip(vector(number, DIM));
        let sum = Vec::from_iter(sum.map(|(centre, noise)| centre + 0.2 * noise));
        let length = sum.iter().map(|x| x * x).sum::<f32>().sqrt();
        sum.iter().map(|x| x / length).collect()
    };
    let site = Site::with_dim("hold", DIM).await;
    let first = Vec::from_iter((0..50).map(|number| format!("r{number}")));
    site.call("POST", "regions/r/changes", json!({"delete": first})).await;
    let (tablet, mut all) = (site.tablet().await, Vec::new());
    for (stage, size) in (0..).zip([100, 1_000, 5_000, 15_000]) {
        let topic = |number: u64| 1 + 100 * stage + number % 20;
        let numbers = all.len() as u64..size;
        all.extend(numbers.clone().map(|number| point(topic(number), number)));
        let records = numbers.map(|n| json!({"id": n.to_string(), "vector": all[n as usize]}));
        site.call("POST", "regions/r/changes", json!({"upsert": Vec::from_iter(records)})).await;
        tablet.sync().await;

        let mut right = 0;
        for query in (1 << 30..).take(100).map(|number| point(topic(number), number)) {
            let score = |vector: &[f32]| vector.iter().zip(&query).map(|(a, b)| a * b).sum::<f32>();
            let mut scores = Vec::from_iter(all.iter().map(|vector| score(vector)));
            let tenth = *scores.select_nth_unstable_by(9, |a, b| b.total_cmp(a)).1;
            let hits = tablet.engine.search(Search::new(&query, 10)).unwrap().hits;
            let numbers = hits.iter().map(|hit| hit.id.parse::<usize>().unwrap());
            right += numbers.filter(|&number| score(&all[number]) >= tenth).count();
        }
        assert!(right >= 950, "{right} of 1,000 among {size} records");
    }
}

#[tokio::test(start_paused = true)]
async fn a_tablet_catches_up_with_more_rollbacks_than_a_region_remembers() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    for round in 0..17 {
        let good = site.insert("r", [100 + round]).await;
        site.delete(&[&format!("r{round}")]).await;
        site.insert("r", 200..220).await;
        site.call("GET", "regions/r", Value::Null).await;
        site.call("POST", "regions/r/rollback", json!({"version": good})).await;
    }
    tablet.sync().await;
    assert_eq!(tablet.found(), set((0..50).chain(100..117)));
}
