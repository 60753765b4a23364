//! What words and codes find, and that the word index agrees with reading the payloads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellsync_codec::{Key, Record};
use cellsync_host::MemoryDisk;
use cellsync_index::{Filter, FilterError, Index, Plan, Ranker, Snapshot, TextQuery, WordCounts};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::model::{POOL, faults, open, rng, settle, space};

/// Adds records whose ids are their numbers.
pub fn insert(index: &mut Index, payloads: impl IntoIterator<Item = (usize, impl ToString)>) {
    let mut change = index.begin();
    POOL.anchors.iter().for_each(|(id, anchor)| change.add_anchor(*id, anchor).unwrap());
    for (number, payload) in payloads {
        let (id, payload) = (&number.to_string(), &payload.to_string());
        let code = &POOL.codes[number % POOL.codes.len()];
        change.insert(0, Record { id, payload, code }).unwrap();
    }
    change.commit(b"").unwrap();
}

pub fn remove(index: &mut Index, numbers: impl IntoIterator<Item = usize>) {
    let mut change = index.begin();
    change.remove_all(numbers.into_iter().map(|it| (0, Key::of(&it.to_string())))).unwrap();
    change.commit(b"").unwrap();
}

/// An index of `payloads`, and of enough other records that they are all in a shard.
pub fn index_of(payloads: impl IntoIterator<Item = impl ToString>) -> Index {
    let mut index = open(&MemoryDisk::new(0));
    let others = vec![json!({"note": "nothing to report"}).to_string(); 64];
    insert(&mut index, payloads.into_iter().map(|it| it.to_string()).chain(others).enumerate());
    index
}

pub fn notes(notes: &[&str]) -> Index {
    index_of(notes.iter().map(|note| json!({"note": note})))
}

/// The hits' numbers and scores.
pub fn search(parts: &[&Snapshot], text: &str, filter: Value, k: usize) -> Vec<(usize, f32)> {
    run(parts, json!({"text": text, "filter": filter, "k": k}))
}

pub fn run(parts: &[&Snapshot], request: Value) -> Vec<(usize, f32)> {
    let plan = Plan::new(serde_json::from_value(request).unwrap(), &space(), None).unwrap();
    let regions = Vec::from_iter((0..parts.len()).map(|part| Arc::from(part.to_string())));
    let page = plan.search(&Vec::from_iter(regions.iter().zip(parts.iter().copied())), |_| {});
    page.hits.into_iter().map(|(score, hit)| (hit.id.parse().unwrap(), score)).collect()
}

fn found(index: &Index, text: &str) -> Vec<usize> {
    search(&[&index.snapshot()], text, json!({}), 10).iter().map(|hit| hit.0).collect()
}

pub fn matching(index: &Index, field: &str, text: &str) -> BTreeSet<usize> {
    let (snapshot, filter) =
        (index.snapshot(), json!({field: {"match": text}}).try_into().unwrap());
    let listed = snapshot.list(&filter, None, usize::MAX);
    assert_eq!(snapshot.count_matches(&filter), listed.len(), "{text}");
    listed.iter().map(|record| record.id.parse().unwrap()).collect()
}

#[test]
fn case_accents_and_the_punctuation_in_a_code_are_ignored() {
    let code =
        &["arr7613", "ARR 7613", "arr 7613", "arr-7613", "ARR‑7613", "ＡＲＲ７６１３", "7613"][..];
    let part = &["P/N 17424-580", "pn17424580", "17424-580", "17424580", "17424 580", "17424"][..];
    let cases = [
        ("replaced ARR-7613.", code),
        ("(arr7613)", code),
        ("ARR 7613 is cracked", code),
        ("photos/ARR-7613-02.jpg", code),
        ("ARR-7612,ARR-7613's base", code),
        ("更换ARR-7613避雷器", code),
        ("gasket, P/N 17424-580", part),
        ("P/N:17424-580", part),
        ("VIN 1HGCM82633A004352", &["1hgcm-82633-a004352"]),
        ("550e8400-e29b-41d4-a716-446655440000", &["550E8400E29B41D4A716446655440000", "550e8400"]),
        ("2025-03-15T08:00:00Z", &["2025-03-15"]),
        ("Câble endommagé", &["cable ENDOMMAGE", "endommage\u{301}"]),
        ("Hauptstraße in Łódź", &["HAUPTSTRASSE", "lodz"]),
        ("ΟΔΟΣ ТП-1234 İSTANBUL", &["οδός", "тп1234", "istanbul"]),
        ("don't open the oil-filled ﬁlter", &["dont", "don’t", "oil filled", "filter"]),
        ("变压器漏油了", &["漏油", "变压器", "油"]),
        ("ケーブルが断線している", &["ｹｰﾌﾞﾙ", "断線"]),
        ("หม้อแปลงน้ำมันรั่ว", &["น้ำมัน"]),
        ("변압기에서 누유", &["변압기"]),
        ("तेल रिसाव", &["रिसाव"]),
    ];
    for (note, texts) in cases {
        let index = notes(&["ARR-1, a 油 and 17 others", note]);
        for text in texts {
            let is_shared = *text == "油";
            assert!(
                found(&index, text)[..=usize::from(is_shared)].contains(&1),
                "{text} in {note}"
            );
            assert!(matching(&index, "note", text).contains(&1), "{text} in {note}");
        }
    }
}

