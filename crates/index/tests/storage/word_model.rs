//! A slow, plain model of `docs/words.md`, against which the index answers on random text.
//!
//! The model never splits a string. It knows the *things* that each string names, and the strings and
//! the queries spell those in any of the ways that the manual calls the same.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_host::MemoryDisk;
use cellsync_index::Index;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::model::{open, rng, settle};
use crate::words::{insert, matching, remove, search};

/// Each is the spellings of one word or number, and none is an asset code.
const WORDS: [&[&str]; 14] = [
    &["oil"],
    &["leak"],
    &["leaking"],
    &["cable", "câble", "ca\u{302}ble", "ｃａｂｌｅ"],
    &["strasse", "straße"],
    &["lodz", "łódź"],
    &["transformer", "trans\u{200b}former", "trans\u{ad}former"],
    &["οδος", "οδός"],
    &["محول", "مح\u{640}ول"],
    &["1.5", "1,5", "١٫٥"],
    &["15", "१५"],
    &["5"],
    &["0.4", "0,4"],
    &["4"],
];
const CHARACTERS: [char; 5] = ['高', '低', '电', '压', '流'];

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Thing {
    Word(usize),
    /// Two words of letters with a hyphen.
    Compound(usize, usize),
    Chinese(String),
    /// Three letters and four digits.
    Code(String),
    InLongerWord(String),
}

impl Thing {
    fn sought(rng: &mut ChaCha8Rng) -> Thing {
        match rng.random_range(0..6) {
            0 => {
                let length = rng.random_range(1..=3);
                Thing::Chinese((0..length).map(|_| CHARACTERS.choose(rng).unwrap()).collect())
            }
            1 | 2 => {
                let label = ["arr", "arc", "brk"].choose(rng).unwrap();
                Thing::Code(format!("{label}{}", rng.random_range(7600..7720)))
            }
            _ => Thing::Word(rng.random_range(..WORDS.len())),
        }
    }

    fn stored(rng: &mut ChaCha8Rng) -> Thing {
        match (Thing::sought(rng), Thing::sought(rng)) {
            (Thing::Word(first @ ..6), Thing::Word(second @ ..6)) => Thing::Compound(first, second),
            (Thing::Chinese(first), Thing::Chinese(second)) => Thing::Chinese(first + &second),
            (Thing::Code(code), Thing::Code(_)) => Thing::InLongerWord(code),
            (thing, _) => thing,
        }
    }

    /// A code has one of the `joints` between its letters and its digits.
    fn spelling(&self, joints: &[&str], rng: &mut ChaCha8Rng) -> String {
        let mut word = |word: &usize| *WORDS[*word].choose(rng).unwrap();
        match self {
            Thing::Word(only) => word(only).into(),
            Thing::Compound(first, second) => [word(first), word(second)].join("-"),
            Thing::Chinese(word) => word.replace('高', ["高", "\u{2fbc}"].choose(rng).unwrap()),
            Thing::Code(code) => [&code[..3], &code[3..]].join(joints.choose(rng).unwrap()),
            Thing::InLongerWord(code) => {
                let code = Thing::Code(code.clone()).spelling(joints, rng);
                let words = &["photos/@.jpg", "asset:@", "@-02", "@/b"];
                words.choose(rng).unwrap().replace('@', &code)
            }
        }
    }

    fn has(&self, sought: &Thing) -> bool {
        match (self, sought) {
            (Thing::Compound(first, second), Thing::Word(word)) => [first, second].contains(&word),
            (Thing::Chinese(long), Thing::Chinese(short)) => long.contains(short),
            (Thing::InLongerWord(inner), Thing::Code(code)) => inner == code,
            _ => self == sought,
        }
    }

    /// Whether it has some part of `sought`, which may make its record a hit.
    fn has_part_of(&self, sought: &Thing) -> bool {
        match (self, sought) {
            (Thing::Chinese(own), Thing::Chinese(word)) => word.chars().any(|it| own.contains(it)),
            (Thing::Code(own) | Thing::InLongerWord(own), Thing::Code(code)) => {
                own[..3] == code[..3] || own[3..] == code[3..]
            }
            _ => false,
        }
    }

    fn is_one_typo_from(&self, code: &str) -> bool {
        let (Thing::Code(own) | Thing::InLongerWord(own)) = self else { return false };
        let (own, code) = (own.as_bytes(), code.as_bytes());
        match Vec::from_iter((0..own.len()).filter(|&at| own[at] != code[at]))[..] {
            [_] => true,
            [at, next] => next == at + 1 && (own[at], own[next]) == (code[next], code[at]),
            _ => false,
        }
    }
}

fn spell(things: &[Thing], joints: &[&str], gap: &str, rng: &mut ChaCha8Rng) -> String {
    let text = Vec::from_iter(things.iter().map(|thing| thing.spelling(joints, rng))).join(gap);
    if rng.random() { text.to_uppercase() } else { text }
}

/// The things in each string of a record's two fields.
struct Stored {
    notes: Vec<Vec<Thing>>,
    title: Vec<Thing>,
    crew: u32,
}

impl Stored {
    fn random(rng: &mut ChaCha8Rng) -> Stored {
        let (notes, crew) = (rng.random_range(0..3), rng.random_range(0..3));
        let mut string = || Vec::from_iter((0..rng.random_range(0..5)).map(|_| Thing::stored(rng)));
        Stored { title: string(), notes: (0..notes).map(|_| string()).collect(), crew }
    }

