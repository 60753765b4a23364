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

/// Records on 20 topics, each with the note that its topic and its number give it.
fn topics(count: u64, note: impl Fn(u64, u64) -> &'static str) -> Vec<Given> {
    let record = |n| Given {
        vector: frame(n % 20, n, 0.5),
        ..given(n, json!({"note": note(n % 20, n / 20)}))
    };
    (0..count).map(record).collect()
}

#[tokio::test(start_paused = true)]
async fn a_common_word_brings_in_no_unrelated_record_and_a_rare_one_does() {
    let note = |topic, number| match (topic, number) {
        (19, 0) => "flashover",
        (10.., _) => "oil at the base of a wet tank by our old north gate",
        _ => "paint",
    };
    let (mut site, tablet) = synced(&topics(2000, note)).await;
    for topic in 0..4 {
        let mut request = json!({"vector": frame(topic, 5000, 0.5)});
        let nearest = search(&tablet, &request);
        for (text, rare) in [
            ("oil", None),
            ("oil at the base", None),
            ("oil flashover", Some("19")),
            ("oil at the base of a wet tank by our old north gate flashover", Some("19")),
        ] {
            request["text"] = text.into();
            let expected = BTreeSet::from_iter(rare.into_iter().chain(ids(&nearest)).take(10));
            for found in
                search_cloud(&mut site, &request).await.iter().chain([&search(&tablet, &request)])
            {
                assert_eq!(BTreeSet::from_iter(ids(found)), expected, "{text}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_best_hits_are_found_however_many_records_tie_on_their_words() {
    let note = |_, number: u64| match number % 12 {
        0 => "oil leak",
        1 => "leak",
        _ => "fine",
    };
    let records = topics(9600, note).into_iter().zip(0..);
    let records = Vec::from_iter(records.map(|(it, n)| Given { vector: vector(n, DIM), ..it }));
    let (mut site, tablet) = synced(&records).await;
    for (query, text) in (30..36).zip(["oil", "leak", "oil leak"].into_iter().cycle()) {
        let request = json!({"vector": vector(100 + query, DIM), "text": text});
        // A scan ranks every record.
        let [scanned, _] = search_cloud(&mut site, &request).await;
        assert_eq!(ids(&search(&tablet, &request)), ids(&scanned), "{text}");
    }
}
