use std::collections::BTreeSet;

use super::*;

/// The best record of each of the `k` best values of `asset`.
fn exact_groups<'a>(records: &'a [Given], query: &[f32], k: usize) -> Vec<&'a Given> {
    let mut met = BTreeSet::new();
    let is_best =
        |it: &&Given| it.payload["asset"].is_null() || met.insert(it.payload["asset"].to_string());
    ranked(records, query).into_iter().filter(is_best).take(k).collect()
}

async fn assert_groups_are_found(mut records: Vec<Given>, queries: &[Vec<f32>]) {
    let captured = records.split_off(records.len() - 30);
    let (mut site, tablet) = synced(&records).await;
    let request = |query| json!({"vector": query, "group_by": "asset"});
    for found in search_cloud(&mut site, &request(&queries[0])).await {
        assert_eq!(ids(&found), ids(&search(&tablet, &request(&queries[0]))));
    }
    records.extend(captured.into_iter().map(|record| capture(&tablet, record)));
    let (mut hit, mut wanted) = (0, 0);
    for query in queries {
        let (found, exact) = (search(&tablet, &request(query)), exact_groups(&records, query, 10));
        let assets = BTreeSet::from_iter(found.hits.iter().map(|hit| &hit.payload));
        assert_eq!((found.hits.len(), assets.len()), (exact.len(), exact.len()));
        assert!(found.hits.is_sorted_by(|a, b| a.score >= b.score));
        (hit, wanted) = (hit + overlap(&found, &exact), wanted + exact.len());
    }
    assert!(hit * 100 >= wanted * 95, "{hit} of {wanted} best hits were found");
}

#[tokio::test(start_paused = true)]
async fn bursts_of_fifty_frames_give_one_hit_each() {
    let record = |n| Given { vector: frame(n % 60, n, 0.05), ..given(n, json!({"asset": n % 60})) };
    let queries = Vec::from_iter((0..40).map(|n| frame(n, 9000 + n, 0.5)));
    assert_groups_are_found((0..3000).map(record).collect(), &queries).await;
}

#[tokio::test(start_paused = true)]
async fn a_huge_group_around_the_query_hides_no_other_group() {
    let record = |n| match n % 20 {
        0 => given(n, json!({"asset": n})),
        _ => Given { vector: frame(1, n, 0.3), ..given(n, json!({"asset": "the substation"})) },
    };
    let queries = Vec::from_iter((0..20).map(|n| frame(1, 9000 + n, 0.3)));
    assert_groups_are_found((0..6000).map(record).collect(), &queries).await;
}

#[tokio::test(start_paused = true)]
async fn fewer_groups_than_k_are_all_found() {
    let record = |n: u64| given(n, json!({"asset": if n == 77 { 9 } else { n % 3 }}));
    let queries = Vec::from_iter((9000..9020).map(|n| vector(n, DIM)));
    assert_groups_are_found((0..2000).map(record).collect(), &queries).await;
}

#[tokio::test(start_paused = true)]
async fn no_two_hits_share_a_value_and_a_record_without_one_is_its_own_group() {
    let payloads = [
        (json!({"at": {"pole": 1}}), true),
        (json!({"at": {"pole": 1.0}}), false),
        (json!({"at": {"pole": "1"}}), true),
        (json!({"at": {"pole": [2, 3]}}), true),
        (json!({"at": {"pole": [3, 4]}}), false),
        (json!({"at": {"pole": 4}}), true),
        (json!({"at": {"pole": null}}), true),
        (json!({"at": {"pole": null}}), true),
        (json!({"at": {}}), true),
        (json!(null), true),
        (json!({"at": {"pole": 5}}), true),
    ];
    // Each is farther from the query than the one before. Those that lose take several rounds to pass.
    let copies =
        |&(ref payload, is_hit)| vec![(Value::clone(payload), is_hit); if is_hit { 1 } else { 60 }];
    let all = Vec::from_iter(payloads.iter().flat_map(copies));
    let at_angle = |n: u64| {
        let (sin, cos) = (n as f32 / 50.0).sin_cos();
        [&[cos, sin][..], &[0.0; DIM - 2]].concat()
    };
    let record =
        |(n, it): (u64, &(Value, bool))| Given { vector: at_angle(n), ..given(n, it.0.clone()) };
    let (mut site, tablet) = synced(&Vec::from_iter((0..).zip(&all).map(record))).await;
    let expected = Vec::from_iter((0..all.len()).filter(|&n| all[n].1).map(|n| n.to_string()));
    let request = json!({"vector": at_angle(0), "group_by": "at.pole"});
    assert_eq!(ids(&search(&tablet, &request)), expected);
    for found in search_cloud(&mut site, &request).await {
        assert_eq!(ids(&found), expected);
    }
}
