//! Words beside a vector, typos, and the limits of a long text.

use std::collections::BTreeSet;
use std::sync::Arc;

use cellsync_codec::{Metric, Record, Space, encode_group};
use cellsync_host::MemoryDisk;
use cellsync_index::{Index, MAX_TEXT_BYTES, Plan};
use rand::RngExt;
use rand_distr::StandardNormal;
use serde_json::{Value, json};

use crate::model::{DIR, open, rng, space};
use crate::words::{index_of, insert, notes, run, search};

/// The hits for the origin and the word "leak", among records at these squared distances from it.
fn lifted(records: &[(f32, bool)], k: usize) -> Vec<(f32, bool)> {
    let (mut index, space) = (open(&MemoryDisk::new(0)), space());
    let mut change = index.begin();
    for (number, &(distance, leaks)) in records.iter().enumerate() {
        let (mut vector, mut point) = (vec![0.0; space.dim()], vec![0.0; space.width()]);
        vector[number % space.dim()] = distance.sqrt();
        space.project(&vector, &mut point).unwrap();
        let encoded = encode_group(change.anchors(), number as u32, &[], &point);
        encoded.anchors.iter().for_each(|(id, anchor)| change.add_anchor(*id, anchor).unwrap());
        let payload = &json!({"note": if leaks { "leak" } else { "ok" }}).to_string();
        let id = &number.to_string();
        change.insert(0, Record { id, payload, code: &encoded.codes[0] }).unwrap();
    }
    change.commit(b"").unwrap();
    let request = json!({"vector": vec![0; space.dim()], "text": "leak", "k": k});
    run(&[&index.snapshot()], request).iter().map(|hit| records[hit.0]).collect()
}

#[test]
fn twins_and_bursts_of_any_size_neither_bring_far_records_in_nor_turn_common_words_off() {
    for (nearest, frames) in [(0.0, 1), (0.0, 4), (0.0, 12), (0.2, 1), (0.2, 12), (0.2, 150)] {
        for leaks_nearby in [false, true] {
            let burst = (0..frames).map(|frame| (nearest + 1e-6 * frame as f32, false));
            let near = (0..100).map(|it| (0.45 + 0.002 * it as f32, leaks_nearby && it % 4 == 3));
            let far = (0..200).map(|it| (1.0 + 0.005 * it as f32, it % 2 == 0));
            let hits = lifted(&Vec::from_iter(burst.chain(near).chain(far)), frames + 9);
            let leaks = hits.iter().filter(|hit| hit.1).count();
            assert!(hits[..frames].iter().all(|hit| hit.0 < 0.3), "{hits:?}");
            assert!(hits.iter().all(|hit| hit.0 < 1.0), "{hits:?}");
            assert!(leaks >= 7 || !leaks_nearby, "{hits:?}");
        }
    }
}

