use std::collections::BTreeSet;

use super::*;

/// Five frames of each asset. One asset in four has an oil leak.
fn notes(count: u64) -> Vec<Given> {
    let note =
        |asset: u64| if asset.is_multiple_of(4) { "Oil leak at the base" } else { "no defect" };
    let payload =
        |asset: u64| json!({"asset": format!("ARR-{}", 7000 + 37 * asset), "note": note(asset)});
    (0..count).map(|n| given(n, payload(n / 5))).collect()
}

#[tokio::test(start_paused = true)]
async fn a_code_finds_its_record_first_on_a_tablet_and_in_the_cloud() {
    let mut records = notes(400);
    records.push(given(900, json!({"part": "XK-55210"})));
    let (mut site, tablet) = synced(&records).await;
    for text in ["xk55210", "a spare XK-55219"] {
        let alone = json!({"text": text});
        let beside_vector = json!({"text": text, "vector": vector(3, DIM)});
        for request in [alone, beside_vector, json!({"text": text, "like": {"id": "3"}})] {
            let local = search(&tablet, &request);
            for found in search_cloud(&mut site, &request).await.iter().chain([&local]) {
                assert_eq!(
                    (ids(found)[0], found.hits.len()),
                    ("900", local.hits.len()),
                    "{request}"
                );
                assert!((found.hits[0].score - local.hits[0].score).abs() < 0.01, "{request}");
                assert!(found.hits.is_sorted_by(|a, b| a.score >= b.score));
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn text_finds_a_capture_at_once_and_never_after_its_delete() {
    let (site, _) = synced(&notes(100)).await;
    upsert(&site, "b", &[given(1, json!({"part": "XK-55210"}))]).await;
    let tablet = site.tablet_of(&["a", "b"]).await;
    tablet.sync().await;
    let own = capture(&tablet, given(900, json!({"part": "XK-55210", "kind": "photo"})));
    let found =
        |request| BTreeSet::from_iter(search(&tablet, &request).hits.into_iter().map(|hit| hit.id));
    for _ in 0..2 {
        assert_eq!(found(json!({"text": "xk55210"})), ["1".into(), own.id.clone()].into());
        assert_eq!(
            found(json!({"text": "xk55210", "own_captures": true})),
            [own.id.clone()].into()
        );
        assert_eq!(
            found(json!({"text": "xk55210", "filter": {"kind": "photo"}})),
            [own.id.clone()].into()
        );
        tablet.sync().await;
    }
    tablet.engine.delete(&[&own.id]).unwrap();
    assert_eq!(found(json!({"text": "xk55210"})), ["1".into()].into());
}

#[tokio::test(start_paused = true)]
async fn text_works_with_groups_and_pages() {
    let (mut site, tablet) = synced(&notes(400)).await;
    let query = Some(vector(5000, DIM));
    let cases = [
        (None, None, 100),
        (None, Some("asset"), 20),
        (query.clone(), None, 400),
        (query, Some("asset"), 80),
    ];
    for (vector, group_by, expected) in cases {
        let mut request =
            json!({"text": "oil leak", "vector": vector, "group_by": group_by, "k": 15});
        let mut shown = Vec::new();
        while shown.len() < expected {
            let found = search(&tablet, &request);
            assert_eq!(found.hits.len(), (expected - shown.len()).min(15));
            if shown.len() < 30 {
                for in_cloud in search_cloud(&mut site, &request).await {
                    assert_eq!(in_cloud.hits.len(), found.hits.len());
                    assert!(vector.is_none() || ids(&in_cloud) == ids(&found));
                }
            }
            request["after"] = found.next.into();
            shown.extend(found.hits);
        }
        assert!(search(&tablet, &request).hits.is_empty());
        assert!(shown.is_sorted_by(|a, b| a.score >= b.score));
        // The few records that are nearest to a vector may come before those with ordinary words.
        let has_words = |hit: &&cellsync::Hit| hit.payload.as_ref().unwrap().contains("Oil");
        assert!(
            shown[..20].iter().filter(has_words).count() >= if vector.is_some() { 16 } else { 20 }
        );
        let distinct =
            shown.iter().map(|hit| group_by.and(hit.payload.as_ref()).unwrap_or(&hit.id));
        assert_eq!(BTreeSet::from_iter(distinct).len(), expected);
        request["text"] = "oil".into();
        assert!(try_search(&tablet, &request).unwrap_err().to_string().contains("another query"));
    }
}
