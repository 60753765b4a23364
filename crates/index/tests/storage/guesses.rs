//! What only passes for an asset code leaves room for the other hits.

use std::sync::Arc;

use base64::Engine;
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD};
use cellsync_index::{Index, Plan};
use rand::RngExt;
use serde_json::{Value, json};

use crate::model::{rng, space};
use crate::words::{index_of, matching, notes, run, search};

/// Three records of each asset from EQ-6200 on, so that 30 are one typo from `630A`.
fn assets() -> Index {
    let note = |number| if number % 100 == 42 { "breaker trips" } else { "routine check" };
    index_of((0..600).map(|it| json!({"asset": format!("EQ-{}", 6200 + it / 3), "note": note(it)})))
}

fn is_guess(hit: &(usize, f32)) -> bool {
    (300..330).contains(&hit.0)
}

fn paged(index: &Index, mut request: Value, k: usize, hits: usize) -> Vec<(usize, f32)> {
    let (snapshot, region, mut all) = (index.snapshot(), Arc::from("r"), Vec::new());
    request["k"] = k.into();
    while all.len() < hits {
        let plan = Plan::new(serde_json::from_value(request.clone()).unwrap(), &space(), None);
        let page = plan.unwrap().search(&[(&region, &snapshot)], |_| {});
        assert_eq!(page.hits.len(), k, "{request}");
        all.extend(page.hits.iter().map(|(score, hit)| (hit.id.parse::<usize>().unwrap(), *score)));
        request["after"] = page.next.into();
    }
    all
}

#[test]
fn a_guessed_code_takes_four_places_before_what_the_other_words_find() {
    let snapshot = assets().snapshot();
    let hits = search(&[&snapshot], "630A breaker trips", json!({}), 100);
    assert!(hits[..4].iter().all(|hit| is_guess(hit) && hit.1 >= 4.0), "{hits:?}");
    assert!(hits[4..10].iter().all(|hit| hit.0 % 100 == 42), "{hits:?}");
    assert_eq!(hits.iter().filter(|hit| is_guess(hit)).count(), 30);
    let alone = search(&[&snapshot], "630A", json!({}), 30);
    assert!(alone.iter().all(|hit| is_guess(hit) && hit.1 >= 4.0), "{alone:?}");
}

#[test]
fn a_guessed_code_takes_four_places_before_the_nearest_records() {
    let (snapshot, vector) = (assets().snapshot(), vec![1; space().dim()]);
    let nearest = run(&[&snapshot], json!({"vector": vector, "k": 1000}));
    let hits = run(&[&snapshot], json!({"vector": vector, "text": "630A"}));
    let guesses = nearest.iter().filter(|hit| is_guess(hit)).take(4);
    assert!(guesses.map(|hit| hit.0).eq(hits[..4].iter().map(|hit| hit.0)), "{hits:?}");
    assert!(nearest[..3].iter().all(|near| hits.iter().any(|hit| hit.0 == near.0)), "{hits:?}");
}

#[test]
fn the_places_of_guesses_are_counted_over_all_pages_and_by_groups() {
    let index = assets();
    for vector in [None, Some(vec![1; space().dim()])] {
        for group_by in [None, Some("asset")] {
            let request = json!({"text": "630A trips", "vector": vector, "group_by": group_by});
            let whole = paged(&index, request.clone(), 12, 12);
            assert_eq!(whole.iter().filter(|hit| hit.1 >= 4.0).count(), 4, "{request}");
            for k in [1, 3, 4, 6] {
                assert_eq!(paged(&index, request.clone(), k, 12), whole, "{request}, {k}");
            }
        }
    }
}

#[test]
fn base64_has_no_asset_codes_and_is_found_whole() {
    let rng = &mut rng(0);
    let mut thumbnail = |number: usize| {
        let bytes = Vec::from_iter((0..1600).map(|_| rng.random::<u8>()));
        let text = BASE64_STANDARD.encode(&bytes);
        match number % 5 {
            0 => BASE64_URL_SAFE_NO_PAD.encode(bytes),
            1 => format!("data:image/webp;base64,{text}"),
            2 => {
                Vec::from_iter(text.as_bytes().chunks(76).map(String::from_utf8_lossy)).join("\r\n")
            }
            3 => format!("ARR-7613\n{text} leak"),
            _ => BASE64_STANDARD.encode(&bytes[..32]),
        }
    };
    let thumbnails = Vec::from_iter((0..400).map(&mut thumbnail));
    let index = notes(&Vec::from_iter(thumbnails.iter().map(String::as_str)));
    let codes = ('a'..='z').flat_map(|letter| (10..20).map(move |it| format!("{letter}{it}")));
    for code in codes {
        assert_eq!(
            search(&[&index.snapshot()], &code, json!({}), 1).iter().find(|it| it.1 >= 1.0),
            None
        );
    }
    assert_eq!(matching(&index, "note", "ARR-7613 leak").len(), 80);
    assert_eq!(matching(&index, "note", &thumbnails[4]), [4].into());
    assert_eq!(search(&[&index.snapshot()], &thumbnails[0], json!({}), 1)[0].0, 0);
}

#[test]
fn base64_of_data_with_many_zeros_has_no_asset_codes() {
    let rng = &mut rng(0);
    let mut mask = |number: usize| {
        let share = (number % 10) as f64 / 10.0;
        let mut byte = |at| {
            let is_zero =
                if number < 200 { f64::from(at) < 1600.0 * share } else { rng.random_bool(share) };
            if is_zero { 0 } else { rng.random::<u8>() }
        };
        BASE64_STANDARD.encode(Vec::from_iter((0..1600).map(&mut byte)))
    };
    let masks = Vec::from_iter((0..400).map(&mut mask));
    let snapshot = notes(&Vec::from_iter(masks.iter().map(String::as_str))).snapshot();
    for code in ('a'..='z').flat_map(|letter| (10..20).map(move |it| format!("{letter}{it}"))) {
        assert_eq!(search(&[&snapshot], &code, json!({}), 1).iter().find(|it| it.1 >= 1.0), None);
    }
}

#[test]
fn readings_and_paths_in_capitals_do_not_pass_for_base64() {
    let path = "NORTHERN_DISTRICT/WESTFIELD_SUBSTATION/".repeat(4) + "110kV/BRK-7613/FRONT.JPG";
    for note in ["sensor/BRK-7613/topOilTempC=85 at noon", &path] {
        assert_eq!(matching(&notes(&[note]), "note", "BRK-7613"), [0].into(), "{note}");
    }
}

#[test]
fn long_paths_and_lists_do_not_pass_for_base64() {
    let starts = [
        "InspectionPhotos/NorthRegion/",
        "11kV/33kV/",
        "ARR-1000/",
        "AAAC1000/",
        "d41d8cd98f00b204e98/",
    ];
    for start in
        starts.map(|it| it.repeat(20)).into_iter().chain(["aB3xYz9QwErTy12AbCdEfGh/".into()])
    {
        let index = notes(&[&format!("{start}ARR-7613.jpg")]);
        assert_eq!(matching(&index, "note", "ARR-7613"), [0].into(), "{start}");
    }
}
