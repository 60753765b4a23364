//! Makes one shard's word index from its records' payloads.

use rustc_hash::FxHashMap;

use super::node::TreeWriter;
use super::rows::Rows;
use super::vocabulary::{FieldTerm, Vocabulary};
use crate::words::{BREVITY_BITS, Term, brevity, for_each_string, for_each_term};

/// The number of the field that holds brevity, and the strings which no path reaches.
const NO_FIELD: u32 = 0;
/// The heap for a term in a field, with the slack of its table.
const KEY_BYTES: usize = 64;

#[derive(Default)]
pub(crate) struct WordWriter {
    vocabulary: Vocabulary,
    /// The numbers of each record's terms.
    occurrences: Vec<u32>,
    /// Each record's row, and where its occurrences end.
    records: Vec<(u16, u32)>,
    /// By [`Term::of_field`].
    fields: FxHashMap<Term, Field>,
    /// The terms of the record that is being added, and how many of them only stand for a field.
    pending: Vec<FieldTerm>,
    field_terms: usize,
    /// The rows that have each bit of brevity.
    brevity: [Vec<u16>; BREVITY_BITS],
}

struct Field {
    number: u32,
    /// The last row with a string in it.
    last_row: Option<u16>,
}

impl WordWriter {
    /// Adds one of a payload's items. Rows rise.
    pub fn push_item(&mut self, row: u16, path: Option<&str>, item: &str) {
        for_each_string(path, item, |string| {
            let field = path.map_or(NO_FIELD, |path| self.note_string(row, path));
            for_each_term(string, |term| self.pending.push(FieldTerm::new(term, field)));
        });
    }

    /// Follows the last item of a payload.
    pub fn end_record(&mut self, row: u16) {
        if let terms @ 1.. = self.pending.len() - std::mem::take(&mut self.field_terms) {
            let bits = (0..BREVITY_BITS).filter(|bit| brevity(terms) >> bit & 1 == 1);
            bits.for_each(|bit| self.brevity[bit].push(row));
        }
        self.vocabulary.number(&self.pending, &mut self.occurrences);
        self.pending.clear();
        self.records.push((row, self.occurrences.len() as u32));
    }

    /// Notes that a row has one more string in a field, and returns the field's number.
    fn note_string(&mut self, row: u16, path: &str) -> u32 {
        let (term, number) = (Term::of_field(path), self.fields.len() as u32 + 1);
        let field = self.fields.entry(term).or_insert_with(|| {
            self.vocabulary.number(&[FieldTerm::new(term, number)], &mut Vec::new());
            Field { number, last_row: None }
        });
        let number = field.number;
        if field.last_row.replace(row) == Some(row) {
            self.pending.push(FieldTerm::new(term, number));
            self.field_terms += 1;
        }
        number
    }

    pub fn heap_bytes(&self) -> usize {
        KEY_BYTES * self.vocabulary.terms.len() + size_of_val(&self.occurrences[..])
    }

    pub fn finish(self) -> Vec<u8> {
        let numbered = self.vocabulary.terms.into_iter().zip(0u32..);
        let mut keys = Vec::from_iter(numbered.map(|(it, key)| (it.term, it.field, key)));
        let (mut rows, starts) = invert(self.occurrences, &self.records, keys.len());
        keys.sort_unstable_by_key(|&(term, ..)| term);
        let (mut tree, mut postings) = (TreeWriter::default(), Vec::new());
        for fields in keys.chunk_by(|a, b| a.0 == b.0) {
            postings.clear();
            for &(_, field, key) in fields {
                let [start, end] = [key, key + 1].map(|key| starts[key as usize] as usize);
                Rows::write(field as usize, distinct(&mut rows[start..end]), &mut postings);
            }
            tree.push(fields[0].0, &postings);
        }
        for (bit, rows) in self.brevity.iter().enumerate().filter(|(_, rows)| !rows.is_empty()) {
            postings.clear();
            Rows::write(NO_FIELD as usize, rows, &mut postings);
            tree.push(Term::of_brevity(bit), &postings);
        }
        tree.finish()
    }
}

/// A counting sort. Returns the rows of all occurrences by key, and where each key's start.
fn invert(mut occurrences: Vec<u32>, records: &[(u16, u32)], keys: usize) -> (Vec<u16>, Vec<u32>) {
    let (mut rows, mut starts) = (vec![0; occurrences.len()], vec![0; keys + 1]);
    occurrences.iter().for_each(|&key| starts[key as usize] += 1);
    (0..keys).for_each(|key| starts[key + 1] += starts[key]);
    for (at, &(row, _)) in records.iter().enumerate().rev() {
        let first = records[..at].last().map_or(0, |&(_, end)| end as usize);
        for key in occurrences.drain(first..) {
            starts[key as usize] -= 1;
            rows[starts[key as usize] as usize] = row;
        }
    }
    (rows, starts)
}

/// Drops the repeats from rising `rows`.
fn distinct(rows: &mut [u16]) -> &[u16] {
    let mut kept = rows.len().min(1);
    for at in 1..rows.len() {
        rows[kept] = rows[at];
        kept += usize::from(rows[at] != rows[kept - 1]);
    }
    &rows[..kept]
}
