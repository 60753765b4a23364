//! Which of a query's clues count, and what each is worth.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::query::{Role, TextQuery, WordCounts};
use super::term::BREVITY_BITS;

/// A weight counts in these parts of a nat.
const WEIGHT_PER_NAT: f64 = 4.0;
/// Of a longer query's words and rare codes, the commonest are left out.
const MOST_WORDS: usize = 12;
const MOST_RARE_CODES: usize = 100;
/// And so are the commonest parts of a word that has very many.
const MOST_PARTS: usize = 12;

/// A code is rare if at most this many records have it, or one in that many.
const RARE_RECORDS: usize = 100;
const RARE_ONE_IN: usize = 500;
/// A word is rare if a code would be, and if at most this many records have it, or one in that many.
const RARE_WORD_RECORDS: usize = 3;
const RARE_WORD_ONE_IN: usize = 100;
/// A typo's corrections are many codes, which together may be this many times as common.
const CORRECTIONS_PER_TYPO: usize = 16;

/// What a rare code adds to a score, in which all words together are worth less than 1.
const CODE_BONUS: u32 = 16;
const TYPO_BONUS: u32 = 4;
const INNER_CODE_BONUS: u32 = 1;

/// Whether a hit's `score` has a typo's bonus, as far as it shows, and none for a whole code.
pub(crate) fn may_rank_by_guess(score: f32) -> bool {
    (TYPO_BONUS as f32..CODE_BONUS as f32).contains(&score)
}

pub(super) struct Weights {
    /// What each clue adds to a [`super::WordScore`], and after those each bit of brevity.
    pub each: Vec<u32>,
    /// A bonus of 1, in such a score.
    pub unit: u32,
    /// The weight of all the common words. Beside a vector, each rare word weighs more.
    pub common: u32,
    /// What having all the words is then worth, where being the nearest to the vector is worth 1.
    pub worth: f32,
}

/// A clue that some record has.
struct Held {
    clue: usize,
    holders: usize,
    bonus: u32,
}

impl Weights {
    pub fn new(query: &TextQuery, counts: &WordCounts) -> Weights {
        let clues = counting_clues(query, counts);
        let weights =
            (0..u32::BITS).find_map(|halvings| Weights::of(query, counts, &clues, halvings));
        weights.expect("the limits on words and codes leave room for the least weights")
    }

    /// Takes the bonus from the corrections of typos, which leaves them the lightest of common words.
    pub fn doubt_guesses(&mut self, query: &TextQuery) {
        query.suspects().for_each(|(clue, _)| self.each[clue] %= self.unit);
    }

    /// None if a record with all the `clues` would overflow its score, as in the longest texts.
    fn of(
        query: &TextQuery,
        counts: &WordCounts,
        clues: &[Held],
        halvings: u32,
    ) -> Option<Weights> {
        let weight = |holders| (weight(holders, counts.records) >> halvings).max(1) << BREVITY_BITS;
        // A guess weighs as if all records had it, so only its bonus can bring a record in.
        let holders = |it: &Held| if query.is_guess(it.clue) { counts.records } else { it.holders };
        let all_holders = clues.iter().map(holders);
        let rare =
            most_rare_holders(counts).min(RARE_WORD_RECORDS.max(counts.records / RARE_WORD_ONE_IN));
        let common = clues.iter().filter(|it| it.holders > rare || query.is_guess(it.clue));
        let common = common.map(holders).map(weight).sum();
        let (mut each, mut unit) = (vec![0; query.clues()], 1u32 << BREVITY_BITS);
        for held @ &Held { clue, bonus, .. } in clues {
            let holders = holders(held);
            let outweighs_common = query.is_beside_vector && bonus == 0 && holders <= rare;
            each[clue] = weight(holders) + if outweighs_common { common } else { 0 };
            unit += each[clue];
        }
        unit.checked_mul(1 + clues.iter().map(|it| it.bonus).sum::<u32>())?;
        clues.iter().for_each(|it| each[it.clue] += it.bonus * unit);
        each.extend((0..BREVITY_BITS).map(|bit| 1 << bit));
        // A word that very few records have outweighs the vector.
        let worth = 0.6 + 6.0 / (10 + all_holders.min().unwrap_or(0)) as f32;
        Some(Weights { each, unit, common, worth })
    }
}

