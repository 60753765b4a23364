use cellsync::Error;

use super::*;

fn like(id: &str, region: Option<&str>) -> Value {
    json!({"like": {"id": id, "region": region}})
}

#[tokio::test(start_paused = true)]
async fn like_finds_the_neighbours_of_downloaded_records_and_of_captures() {
    let mut records = Vec::from_iter((0..1000).map(|n| given(n, json!(n))));
    let (mut site, tablet) = synced(&records).await;
    for found in search_cloud(&mut site, &like("7", None)).await {
        assert!(overlap(&found, &ranked(&records, &records[7].vector)[1..=10]) >= 9);
        assert!(found.hits.len() == 10 && !ids(&found).contains(&"7"));
    }
    // The last of these are in no index yet.
    records.extend((1000..1020).map(|n| capture(&tablet, given(n, json!(n)))));
    let mut hit = 0;
    for record in &records[970..] {
        let found = search(&tablet, &like(&record.id, None));
        assert!(found.hits.len() == 10 && !ids(&found).contains(&record.id.as_str()));
        let by_vector = search(&tablet, &json!({"vector": record.vector}));
        assert!((found.hits[0].score - by_vector.hits[1].score).abs() < 0.01);
        hit += overlap(&found, &ranked(&records, &record.vector)[1..=10]);
    }
    assert!(hit >= 475, "{hit} of 500 neighbours were found");
}