    fn payload(&self, rng: &mut ChaCha8Rng) -> String {
        let gap = [" ", ", ", ". ", "\n", ") ("].choose(rng).unwrap();
        let mut string =
            |things: &Vec<_>| spell(things, &["-", "", " ", "\u{2011}", "_"], gap, rng);
        let notes = Vec::from_iter(self.notes.iter().map(&mut string));
        json!({"notes": notes, "about": {"title": string(&self.title)}, "crew": self.crew})
            .to_string()
    }

    fn any(&self, test: impl Fn(&Thing) -> bool) -> bool {
        self.notes.iter().flatten().chain(&self.title).any(test)
    }
}

type Records = BTreeMap<usize, Stored>;

fn check_match(index: &Index, records: &Records, sought: &[Thing], rng: &mut ChaCha8Rng) {
    let text = spell(sought, &["-", "", "."], " ", rng);
    let has_all = |note: &Vec<Thing>| sought.iter().all(|it| note.iter().any(|own| own.has(it)));
    let expected = records.iter().filter(|(_, record)| record.notes.iter().any(has_all));
    assert_eq!(matching(index, "notes", &text), expected.map(|it| *it.0).collect(), "{text}");
}

fn check_text(index: &Index, records: &Records, sought: &[Thing], rng: &mut ChaCha8Rng) {
    // A short word before a number would make an asset code with it.
    let (text, crews) = (spell(sought, &["-", "", "."], " besides ", rng), rng.random_range(1..=3));
    let hits = search(&[&index.snapshot()], &text, json!({"crew": {"lt": crews}}), 1000);
    assert!(hits.is_sorted_by(|a, b| a.1 >= b.1), "{text}");
    // Beside other words, the typos' bonuses end with the fourth hit that ranks by them.
    let guesses = hits.iter().enumerate().filter(|(_, hit)| (4.0..16.0).contains(&hit.1));
    let fourth = guesses.map(|(at, _)| at).nth(3).filter(|_| sought.len() > 1);
    let doubted = hits.iter().skip(fourth.map_or(hits.len(), |at| at + 1)).map(|hit| hit.0);
    let doubted = BTreeSet::from_iter(doubted);
    let mut scores = BTreeMap::from_iter(hits);
    let searched = || records.iter().filter(|(_, record)| record.crew < crews);
    let is_found = |thing: &&Thing| searched().any(|(_, record)| record.any(|it| it.has(thing)));
    let found = Vec::from_iter(sought.iter().filter(is_found));
    for (number, record) in searched() {
        let bonus = |thing: &Thing| {
            let Thing::Code(code) = thing else { return 0 };
            let is_typo = !found.contains(&thing) && record.any(|it| it.is_one_typo_from(code));
            16 * u32::from(record.any(|it| it == thing))
                + 4 * u32::from(is_typo)
                + u32::from(record.any(|it| it != thing && it.has(thing)))
        };
        let bonuses = Vec::from_iter(sought.iter().map(bonus));
        let must_hit = bonuses.iter().any(|&bonus| bonus > 0)
            || sought.iter().any(|thing| record.any(|it| it.has(thing)));
        let lost = if doubted.contains(number) { 4 } else { 0 };
        let bonus: u32 = bonuses.iter().map(|bonus| bonus & !lost).sum();
        let may_hit = must_hit || sought.iter().any(|thing| record.any(|it| it.has_part_of(thing)));
        let score = scores.remove(number);
        let is_right = score.map_or(!must_hit, |score| may_hit && score as u32 == bonus);
        assert!(is_right, "{text} gives {score:?} to {:?} {:?}", record.notes, record.title);
    }
    assert!(scores.is_empty(), "{text} finds {scores:?}");
}

/// Of two words, the one that is clearly rarer weighs more, and both weigh more than either.
fn check_order(index: &Index, records: &Records, rng: &mut ChaCha8Rng) {
    let holders = |word: &Thing| records.values().filter(|it| it.any(|it| it.has(word))).count();
    let mut words = [(); 2].map(|()| rng.random_range(..WORDS.len()));
    words.sort_by_key(|&word| holders(&Thing::Word(word)));
    let text = words.map(|word| WORDS[word][0]).join(" besides ");
    let [rare, common] = words.map(Thing::Word);
    let rare_weight = if 3 * holders(&rare) + 1 < 2 * holders(&common) { 2 } else { 1 };
    let weight = |(number, _): &(usize, f32)| {
        let has = |word| i32::from(records[number].any(|it| it.has(word)));
        rare_weight * has(&rare) + has(&common)
    };
    let hits = search(&[&index.snapshot()], &text, json!({}), 1000);
    assert!(hits.is_sorted_by_key(|hit| -weight(hit)), "{text}");
}

#[test]
fn text_and_match_answer_as_a_plain_model_of_the_manual_does() {
    for seed in 0..4 {
        let (rng, mut index) = (&mut rng(seed), open(&MemoryDisk::new(0)));
        let (mut records, mut numbers) = (Records::new(), 0..);
        // The first are too few for a shard, and so are read from their payloads.
        for count in [40, 100, 400] {
            let new =
                Vec::from_iter(numbers.by_ref().take(count).map(|it| (it, Stored::random(rng))));
            insert(&mut index, new.iter().map(|(number, record)| (*number, record.payload(rng))));
            records.extend(new);
            remove(&mut index, records.extract_if(.., |_, _| rng.random_bool(0.1)).map(|it| it.0));
            for _ in 0..150 {
                let sought = (0..rng.random_range(1..=3)).map(|_| Thing::sought(rng));
                let sought = Vec::from_iter(BTreeSet::from_iter(sought));
                check_match(&index, &records, &sought, rng);
                check_text(&index, &records, &sought, rng);
                check_order(&index, &records, rng);
            }
            settle(&mut index).unwrap();
        }
    }
}