#[test]
fn text_is_found_in_every_string_but_not_in_names_or_numbers() {
    let deep = format!(r#"{}"needle"{}"#, r#"{"a":"#.repeat(600), "}".repeat(600));
    let index = index_of([
        r#"{"a": {"b": [{"c": "a needle"}]}}"#,
        r#"{"a": [["x", {"b" : "\"\u006eeedle\""}]]}"#,
        r#"{"a.b": 1, "a": {"b": "needle"}}"#,
        &deep,
        r#"{"needle": 76130, "a": [[{"needle" : 1}]], "b": "needles"}"#,
        "",
    ]);
    assert_eq!(BTreeSet::from_iter(found(&index, "needle 76130")), BTreeSet::from_iter(0..4));
}

#[test]
fn match_needs_all_the_words_in_one_string_of_that_field() {
    let index = index_of([
        json!({"note": "Leak of OIL"}),
        json!({"note": ["dry", "oil leak"]}),
        json!({"note": ["oil", "leak"]}),
        json!({"note": "oil", "title": "oil leak"}),
        json!({"note": "boil leaks, ARR-1 and BRK-7613", "a": {"note": "oil leak"}}),
    ]);
    assert_eq!(matching(&index, "note", "oil leak"), [0, 1].into());
    assert_eq!(matching(&index, "a.note", "oil leak"), [4].into());
    assert_eq!(matching(&index, "a", "oil"), [].into());
    assert_eq!(matching(&index, "note", "ARR-7613"), [].into());
    assert_eq!(matching(&index, "note", "BRK-7614"), [].into());
}

#[test]
fn a_match_without_words_or_with_too_many_is_refused() {
    let long = json!({"match": "a ".repeat(300)});
    for test in
        [json!({"match": " ?"}), json!({"match": 7}), json!({"match": "a", "lt": "b"}), long]
    {
        let error = Filter::try_from(json!({"note": test})).unwrap_err();
        assert_eq!(error, FilterError::BadMatch("note".into()));
    }
}

#[test]
fn a_rare_code_beats_rare_words_which_beat_common_ones_and_then_the_shorter_record_wins() {
    let index = notes(&[
        "oil and a great many other things that are beside the point",
        "oil",
        "arrester",
        "oil on the cracked arrester",
        "ARR-7613",
        "ARR-1000",
    ]);
    assert_eq!(found(&index, "cracked arrester oil ARR-7613"), [4, 3, 2, 1, 0]);
}

#[test]
fn a_whole_code_beats_a_longer_one_that_contains_it() {
    let index =
        notes(&["ARR-7613A", "ARR-7613-02", "ARR-7613 and a great many other things", "ARR-7614"]);
    assert_eq!(found(&index, "arr7613"), [2, 0, 1]);
}

#[test]
fn one_typo_in_a_code_still_finds_it() {
    let index = notes(&["ARR-1000 BRK-7614", "ARR-7613", "P/N 17424-580", "ТП-1234"]);
    let typos = ["ARR-7614", "ARR-7163", "ARR-763", "arr76133", "AR-7613", "QRR 7613", "ARR-76I3"];
    let cases = typos.map(|typo| (typo, 1)).into_iter();
    for (typo, expected) in cases.chain([("P/N 17442-580", 2), ("1742458", 2), ("ТР1234", 3)]) {
        let hits =
            search(&[&index.snapshot()], &format!("{typo}: nothing to report"), json!({}), 1);
        assert_eq!(hits[0].0, expected, "{typo}");
    }
    assert_eq!(found(&index, "QRR-7615"), [0; 0]);
}

#[test]
fn a_code_is_no_typo_while_a_live_record_of_any_index_has_it_exactly() {
    let (near, mut exact) = (notes(&["ARR-7614"]), notes(&["", "ARR-7613"]));
    let numbers = |exact: &Index| {
        let hits = search(&[&near.snapshot(), &exact.snapshot()], "arr7613", json!({}), 10);
        Vec::from_iter(hits.iter().map(|hit| hit.0))
    };
    assert_eq!(numbers(&exact), [1]);
    remove(&mut exact, [1]);
    assert_eq!(numbers(&exact), [0]);
}

/// A record for each of the pool's codes. One in ten is about an oil leak.
fn inspections() -> Index {
    let mut index = open(&MemoryDisk::new(0));
    let payload = |number: usize| {
        let note = if number % 10 == 3 { "an oil leak" } else { "no defect" };
        json!({"asset": format!("ARR-{}", 100_000 + 367 * number), "note": note})
    };
    insert(&mut index, (0..POOL.codes.len()).map(|number| (number, payload(number))));
    index
}

fn random_vector(rng: &mut ChaCha8Rng) -> Vec<f32> {
    (0..space().dim())
        .map(|axis| rng.random::<f32>() + if axis == 0 { 20.0 } else { 0.0 })
        .collect()
}

#[test]
fn a_rare_code_comes_first_beside_an_unrelated_vector_and_the_nearest_records_follow() {
    let (snapshot, rng) = (inspections().snapshot(), &mut rng(3));
    for _ in 0..20 {
        let vector = random_vector(rng);
        let nearest = run(&[&snapshot], json!({"vector": vector, "k": 1000}));
        let far = nearest[999].0;
        let text = format!("arr{}", 100_000 + 367 * far);
        let hits = run(&[&snapshot], json!({"vector": vector, "text": text}));
        let expected = [far].into_iter().chain(nearest[..9].iter().map(|hit| hit.0));
        assert!(hits.iter().map(|hit| hit.0).eq(expected), "{text}");
    }
}

#[test]
fn common_words_lift_the_near_records_that_have_them_but_do_not_drown_the_nearest() {
    let (snapshot, rng) = (inspections().snapshot(), &mut rng(4));
    for _ in 0..20 {
        let numbers = |request| Vec::from_iter(run(&[&snapshot], request).iter().map(|hit| hit.0));
        let vector = random_vector(rng);
        let nearest = numbers(json!({"vector": vector, "k": 1000}));
        let hits = numbers(json!({"vector": vector, "text": "oil leak"}));
        let leaks =
            |numbers: &[usize]| Vec::from_iter(numbers.iter().copied().filter(|it| it % 10 == 3));
        assert!(hits.contains(&nearest[0]));
        assert!(leaks(&hits).len() >= 5 && leaks(&nearest).starts_with(&leaks(&hits)), "{hits:?}");
    }
}

/// Some words are in most records and others in one, so that every form of postings is met.
fn random_word(rng: &mut ChaCha8Rng) -> String {
    let rank = 3000f64.powf(rng.random()) as u32;
    match rng.random_ratio(1, 6) {
        true => format!("tx{}", rng.random_range(10_000..30_000)),
        false => rank.to_string().bytes().map(|digit| char::from(digit - b'0' + b'a')).collect(),
    }
}

fn random_text(most_words: usize, rng: &mut ChaCha8Rng) -> String {
    Vec::from_iter((0..rng.random_range(1..=most_words)).map(|_| random_word(rng))).join(" ")
}

fn random_payload(rng: &mut ChaCha8Rng) -> Value {
    let tags = Vec::from_iter((0..rng.random_range(0..3)).map(|_| random_text(2, rng)));
    json!({"note": random_text(12, rng), "tags": tags, "crew": rng.random_range(0..3)})
}

/// Asserts that `indexes` answer as the payloads alone do, with no index.
fn check(indexes: &[&Index], model: &[(usize, Value)], queries: usize, rng: &mut ChaCha8Rng) {
    let snapshots = Vec::from_iter(indexes.iter().map(|index| index.snapshot()));
    let payloads = Vec::from_iter(model.iter().map(|(_, payload)| payload.to_string()));
    for _ in 0..queries {
        let text = random_text(*[2, 5, 60].choose(rng).unwrap(), rng);
        let (query, mut counts) = (TextQuery::parse(&text).unwrap(), WordCounts::default());
        let crews = rng.random_range(1..=3);
        for ((_, json), payload) in model.iter().zip(&payloads) {
            counts.add_payload(&query, payload, || json["crew"].as_u64() < Some(crews));
        }
        let mut ranker = Ranker::new(&query, &[], counts);
        let mut expected = Vec::new();
        for ((number, json), payload) in model.iter().zip(&payloads) {
            let score = ranker.score(payload);
            if score.is_match() && json["crew"].as_u64() < Some(crews) {
                expected.push((*number, ranker.relevance(score, None)));
            }
        }
        expected.sort_by(|a, b| b.1.total_cmp(&a.1));
        // From the fifth guess on, no record has a typo's bonus. Any of a tie may be that fifth.
        let mut guesses = (0..expected.len()).filter(|&at| (4.0..16.0).contains(&expected[at].1));
        let mut allowed = expected.clone();
        if let Some(fifth) = guesses.nth(4).filter(|_| text.contains(' ')) {
            ranker.doubt_guesses();
            let payloads = BTreeMap::from_iter(model.iter().map(|it| it.0).zip(&payloads));
            let last = expected[fifth].1;
            for (at, hit) in expected.iter_mut().enumerate().filter(|(_, hit)| hit.1 <= last) {
                let doubted = (hit.0, ranker.relevance(ranker.score(payloads[&hit.0]), None));
                allowed.push(doubted);
                *hit = if at < fifth { *hit } else { doubted };
            }
            expected.sort_by(|a, b| b.1.total_cmp(&a.1));
        }
        let k = *[1, 10, 300].choose(rng).unwrap();
        let hits = search(&Vec::from_iter(&snapshots), &text, json!({"crew": {"lt": crews}}), k);
        let scores = |hits: &[(usize, f32)]| Vec::from_iter(hits.iter().take(k).map(|hit| hit.1));
        assert_eq!(scores(&hits), scores(&expected), "{text}");
        assert!(hits.iter().all(|hit| allowed.contains(hit)), "{text}");

        let (field, text) = (*["note", "tags"].choose(rng).unwrap(), random_text(2, rng));
        let has_all = |string: &Value| {
            text.split(' ').all(|word| string.as_str().unwrap().split(' ').any(|it| it == word))
        };
        let expected = model.iter().filter(|(_, payload)| match &payload[field] {
            Value::Array(strings) => strings.iter().any(has_all),
            string => has_all(string),
        });
        let matches = BTreeSet::from_iter(indexes.iter().flat_map(|it| matching(it, field, &text)));
        assert_eq!(matches, expected.map(|(number, _)| *number).collect(), "{field}: {text}");
    }
}

#[test]
fn words_agree_with_the_payloads_as_two_indexes_grow_and_shrink() {
    let (rng, mut model, mut next) = (&mut rng(0), Vec::new(), 0..);
    let mut indexes = [0, 1].map(|_| open(&MemoryDisk::new(0)));
    for (step, inserts) in [30, 100, 500, 1, 3000, 70].into_iter().enumerate() {
        let new = Vec::from_iter(next.by_ref().take(inserts).map(|it| (it, random_payload(rng))));
        insert(&mut indexes[step % 2], new.clone());
        model.extend(new);
        let gone = Vec::from_iter(model.extract_if(.., |_| rng.random_bool(0.15)).map(|it| it.0));
        indexes.iter_mut().for_each(|index| remove(index, gone.clone()));
        check(&indexes.each_ref(), &model, 40, rng);
        indexes.iter_mut().for_each(|index| settle(index).unwrap());
        check(&indexes.each_ref(), &model, 10, rng);
    }
}

fn filled_disk(records: usize, rng: &mut ChaCha8Rng) -> (Arc<MemoryDisk>, Vec<(usize, Value)>) {
    let disk = MemoryDisk::new(0);
    let model = Vec::from_iter((0..records).map(|number| (number, random_payload(rng))));
    insert(&mut open(&disk), model.clone());
    (disk, model)
}

#[test]
fn words_agree_with_the_payloads_across_whole_shards() {
    let rng = &mut rng(1);
    let (disk, model) = filled_disk(70_000, rng);
    check(&[&open(&disk)], &model, 15, rng);
}

#[test]
fn a_damaged_word_index_gives_right_answers_and_is_made_again() {
    let rng = &mut rng(2);
    // The first stride spoils every node, and the last only a few.
    for stride in [11, 300, 2000] {
        let (disk, model) = filled_disk(3000, rng);
        let mut index = open(&disk);
        check(&[&index], &model, 5, rng);
        let mut files = disk.files().into_iter();
        let (path, size) = files.find(|it| it.0.extension() == Some("words".as_ref())).unwrap();
        (64..size).step_by(stride).for_each(|byte| disk.flip_mapped_bit(&path, 8 * byte).unwrap());

        check(&[&index], &model, 30, rng);
        assert!(index.snapshot().is_damaged());
        settle(&mut index).unwrap();
        check(&[&index], &model, 10, rng);
        assert!(!index.snapshot().is_damaged());
        assert_eq!(faults(&disk), Vec::<String>::new());
    }
}

#[test]
fn match_finds_a_code_that_a_payload_has_in_small_letters_with_a_space() {
    let filter = Filter::try_from(json!({"note": {"match": "ARR-7614"}})).unwrap();
    for note in ["ARR 7614", "arr 7614"] {
        assert!(filter.matches(&json!({"note": note}).to_string()), "match misses {note}");
    }
}

/// Asserts which texts match a note, in either case, both from the word index and from its payload.
fn assert_matches(note: &str, passing: &[&str], failing: &[&str]) {
    for note in [note.to_lowercase(), note.to_uppercase()] {
        let index = notes(&[&note]);
        for text in passing.iter().chain(failing) {
            let filter = Filter::try_from(json!({"note": {"match": text}})).unwrap();
            let by_payload = filter.matches(&json!({"note": note}).to_string());
            let by_index = matching(&index, "note", text).contains(&0);
            assert_eq!([by_payload, by_index], [passing.contains(text); 2], "{text} in {note}");
        }
    }
}

#[test]
fn match_finds_a_code_whose_pieces_are_side_by_side_and_in_order() {
    assert_matches("AB-12-CD-34-EF-56", &["AB12-CD34", "cd34ef56"], &["AB12-EF56", "CD34-AB12"]);
    assert_matches("ARR - 7621", &["arr7621", "ARR-7621"], &["7621-ARR", "ARR-762"]);
    assert_matches("transformer 12 leaks", &["leaks transformer-12"], &["dry transformer-12"]);
    assert_matches("AT 1000 and ARR 2000", &["at1000 arr2000"], &["ARR-1000", "at2000"]);
}

#[test]
fn digits_of_every_script_are_the_same_digits() {
    assert_matches("محول ٧٦٩٩", &["7699", "۷۶۹۹", "७६९९"], &["7698"]);
    assert_matches("ARR-1234567890", &["arr١٢٣٤٥٦٧٨٩٠", "๑๒๓๔๕๖๗๘๙๐"], &[]);
}

#[test]
fn a_decimal_point_is_not_ignored() {
    for note in ["1.5 kV", "1,5 kV", "U=1.5kV", "0.5-1.5 kV", "It was 1.5.", "١٫٥"] {
        assert_matches(note, &["1.5", "1,5"], &["15", "5.1", "15kV"]);
    }
    assert_matches("15 kV on 1 5", &["15kV"], &["1.5"]);
    assert_matches("1,500 V on 15.03.25", &["1500", "15-03-25", "150325"], &[]);
}

#[test]
fn a_fraction_is_the_same_without_its_zero() {
    for note in [".5 mm", "gap .5 mm", "gap=.5 mm", "(.5mm)", "0.5 mm"] {
        assert_matches(note, &[".5 mm", "0.5mm", "0,5"], &["5 mm", "5"]);
    }
    for note in ["gap 5 mm", "No.5", "wait...5"] {
        assert_matches(note, &["5"], &[".5"]);
    }
    assert_matches("PF:.95 and shims .5/.75 mm", &[".95", ".75 mm"], &["75 mm"]);
    for note in ["marked \".25 in", "间隙.25", "(done).25 left", "PF:.25", "No:.25"] {
        assert_matches(note, &[".25", "0.25", "25", note], &["2.5", "5"]);
    }
    assert_matches("see pole .7613", &["7613", "0.7613"], &[]);
}

#[test]
fn a_fraction_after_an_opening_quote_or_a_sign_is_no_whole_number() {
    let queries = ["\".25 mm\"", "“.25 mm”", "gap '.25 mm'", "≈.25 mm", "⌀.25 mm"];
    assert_matches("gap .25 mm", &queries, &[]);
    assert_matches("gap 0.25 mm", &queries, &[]);
    assert_matches("gap 25 mm", &[], &queries);
}

#[test]
fn punctuation_after_a_list_or_a_code_is_no_unit() {
    for end in [" (north side)", " - cracked", "!", "?", "\tleaning"] {
        assert_matches(&format!("poles 98,101{end}"), &["98", "101"], &[]);
        assert_matches(&format!("replaced ARR 7613.2{end}"), &["ARR-7613"], &[]);
    }
    for note in ["12,47 %", "12,47\tkV", "12,47-kV line"] {
        assert_matches(note, &["12.47"], &["47"]);
    }
}

#[test]
fn a_number_after_an_abbreviations_stop_is_whole() {
    assert_matches("pole N° 5", &["N°.5"], &["N°.50"]);
    assert_matches("Pole No: 45", &["No:.45"], &[]);
    for note in ["เสา กม.12", "เสา กม. 12"] {
        assert_matches(note, &["กม.12", "12"], &["0.12"]);
    }
}

#[test]
fn an_extension_that_starts_with_a_digit_is_found_with_its_point() {
    assert_matches("photos/a.7z", &[".7z", "7z", "a.7z"], &["0.7z", ".7", ".7x"]);
    for note in ["5mm", "gap 5 mm", "2.5mm"] {
        assert_matches(note, &[], &[".5mm"]);
    }
}

#[test]
fn the_case_of_a_payload_does_not_change_its_score() {
    let index = notes(&["ARR 7614 IN 1987", "arr 7614 in 1987", "ARR-7615"]);
    for (text, bonus) in [("arr7614", 16.0), ("in1987", 0.0)] {
        let hits = search(&[&index.snapshot()], text, json!({}), 10);
        assert!(matches!(hits[..], [(_, a), (_, b)] if a == b && a.floor() == bonus), "{hits:?}");
    }
}

#[test]
fn text_finds_a_code_with_a_space_though_another_record_has_it_with_a_hyphen() {
    for spaced in ["pump 12", "AT 1000", "transformer 12"] {
        let code = spaced.replace(' ', "-");
        assert_eq!(found(&notes(&[&code, spaced]), &code).len(), 2, "{code}");
    }
}

#[test]
fn text_is_found_in_a_payload_that_is_a_string_or_a_list() {
    let payloads =
        [r#""a needle""#, r#" ["x", "needle"]"#, r#"[{"a": "needle"}]"#, r#"[{"needle": 1}]"#];
    let mut unindexed = open(&MemoryDisk::new(0));
    insert(&mut unindexed, payloads.into_iter().enumerate());
    for index in [index_of(payloads), unindexed] {
        assert_eq!(BTreeSet::from_iter(found(&index, "needle")), [0, 1, 2].into());
    }
}

#[test]
fn match_passes_no_other_number() {
    for note in ["busbar 0.4kV", "busbar 0,4 kV"] {
        assert_matches(note, &["0.4kV", "0,4 kV"], &["4kV", "4 kV", "04kV", "0 kV"]);
    }
    assert_matches("shim 6.350 mm", &["6.350", "6,350mm"], &["6350", "350"]);
    assert_matches("gap 0,125 in", &["0.125"], &["0125", "125"]);
    assert_matches("cable 3x2.5mm", &["2.5mm", "3x2,5"], &["5mm", "3x2", "3x25"]);
    assert_matches("feeder 7 110kV", &["feeder 110 kV"], &["feeder 1 10kV"]);
}

#[test]
fn a_point_or_comma_that_may_be_no_decimal_one_is_read_both_ways() {
    assert_matches("1,500V", &["1500V", "1.500 V"], &["500V"]);
    assert_matches("poles 7613,7614", &["7613", "7614", "7613.7614"], &["761"]);
    assert_matches("photos/ARR-7613.2.jpg", &["ARR-7613", "ARR-7613.2"], &["ARR-7613.3"]);
    for note in ["杆号7613，10kV线路", "2025-03-15,7613,ok", "poles 7613,88", "ARR 7613.2.jpg"]
    {
        assert_matches(note, &["7613"], &[]);
    }
    assert_matches("poles 98,101 and 12,13", &["98", "101", "98101", "12", "13", "12.13"], &[]);
    for note in ["replaced ARR 7613.2", "ARR:7613.2 is cracked", "ARR/7613.2 leans"] {
        assert_matches(note, &["ARR-7613", "ARR 7613", "7613.2"], &["7613.3"]);
    }
    assert_matches("weighs 1250.5 kg", &["1250.5"], &["1250", "5 kg"]);
    assert_matches("TX12,11kV", &["TX12", "11kV"], &[]);
    assert_matches("13,800 V on 3x25,40mm", &["13800V", "25.40mm"], &["800", "13", "40mm", "3x25"]);
    assert_matches("TX-12.1 17424-580.2", &["TX-12", "17424-580"], &["TX-121"]);
    assert_matches("bays 1,2,3 at 1.5,2.5", &["2", "3", "2.5"], &["1.2", "5"]);
}

#[test]
fn a_number_with_a_unit_or_a_currency_is_no_list() {
    for note in
        ["21,25 °C", "21,25%", "21,25 kvar", "21,25 in", "21,25\u{a0}€", "€ 21,25", "21,25/h"]
    {
        assert_matches(note, &["21.25"], &["21", "25"]);
    }
    for note in ["13,800 volts", "$13,800", "USD13,800", "13,800-volt", "13,800/480 V"] {
        assert_matches(note, &["13800"], &["13", "800"]);
    }
}

#[test]
fn thousands_are_found_inside_a_longer_word() {
    for note in ["load=13,800", "No.13,800", "34,500-13,800 V", "13,800/7,200V"] {
        assert_matches(note, &["13800"], &[]);
    }
    assert_matches("132,000/480 V", &["132000"], &[]);
}

#[test]
fn thousands_are_found_before_a_unit_however_many_groups_they_have() {
    assert_matches("132,000V", &["132000", "132000V"], &[]);
    for note in ["132,000V/33,000V", "132,000V,33,000V", "3x132,000V", "132,000V.", "to 132,000V"] {
        assert_matches(note, &["132000"], &[]);
    }
    assert_matches("1,132,000V", &["1132000", "1132000V"], &["132000"]);
    assert_matches("load=1,132,000", &["1132000"], &[]);
    assert_matches("132,000.5V", &["132000.5"], &["132000"]);
    assert_matches("7613,100,200V 0.5,100V 1,200,30V", &[], &["100200", "0.5100", "1200"]);
}

#[test]
fn two_numbers_may_be_a_list_before_any_verb() {
    assert_matches("poles 98,101 require paint", &["98", "101", "98101"], &[]);
    assert_matches("poles 98,100 need paint", &["98", "100"], &[]);
    for note in ["poles 12,87 lean", "Masten 12,87 ersetzt", "опоры 12,87 заменены"] {
        assert_matches(note, &["12", "87", "12.87"], &[]);
    }
}

#[test]
fn a_round_number_or_one_before_a_units_name_is_no_list() {
    assert_matches("a 12,500 rating", &["12500"], &["12", "500"]);
    for unit in ["kilovolts", "metres", "inches", "kilos", "amps", "кВ"] {
        assert_matches(&format!("12,47 {unit}"), &["12.47"], &["12", "47"]);
    }
}

#[test]
fn two_numbers_may_be_a_list_before_a_word_that_is_no_unit() {
    assert_matches("weighs 12,500 when full, and affects 14,200 people", &[], &["500", "200"]);
    for note in ["poles 98,101 replaced", "pole 98,101 leaning"] {
        assert_matches(note, &["98", "101", "98101"], &[]);
    }
    for note in ["reads 21,25 kvar", "reads 21,25 percent", "weighs 21,25 kg", "at 21,25 degrees"] {
        assert_matches(note, &["21.25"], &["21", "25"]);
    }
    assert_matches("serves 13,800 customers", &["13800"], &["13", "800"]);
}

/// A birthday search found them.
#[test]
fn long_words_and_fields_with_one_64_bit_hash_are_told_apart() {
    let [one, other] = ["averylongwordendgpeonknnafimodfe", "averylongwordendhedpapkpcebdhpmo"];
    assert_matches(one, &[one], &[other]);
    let index = index_of([json!({one: "oil"}), json!({other: "oil"})]);
    assert_eq!(matching(&index, one, "oil"), [0].into());
}

#[test]
fn match_needs_the_characters_of_a_script_with_no_spaces_side_by_side() {
    assert_matches("高电压，低电流", &["高电压", "低电流", "电流 高"], &["高电流", "电压低"]);
    assert_matches("เสาเสียหาย", &["เสา", "เสียหาย"], &["สาย"]);
    assert_matches("东京，京都，东京 都", &["东京", "京都"], &["东京都"]);
}

#[test]
fn a_symbol_does_not_join_the_word_beside_it() {
    assert_matches("Megger™ of 7613¹", &["megger", "Megger™", "7613"], &["761"]);
    assert_matches("1½ inch", &["1 1/2", "1½"], &["11"]);
    assert_matches("SF₆ in 16mm²", &["sf6", "16mm2", "16mm"], &[]);
}

#[test]
fn marks_that_spell_nothing_hide_no_word() {
    assert_matches("مح\u{640}\u{640}ول", &["محول"], &[]);
    assert_matches("з\u{2bc}єднання", &["з'єднання", "з’єднання"], &[]);
    assert_matches("电\u{2f12} 17424-\u{200b}580", &["电力", "17424580"], &[]);
    assert_matches("\u{337f}東芝 5\u{3314}級", &["株式会社東芝", "キロ級"], &[]);
    for note in ["oil-trans\u{200b}former 1.\u{200b}5", "oil-transformer 1.5"] {
        assert_matches(
            note,
            &["transformer", "trans\u{200b}former", "tra\u{200b}nsformer", "1.5"],
            &[],
        );
    }
    assert_matches("時々OFFになる", &["off", "時々"], &[]);
    assert_matches("oil\u{200b}leak", &["leak", "oil"], &[]);
    assert_matches("น้ำ\u{200b}มัน", &["น้ำมัน"], &[]);
}

#[test]
fn a_size_or_a_type_is_found_by_its_parts_and_a_hash_only_whole() {
    assert_matches("M12x50mm 3AP1FG145", &["M12", "50mm", "3AP1", "145"], &["M50"]);
    let hash = "d41d8cd98f00b7613e9800998ecf8427";
    assert_matches(hash, &[hash], &["7613"]);
}

#[test]
fn text_finds_a_code_in_any_longer_word_whatever_other_records_there_are() {
    let cases = [
        (
            "ARR-7613",
            &["photos/ARR 7613.jpg", "Asset:ARR 7613", "ARR 7613-02", "ARR 7613/7614"][..],
        ),
        ("4410-TX", &["photos/4410-TX.jpg", "4410-TX-02"]),
        ("17424-580", &["17424-580-02", "9-17424-580"]),
        ("AB12-CD34", &["AB-12-CD-34-EF-56"]),
    ];
    for (code, longer) in cases {
        for other in ["7613 ARR TX 4410", code] {
            let mut index = notes(&[longer, &[other, longer[0]]].concat());
            remove(&mut index, [longer.len() + 1]);
            let hits = search(&[&index.snapshot()], code, json!({}), 100);
            let inner = hits.iter().filter(|(_, score)| (1.0..4.0).contains(score));
            let numbers = BTreeSet::from_iter(inner.map(|hit| hit.0));
            assert_eq!(numbers, BTreeSet::from_iter(0..longer.len()), "{code}: {hits:?}");
        }
    }
}

#[test]
fn nearness_does_not_depend_on_an_offset_of_all_distances() {
    for offset in [0.0, 2.0, -64.0] {
        let distances = Vec::from_iter((0..10u8).map(|rank| offset + f32::from(rank) / 1024.0));
        let scale = cellsync_index::DistanceScale::of(&distances, offset);
        assert_eq!([distances[0], distances[9]].map(|it| scale.nearness(it)), [1.0, 0.25]);
    }
}

#[test]
fn a_code_is_no_typo_while_a_record_has_it_with_a_space() {
    for (spaced, other) in [("BREAKER 7613", "BREAKER-7614"), ("17424 580", "17424-581")] {
        assert_eq!(found(&notes(&[other, spaced]), &spaced.replace(' ', "-"))[0], 1, "{spaced}");
    }
}

#[test]
fn a_code_with_a_long_label_and_a_space_comes_before_the_nearest_records() {
    let snapshot = notes(&["7613 BREAKER", "BREAKER 7613", "since 7613"]).snapshot();
    let with_bonus = |text| {
        let hits = run(&[&snapshot], json!({"text": text, "vector": vec![1; space().dim()]}));
        Vec::from_iter(hits.iter().filter(|hit| hit.1 >= 1.0).map(|hit| hit.0))
    };
    assert_eq!([with_bonus("BREAKER-7613"), with_bonus("SINCE-7613")], [vec![1], vec![]]);
}

#[test]
fn a_burst_of_frames_does_not_make_all_else_far() {
    let burst = Vec::from_iter((0..10u8).map(|rank| 0.5 + f32::from(rank) * 1e-6));
    assert!(cellsync_index::DistanceScale::of(&burst, 0.0).nearness(0.52) > 0.05);
}

#[test]
fn a_code_whose_pieces_are_all_common_is_found_in_a_longer_word_by_those() {
    let index = notes(&[&["01-02-BAY", "01-02-BAY-03"][..], &["BAY 02 and 01"; 150]].concat());
    let hits = search(&[&index.snapshot()], "01-02-BAY", json!({}), 1000);
    assert!(hits[0].0 == 0 && hits.iter().any(|hit| hit.0 == 1), "{hits:?}");
}
