use std::collections::BTreeMap;

use cellsync::{CountRequest, MAX_K};

use super::*;

#[tokio::test(start_paused = true)]
async fn a_count_covers_just_what_a_search_does() {
    let record = |n: u64| given(n, json!({"kind": n % 7 / 2, "year": 1950 + n % 40}));
    let (site, _) = synced(&Vec::from_iter((0..300).map(record))).await;
    upsert(&site, "b", &Vec::from_iter((200..400).map(record))).await;
    let tablet = site.tablet_of(&["a", "b"]).await;
    let assert_counts_match_searches = || {
        let old = json!({"filter": {"year": {"lt": 1970}}});
        for mut request in [json!({}), old, json!({"region": "b"}), json!({"own_captures": true})] {
            let asked: CountRequest = serde_json::from_str(&request.to_string()).unwrap();
            let counted = tablet.engine.count(asked.by("kind")).unwrap();
            (request["vector"], request["k"]) = (json!(vector(0, DIM)), json!(MAX_K));
            let (found, mut kinds) = (search(&tablet, &request), BTreeMap::new());
            for hit in &found.hits {
                let payload: Value = serde_json::from_str(hit.payload.as_ref().unwrap()).unwrap();
                *kinds.entry(payload["kind"].to_string()).or_default() += 1;
            }
            assert_eq!(counted.count, found.hits.len() as u64);
            assert_eq!((counted.versions, counted.complete), (found.versions, found.complete));
            assert!(counted.groups.is_sorted_by(|a, b| a.count >= b.count));
            let groups = counted.groups.into_iter().map(|group| (group.value, group.count));
            assert_eq!(BTreeMap::from_iter(groups), kinds);
        }
    };
    (500..530).for_each(|n| drop(capture(&tablet, record(n))));
    assert_counts_match_searches();
    tablet.sync().await;
    assert_counts_match_searches();
    tablet.engine.delete(&["t/500", "t/529"]).unwrap();
    (530..533).for_each(|n| drop(capture(&tablet, record(n))));
    assert_counts_match_searches();
    site.call("POST", "regions/b/changes", json!({"delete": ["200", "399"]})).await;
    tablet.sync().await;
    assert_counts_match_searches();
    assert_eq!(tablet.engine.count(CountRequest::default()).unwrap().count, 529);
}