#[tokio::test(start_paused = true)]
async fn like_leaves_out_the_record_but_not_the_rest_of_its_group() {
    let record = |n| Given { vector: frame(n % 4, n, 0.1), ..given(n, json!({"asset": n % 4})) };
    let (mut site, tablet) = synced(&Vec::from_iter((0..200).map(record))).await;
    let request = json!({"like": {"id": "2"}, "group_by": "asset"});
    for found in
        search_cloud(&mut site, &request).await.into_iter().chain([search(&tablet, &request)])
    {
        assert!(found.hits.len() == 4 && found.hits[0].id != "2");
        assert_eq!(found.hits[0].payload.as_deref(), Some(r#"{"asset":2}"#));
    }
}

#[tokio::test(start_paused = true)]
async fn like_needs_a_region_only_for_an_id_with_two_different_records() {
    let (same, other) = (given(1, json!("same")), given(2, json!("other")));
    let (site, _) = synced(&[same.clone(), other.clone()]).await;
    upsert(&site, "b", &[same, Given { vector: vector(3, DIM), ..other }]).await;
    let tablet = site.tablet_of(&["a", "b"]).await;
    tablet.sync().await;
    let places = |request: Value| {
        let hits = search(&tablet, &request).hits.into_iter();
        let mut places = Vec::from_iter(hits.map(|hit| format!("{}:{}", hit.region, hit.id)));
        places.sort();
        places
    };
    assert_eq!(places(like("1", None)), ["a:2", "b:2"]);
    assert!(matches!(try_search(&tablet, &like("2", None)), Err(Error::Ambiguous { .. })));
    assert_eq!(places(like("2", Some("a"))), ["a:1", "b:1", "b:2"]);
    assert_eq!(places(json!({"like": {"id": "2", "region": "a"}, "region": "b"})), ["b:1", "b:2"]);
    assert!(matches!(try_search(&tablet, &like("2", Some("c"))), Err(Error::Invalid(_))));
}

#[tokio::test(start_paused = true)]
async fn like_refuses_a_deleted_record() {
    let (site, tablet) = synced(&[given(1, json!(1)), given(2, json!(2))]).await;
    let shared = capture(&tablet, given(3, json!(3)));
    site.call("POST", "regions/a/changes", json!({"delete": ["1"]})).await;
    tablet.sync().await;
    let pending = capture(&tablet, given(4, json!(4)));
    tablet.engine.delete(&[&shared.id, &pending.id]).unwrap();
    for id in ["1", &shared.id, &pending.id, "never there"] {
        assert!(matches!(try_search(&tablet, &like(id, None)), Err(Error::NoRecord(_))), "{id}");
    }
    assert!(search(&tablet, &like("2", None)).hits.is_empty());
}

#[tokio::test(start_paused = true)]
async fn two_regions_unrelated_vectors_are_two_records_though_their_fingerprints_agree() {
    let mut met = std::collections::BTreeMap::new();
    let twin = |n| Some([met.insert(cellsync_codec::fingerprint(&vector(n, DIM)), n)?, n]);
    let twins = (0..).find_map(twin).unwrap();
    let [one, other] = twins.map(|n| Given { id: "u/photo".into(), ..given(n, json!("same")) });
    let (site, _) = synced(&[one]).await;
    upsert(&site, "b", &[other]).await;
    let tablet = site.tablet_of(&["a", "b"]).await;
    tablet.sync().await;
    assert!(matches!(tablet.engine.get("u/photo"), Err(Error::Ambiguous { .. })));
    assert!(matches!(try_search(&tablet, &like("u/photo", None)), Err(Error::Ambiguous { .. })));
}

#[tokio::test(start_paused = true)]
async fn an_own_capture_and_its_copy_in_another_region_are_one_record() {
    for (dtype, mode) in [("f32", "hold"), ("f16", "hold"), ("f16", "share")] {
        let site = Site::with_collection(mode, json!({"dim": DIM, "dtype": dtype})).await;
        upsert(&site, "b", &[given(901, json!({}))]).await;
        let tablet = site.tablet_of(&["r", "b"]).await;
        // The first is in an index, and the last in none yet.
        let own = Vec::from_iter((0..300).map(|n| capture(&tablet, given(n, json!("photo")))));
        tablet.sync().await;
        let feed = site.call("GET", "regions/r/captures?limit=300", Value::Null).await;
        site.call("POST", "regions/b/changes", json!({"upsert": feed["captures"]})).await;
        upsert(&site, "b", &[Given { vector: frame(1, 0, 0.02), ..own[1].clone() }]).await;
        tablet.sync().await;
        for Given { id, .. } in [&own[0], &own[299]] {
            assert!(tablet.engine.get(id).unwrap().is_some());
            for region in [None, Some("r"), Some("b")] {
                assert!(!ids(&search(&tablet, &like(id, region))).contains(&id.as_str()));
            }
        }
        assert!(matches!(tablet.engine.get(&own[1].id), Err(Error::Ambiguous { .. })));
        assert!(matches!(
            try_search(&tablet, &like(&own[1].id, None)),
            Err(Error::Ambiguous { .. })
        ));
    }
}

#[tokio::test(start_paused = true)]
async fn a_capture_that_is_shared_in_half_precision_and_a_copy_of_its_original_are_one_record() {
    let site = Site::with_collection("share", json!({"dim": DIM, "dtype": "f16"})).await;
    upsert(&site, "b", &[given(1, json!({}))]).await;
    let tablet = site.tablet_of(&["r", "b"]).await;
    let own = capture(&tablet, given(0, json!("photo")));
    upsert(&site, "b", std::slice::from_ref(&own)).await;
    tablet.sync().await;
    assert!(tablet.engine.get(&own.id).unwrap().is_some());
    assert!(!ids(&search(&tablet, &like(&own.id, None))).contains(&own.id.as_str()));
}

/// Half precision has steps of 0.25 at 300.
#[tokio::test(start_paused = true)]
async fn shared_captures_with_a_large_offset_are_found_by_their_own_vectors_in_half_precision() {
    let settings = json!({"dim": DIM, "dtype": "f16"});
    let site = Site::with_collection("share", settings).await;
    let tablet = site.tablet().await;
    let own = Vec::from_iter((0..200).map(|n| {
        let vector = vector(n, DIM).iter().map(|value| 300.0 + 0.05 * value).collect();
        capture(&tablet, Given { vector, ..given(n, json!(n)) })
    }));
    let is_lost = |it: &&Given| {
        !ids(&search(&tablet, &json!({"vector": it.vector}))).contains(&it.id.as_str())
    };
    assert_eq!(own.iter().filter(is_lost).count(), 0);
    tablet.sync().await;
    assert_eq!(own.iter().filter(is_lost).count(), 0, "captures are lost");
}
