use std::collections::BTreeSet;

use cellsync::{ErrorKind, Hit, MAX_K, MAX_PAGED_HITS};

use super::*;

fn assets(count: u64) -> Vec<Given> {
    (0..count).map(|n| given(n, json!({"asset": n / 5}))).collect()
}

/// Gets a page, and makes `request` ask for the next.
fn turn_page(tablet: &Tablet, request: &mut Value) -> Vec<Hit> {
    let found = search(tablet, request);
    request["after"] = found.next.into();
    found.hits
}

fn remaining_pages(tablet: &Tablet, request: &mut Value) -> Vec<Hit> {
    let pages = std::iter::repeat_with(|| turn_page(tablet, request));
    pages.take_while(|page| !page.is_empty()).flatten().collect()
}

#[tokio::test(start_paused = true)]
async fn pages_give_each_record_once_whatever_syncs_between_them() {
    let (site, tablet) = synced(&assets(200)).await;
    let query = vector(5000, DIM);
    let own = capture(&tablet, Given { vector: query.clone(), ..given(900, json!({})) });
    let mut request = json!({"vector": query, "k": 7});
    let mut shown = turn_page(&tablet, &mut request);
    assert_eq!(shown[0].id, own.id);

    // One hit moves far away and one is deleted. A record arrives that is nearer than the last hit.
    let moved = Given { id: shown[1].id.clone(), ..given(901, json!({})) };
    let late = Given { vector: frame(5000, 0, 0.1), ..given(902, json!({})) };
    upsert(&site, "a", &[moved, late]).await;
    site.call("POST", "regions/a/changes", json!({"delete": [shown[2].id]})).await;
    tablet.sync().await;
    let tablet = tablet.restart(|_, _| {});
    request["k"] = 11.into();
    shown.extend(remaining_pages(&tablet, &mut request));
    assert_eq!(shown[7].id, "902");
    assert_eq!(BTreeSet::from_iter(shown.iter().map(|hit| &hit.id)).len(), 202);
    assert_eq!(shown.len(), 202);
}

#[tokio::test(start_paused = true)]
async fn pages_give_both_records_of_an_id_that_two_regions_have() {
    let (site, _) = synced(&assets(30)).await;
    let others =
        assets(30).into_iter().zip(100..).map(|(it, n)| Given { vector: vector(n, DIM), ..it });
    upsert(&site, "b", &Vec::from_iter(others)).await;
    let tablet = site.tablet_of(&["a", "b"]).await;
    tablet.sync().await;
    let shown = remaining_pages(&tablet, &mut json!({"vector": vector(7, DIM), "k": 4}));
    assert_eq!(BTreeSet::from_iter(shown.iter().map(|hit| (&hit.region, &hit.id))).len(), 60);
    assert_eq!(shown.len(), 60);
}

#[tokio::test(start_paused = true)]
async fn a_capture_that_turns_up_in_another_region_is_not_shown_again() {
    let (site, tablet) = synced(&assets(10)).await;
    let own = capture(&tablet, given(900, json!({})));
    let mut request = json!({"vector": own.vector, "k": 1});
    assert_eq!(turn_page(&tablet, &mut request)[0].id, own.id);
    upsert(&site, "b", &[own.clone(), given(901, json!({}))]).await;
    site.call("PUT", "devices/t", json!({"regions": ["b"]})).await;
    tablet.sync().await;
    assert_eq!(ids(&search(&tablet, &request)), ["901"]);
}

#[tokio::test(start_paused = true)]
async fn pages_of_groups_repeat_no_group_and_no_record() {
    let records = assets(200);
    let (site, tablet) = synced(&records).await;
    let mut request = json!({"vector": vector(5000, DIM), "k": 6, "group_by": "asset"});
    let mut shown = turn_page(&tablet, &mut request);
    let renamed = json!([{"id": shown[0].id, "payload": {"asset": "renamed"}}]);
    site.call("POST", "regions/a/changes", json!({"patch": renamed, "delete": [shown[1].id]}))
        .await;
    tablet.sync().await;
    shown.extend(remaining_pages(&tablet, &mut request));
    assert_eq!(BTreeSet::from_iter(shown.iter().map(|hit| &hit.payload)).len(), 40);
    assert_eq!(shown.len(), 40);
}