#[test]
fn a_common_word_brings_in_no_other_topic_however_far_apart_the_nearest_lie() {
    const DIM: usize = 384;
    let rng = &mut rng(1);
    let mut near = |centre: &[f32], noise: f32, length: f32| {
        let mut value =
            |at: &f32| at + noise / (DIM as f32).sqrt() * rng.sample::<f32, _>(StandardNormal);
        let vector = Vec::from_iter(centre.iter().map(&mut value));
        let scale = length / vector.iter().map(|value| value * value).sum::<f32>().sqrt();
        Vec::from_iter(vector.iter().map(|value| value * scale))
    };
    for (metric, longest) in [(Metric::Dot, 2.0f32), (Metric::Cosine, 1.0), (Metric::L2, 1.0)] {
        let space = Space::new(DIM, metric, 1).unwrap();
        let topics = [(); 30].map(|()| near(&[0.0; DIM], 1.0, 1.0));
        let mut points = vec![0.0; 15 * topics.len() * DIM];
        for (number, point) in points.chunks_mut(DIM).enumerate() {
            let step = (number % 15) as f32 / 14.0;
            let vector = near(&topics[number / 15], 1.0 - 0.6 * step, longest.powf(step));
            space.project(&vector, point).unwrap();
        }
        let mut index = Index::open(MemoryDisk::new(0), DIR.as_ref(), space.clone()).unwrap();
        let mut change = index.begin();
        let encoded = encode_group(change.anchors(), 0, &[], &points);
        encoded.anchors.iter().for_each(|(id, anchor)| change.add_anchor(*id, anchor).unwrap());
        for (number, code) in encoded.codes.iter().enumerate() {
            let payload = if number < 15 { r#""dry""# } else { r#""oil""# };
            change.insert(0, Record { id: &number.to_string(), payload, code }).unwrap();
        }
        change.commit(b"").unwrap();
        for length in [1.0 / longest, 1.0, longest, longest.powi(8)] {
            let request = json!({"vector": near(&topics[0], 0.6, length), "text": "oil"});
            let plan = Plan::new(serde_json::from_value(request).unwrap(), &space, None).unwrap();
            let page = plan.search(&[(&Arc::from("r"), &index.snapshot())], |_| {});
            assert!(
                page.hits.iter().all(|hit| hit.1.payload.contains("dry")),
                "{metric}, {length}"
            );
        }
    }
}

#[test]
fn a_code_whose_pieces_are_common_gets_one_answer_from_payloads_and_from_the_word_index() {
    for both_pieces in [0, 150] {
        let mut notes = vec!["photos/101-TX.jpg".to_owned()];
        notes.extend((200..400).map(|number| format!("{number}-TX")));
        notes.extend(vec!["TX beside 101".to_owned(); both_pieces]);
        notes.resize(512, "room 101".into());
        let payloads = Vec::from_iter(notes.iter().map(|note| json!(note)).enumerate());
        // An index of under 64 records has no shard.
        let [indexed, read] = [512, 63].map(|size| {
            let parts = Vec::from_iter(payloads.chunks(size).map(|payloads| {
                let mut index = open(&MemoryDisk::new(0));
                insert(&mut index, payloads.to_vec());
                index.snapshot()
            }));
            search(&Vec::from_iter(&parts), "101-TX", json!({}), 5)
        });
        assert_eq!(indexed, read);
        assert!(
            both_pieces > 0 || (read[0].0 == 0 && read[1..].iter().all(|hit| hit.1 < 1.0)),
            "{read:?}"
        );
    }
}

/// The hits whose scores have a typo's bonus, and no more.
fn corrected(index: &Index, text: &str, filter: Value) -> BTreeSet<usize> {
    let hits = search(&[&index.snapshot()], text, filter, 1000);
    hits.iter().filter(|hit| (4.0..16.0).contains(&hit.1)).map(|hit| hit.0).collect()
}

#[test]
fn a_word_before_a_voltage_or_a_time_is_no_correction_of_a_code() {
    let index = notes(&["feeder 11kV", "sub-feeder 11kV", "bay 16:46", "leak 54,559 l"]);
    assert_eq!(corrected(&index, "feeder 12, bay 160, leak 354", json!({})), [].into());
}

#[test]
fn a_typo_is_forgiven_in_a_spaced_code_that_starts_a_longer_word() {
    let index =
        notes(&["ARR 7613-02", "see ARR 7613.jpg", "ARR 7613/b", "due 2025-03-15", "bay 132/33kV"]);
    assert_eq!(corrected(&index, "ARR-7614", json!({})), [0, 1, 2].into());
    assert_eq!(corrected(&index, "due 2024, bay 133", json!({})), [].into());
}

#[test]
fn only_codes_that_no_record_has_count_towards_the_four_typos() {
    let ratings = "2025-03-15 110kV 630A 50Hz";
    let index = notes(&["ARR-1123", "BRK-2245", "CAP-3367", "DIS-4489", "FUS-5501", ratings]);
    for typos in [
        "ARR-1132 ARR-1132 BRK-2254 CAP-3376 DIS-4498 FUS-5510",
        "ARR 11233 BRK 22455 CAP 33677 DIS 44899 FUS 55011",
    ] {
        assert_eq!(
            corrected(&index, &format!("{ratings} {typos}"), json!({})),
            [0, 1, 2, 3].into()
        );
    }
}

#[test]
fn a_record_that_the_filter_leaves_out_does_not_keep_a_typo_from_being_forgiven() {
    for (code, manuals) in [("ARR-7631", 1), ("a/ARR 7631.pdf", 1), ("ARR-7631", 2000)] {
        let photo = json!({"kind": "photo", "asset": "ARR-7613"});
        let manuals = vec![json!({"kind": "manual", "asset": code}); manuals];
        let index = index_of([photo].into_iter().chain(manuals));
        assert_eq!(corrected(&index, "ARR-7631", json!({"kind": "photo"})), [0].into());
        assert_eq!(corrected(&index, "ARR-7631", json!({"kind": ["photo", "manual"]})), [].into());
    }
}

#[test]
fn the_limits_of_a_long_text_count_words_and_codes_as_they_were_typed() {
    let codes = Vec::from_iter((0..100).map(|number| format!("ARR-{}", 1000 + 87 * number)));
    let copies = codes.iter().enumerate().flat_map(|(at, code)| vec![&code[..]; 1 + at / 10]);
    let copies = Vec::from_iter(copies);
    let count =
        |all: &[&str], text: &str| search(&[&notes(all).snapshot()], text, json!({}), 1000).len();
    for list in [codes.join(" "), codes.join(","), codes.join(", ").replace('-', " ")] {
        assert_eq!(count(&copies, &list), copies.len(), "{list}");
    }
    let words = "oil-filled pad-mounted three-phase step-down transformer";
    assert_eq!(count(&[words, "transformer", "transformer"], words), 3);
}

#[test]
fn the_longest_text_overflows_no_score() {
    let letters = |number: usize| [number / 26, number % 26].map(|it| char::from(b'a' + it as u8));
    let word =
        |at: usize| Vec::from_iter((0..12).map(|it| String::from_iter(letters(12 * at + it))));
    let words = Vec::from_iter((0..12).map(|at| word(at).join("-"))).join(" ");
    let halves = Vec::from_iter((0..12).map(|at| word(at)[..6].join(" "))).join(" ");
    let numbers = Vec::from_iter((1000..1100).map(|number| number.to_string()));
    let runs = (1..=3).flat_map(|len| numbers.windows(len)).map(|run| run.concat());
    let all = format!("{words} {}", Vec::from_iter(runs).join(" "));
    let index = notes(&[vec![&all[..]], vec![&halves; 150], vec!["ok"; 10_000]].concat());
    let text = format!("{words} {}", numbers.join(" "));
    assert!(text.len() <= MAX_TEXT_BYTES);
    let hits = run(&[&index.snapshot()], json!({"text": text, "vector": vec![0; space().dim()]}));
    assert!(hits[0].0 == 0 && hits[0].1 >= 1600.0 && hits[1].1 < 1.0, "{hits:?}");
}

#[test]
fn a_cursor_counts_its_hits_apart_from_their_groups_values() {
    // The first thousand rank first, as they have both words.
    let pages = |values: usize| {
        let index = index_of((0..6000).map(|number| match number {
            ..1000 => json!({"note": "oil leak", "parts": Vec::from_iter(values * number..values * (number + 1))}),
            _ => json!({"note": "oil"}),
        }));
        let (snapshot, region, mut after) = (index.snapshot(), Arc::from("r"), String::new());
        let page = |_| {
            let request =
                json!({"text": "oil leak", "k": 1000, "group_by": "parts", "after": after});
            let plan = Plan::new(serde_json::from_value(request).unwrap(), &space(), None).ok()?;
            let page = plan.search(&[(&region, &snapshot)], |_| {});
            after = page.next;
            Some(page.hits.len())
        };
        Vec::from_iter((0..7).map_while(page))
    };
    assert_eq!(pages(30), [1000, 1000, 1000, 1000, 1000, 1000, 0]);
    assert_eq!(pages(38), [1000, 1000, 1000]);
}