/// The clues of the rarest words and rare codes, as they were typed.
fn counting_clues(query: &TextQuery, counts: &WordCounts) -> Vec<Held> {
    let held = |clue| Held {
        clue,
        holders: frequency(query, counts, clue),
        bonus: bonus(query, counts, clue),
    };
    let clues =
        (0..query.clues()).filter(|&it| counts.holders(it) > 0 && is_needed(query, counts, it));
    let mut clues = Vec::from_iter(clues.map(held));
    clues.sort_by_key(|it| (Reverse(it.bonus), it.holders));
    let (mut codes, mut words) = (BTreeMap::new(), BTreeMap::new());
    clues.retain(|it| {
        let (taken, most_sources, most_clues) = match it.bonus {
            0 => (&mut words, MOST_WORDS, MOST_PARTS),
            _ => (&mut codes, MOST_RARE_CODES, usize::MAX),
        };
        let arrival = taken.len();
        let (place, clues) = taken.entry(query.source(it.clue)).or_insert((arrival, 0));
        *clues += 1;
        *place < most_sources && *clues <= most_clues
    });
    clues
}

/// BM25's inverse document frequency.
fn weight(holders: usize, records: usize) -> u32 {
    let nats = libm::log((records as f64 + 1.0) / (holders as f64 + 0.5));
    1 + (nats * WEIGHT_PER_NAT) as u32
}

/// False for a piece that only stands in for a code which has been found. Once `ARR-7613` has,
/// records with just `ARR` are beside the point.
fn is_needed(query: &TextQuery, counts: &WordCounts, clue: usize) -> bool {
    let Some(Role::PartOf(word)) = query.roles.get(clue) else {
        return !query.runs().any(|(run, _)| clue == query.pieces_of(run));
    };
    let code = query.clue_of(word);
    let mut runs = query.runs().filter(|(_, run)| run.forms[0] == code);
    bonus(query, counts, code) != CODE_BONUS
        || !counts.found.contains(&code)
        || runs.any(|(run, _)| !is_rare(query, counts, query.pieces_of(run)))
}

pub(super) fn is_rare(query: &TextQuery, counts: &WordCounts, clue: usize) -> bool {
    frequency(query, counts, clue) <= most_rare_holders(counts)
}

/// How many records have a clue, in either of its forms.
fn frequency(query: &TextQuery, counts: &WordCounts, clue: usize) -> usize {
    let in_other_forms = match query.run(clue) {
        Some(run) => frequency(query, counts, run.forms[0]),
        None => query.other_form(clue).map_or(0, |other| counts.holders(other)),
    };
    counts.holders(clue) + in_other_forms
}

pub(super) fn most_rare_holders(counts: &WordCounts) -> usize {
    RARE_RECORDS.max(counts.records / RARE_ONE_IN)
}

fn bonus(query: &TextQuery, counts: &WordCounts, clue: usize) -> u32 {
    let rare = most_rare_holders(counts);
    let (most_holders, bonus) = match query.roles.get(clue) {
        Some(Role::Word | Role::PartOf(_)) => return 0,
        Some(Role::Code) => (rare, CODE_BONUS),
        Some(Role::InnerCode) => (rare, INNER_CODE_BONUS),
        None => match query.run(clue) {
            Some(run) if run.may_be_prose => return 0,
            Some(_) => (rare, INNER_CODE_BONUS),
            None => (CORRECTIONS_PER_TYPO * rare, TYPO_BONUS),
        },
    };
    if (1..=most_holders).contains(&frequency(query, counts, clue)) { bonus } else { 0 }
}