#[tokio::test(start_paused = true)]
async fn the_clouds_pages_go_on_at_any_node() {
    let (mut site, tablet) = synced(&assets(100)).await;
    for group_by in [None, Some("asset")] {
        let mut request = json!({"vector": vector(5000, DIM), "k": 8, "group_by": group_by});
        for _ in 0..4 {
            let [scanned, indexed] = search_cloud(&mut site, &request).await;
            assert_eq!((&scanned.hits, &scanned.next), (&indexed.hits, &indexed.next));
            assert_eq!(ids(&scanned), ids(&search(&tablet, &request)));
            request["after"] = scanned.next.into();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_cursor_is_refused_unless_it_is_whole_and_of_the_same_query() {
    let (_site, tablet) = synced(&assets(30)).await;
    let request = json!({"vector": vector(1, DIM), "filter": {"asset": {"gte": 1, "lt": 5}}});
    let next = search(&tablet, &request).next;
    let changes = [
        ("vector", json!(vector(2, DIM)), "another query"),
        ("filter", json!({"asset": 1}), "another query"),
        ("group_by", json!("asset"), "another query"),
        ("region", json!("a"), "another query"),
        ("own_captures", json!(true), "another query"),
        ("after", json!(next[..next.len() - 32]), "not a cursor"),
        ("after", json!("a/17"), "not a cursor"),
    ];
    for (field, value, cause) in changes {
        let mut changed = request.clone();
        (changed["after"], changed[field]) = (json!(next), value);
        let error = try_search(&tablet, &changed).unwrap_err();
        assert!(error.kind() == ErrorKind::Invalid && error.to_string().contains(cause), "{error}");
    }
    let respelled = serde_json::from_str(r#"{ "asset": {"lt": 5, "gte": 1} }"#).unwrap();
    let query = vector(1, DIM);
    let found = tablet.engine.search(SearchRequest::near(&query).filter(&respelled).after(&next));
    assert_eq!(found.unwrap().hits.len(), 10);
}

#[tokio::test(start_paused = true)]
async fn a_cursor_stays_small_and_is_refused_past_its_limit() {
    let many_values = |n| json!({"tags": Vec::from_iter(n * 500..(n + 1) * 500)});
    let payload = |n| if n < 200 { many_values(n) } else { Value::Null };
    let records = Vec::from_iter((0..11_500).map(|n| given(n, payload(n))));
    let (site, tablet) = synced(&records[..6000]).await;
    upsert(&site, "a", &records[6000..]).await;
    tablet.sync().await;
    let plain = json!({"vector": vector(1, DIM), "k": MAX_K});
    let tagged = json!({"tags": {"gte": 0}});
    let grouped = json!({"vector": vector(1, DIM), "k": 79, "group_by": "tags", "filter": tagged});
    for (mut request, pages) in [(plain, MAX_PAGED_HITS / MAX_K + 1), (grouped, 2)] {
        for _ in 0..pages {
            assert_eq!(request["k"].clone(), turn_page(&tablet, &mut request).len());
            assert!(request["after"].as_str().unwrap().len() < 430_000);
        }
        let error = try_search(&tablet, &request).unwrap_err().to_string();
        assert!(error.contains("limit of 10000 hits"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_gets_its_hit_though_an_earlier_hit_has_been_patched_into_it() {
    let (mut site, tablet) = synced(&assets(100)).await;
    let mut request = json!({"vector": vector(0, DIM), "k": 1, "group_by": "asset"});
    assert_eq!(turn_page(&tablet, &mut request)[0].id, "0");
    let patch = json!([{"id": "0", "payload": {"asset": 7}}]);
    site.call("POST", "regions/a/changes", json!({"patch": patch})).await;
    tablet.sync().await;
    request["k"] = 50.into();
    for found in search_cloud(&mut site, &request).await.iter().chain([&search(&tablet, &request)])
    {
        let groups = ids(found).into_iter().map(|id| id.parse::<u64>().unwrap() / 5);
        assert_eq!((BTreeSet::from_iter(groups), found.hits.len()), ((1..20).collect(), 19));
    }
}

#[tokio::test(start_paused = true)]
async fn pages_give_both_records_of_an_own_id_that_two_regions_have() {
    let (site, _) = synced(&assets(10)).await;
    upsert(&site, "b", &[given(901, json!({}))]).await;
    let tablet = site.tablet_of(&["a", "b"]).await;
    let own = capture(&tablet, given(900, json!({})));
    tablet.sync().await;
    upsert(&site, "b", &[Given { id: own.id.clone(), ..given(902, json!("filed")) }]).await;
    tablet.sync().await;
    let shown = remaining_pages(&tablet, &mut json!({"vector": own.vector, "k": 1}));
    assert_eq!((shown.iter().filter(|hit| hit.id == own.id).count(), shown.len()), (2, 13));
}

#[tokio::test(start_paused = true)]
async fn another_regions_record_of_an_own_id_is_shown_though_the_tablet_moves_between_pages() {
    let (site, _) = synced(&assets(10)).await;
    upsert(&site, "b", &[given(901, json!({}))]).await;
    let tablet = site.tablet_of(&["a", "b"]).await;
    let own = capture(&tablet, given(900, json!({})));
    tablet.sync().await;
    upsert(&site, "b", &[Given { id: own.id.clone(), ..given(902, json!({})) }]).await;
    tablet.sync().await;
    let mut request = json!({"vector": own.vector, "k": 1});
    assert_eq!(&*turn_page(&tablet, &mut request)[0].region, "a");
    site.call("PUT", "devices/t", json!({"regions": ["b"]})).await;
    tablet.sync().await;
    assert_eq!(remaining_pages(&tablet, &mut request).len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_new_capture_is_shown_though_a_page_had_its_id_in_a_region_that_the_tablet_has_left() {
    for is_added_first in [true, false] {
        let (site, _) = synced(&assets(10)).await;
        let namesake = Given { id: "t/900".into(), ..given(902, json!({})) };
        let mut request = json!({"vector": namesake.vector, "k": 1});
        upsert(&site, "b", &[namesake]).await;
        site.call("PUT", "regions/a", json!({"captures": "hold"})).await;
        let tablet = site.tablet_of(&["a", "b"]).await;
        tablet.sync().await;
        let add = || capture(&tablet, given(900, json!({})));
        is_added_first.then(add);
        assert_eq!(&*turn_page(&tablet, &mut request)[0].region, "b");
        (!is_added_first).then(add);
        site.call("PUT", "devices/t", json!({"regions": ["a"]})).await;
        tablet.sync().await;
        assert_eq!(remaining_pages(&tablet, &mut request).len(), 11);
    }
}

#[tokio::test(start_paused = true)]
async fn no_group_comes_twice_in_pages_of_tens_of_thousands_of_values() {
    let values = |n: u64| json!({"tags": Vec::from_iter(n * 500..(n + 1) * 500)});
    let (_site, tablet) = synced(&Vec::from_iter((0..158).map(|n| given(n, values(n / 2))))).await;
    let mut request = json!({"vector": vector(1, DIM), "k": 15, "group_by": "tags"});
    let hits = remaining_pages(&tablet, &mut request);
    let groups = BTreeSet::from_iter(hits.iter().map(|hit| &hit.payload));
    assert_eq!((hits.len(), groups.len()), (79, 79));
}
