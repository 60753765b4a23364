//! Makes one shard's word index from its records' payloads.

use std::ops::Range;

use super::node::TreeWriter;
use super::rows::Rows;
use super::vocabulary::{FieldTerm, Vocabulary};
use crate::records::field_index::RowsByKey;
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
    /// Each record's row, and its occurrences.
    records: Vec<(u16, Range<u32>)>,
    fields: u32,
    /// The terms of the record that is being added, and how many of them only stand for a field.
    pending: Vec<FieldTerm>,
    field_terms: usize,
    /// The occurrences that it repeats, since its strings have been met before.
    repeated: Vec<Range<u32>>,
    /// How many distinct strings all the fields have.
    strings: usize,
    /// The rows that have each bit of brevity.
    brevity: [Vec<u16>; BREVITY_BITS],
}

/// What a [`WordWriter`] knows of a field that has strings.
pub(crate) struct WordField {
    term: FieldTerm,
    /// The last row with a string in it.
    last_row: Option<u16>,
    /// The first occurrences of each distinct string's terms, so that it is split only once.
    strings: Vec<Range<u32>>,
}

impl WordWriter {
    pub fn new_field(&mut self, path: &str) -> WordField {
        self.fields += 1;
        let term = FieldTerm::new(Term::of_field(path), self.fields);
        self.vocabulary.number(&[term], &mut Vec::new());
        WordField { term, last_row: None, strings: Vec::new() }
    }

    /// Adds a payload's item that is in no field.
    pub fn push_item(&mut self, item: &str) {
        for_each_string(None, item, |string| self.split(string, NO_FIELD));
    }

    /// Adds a field's string, which has this `number` among that field's distinct ones. Rows rise.
    pub fn push_string(&mut self, row: u16, field: &mut WordField, number: usize, string: &[u8]) {
        if field.last_row.replace(row) == Some(row) {
            self.pending.push(field.term);
            self.field_terms += 1;
        }
        if let Some(first) = field.strings.get(number) {
            return self.repeated.push(first.clone());
        }
        let start = self.occurrences.len() + self.pending.len();
        self.split(str::from_utf8(string).expect("it was a string"), field.term.field);
        field.strings.push(start as u32..(self.occurrences.len() + self.pending.len()) as u32);
        self.strings += 1;
    }

    fn split(&mut self, string: &str, field: u32) {
        for_each_term(string, |term| self.pending.push(FieldTerm::new(term, field)));
    }

    /// Follows the last item of a payload.
    pub fn end_record(&mut self, row: u16) {
        let start = self.occurrences.len();
        self.vocabulary.number(&self.pending, &mut self.occurrences);
        self.pending.clear();
        for first in self.repeated.drain(..) {
            self.occurrences.extend_from_within(first.start as usize..first.end as usize);
        }
        if let terms @ 1.. = self.occurrences.len() - start - std::mem::take(&mut self.field_terms)
        {
            let bits = (0..BREVITY_BITS).filter(|bit| brevity(terms) >> bit & 1 == 1);
            bits.for_each(|bit| self.brevity[bit].push(row));
        }
        self.records.push((row, start as u32..self.occurrences.len() as u32));
    }

    pub fn heap_bytes(&self) -> usize {
        KEY_BYTES * self.vocabulary.terms.len()
            + size_of::<Range<u32>>() * self.strings
            + size_of_val(&self.occurrences[..])
    }

    pub fn finish(self) -> Vec<u8> {
        let numbered = self.vocabulary.terms.into_iter().zip(0u32..);
        let mut keys = Vec::from_iter(numbered.map(|(it, key)| (it.term, it.field, key)));
        let occurrences = self.records.iter().flat_map(|(row, own)| {
            self.occurrences[own.start as usize..own.end as usize].iter().map(|&key| (key, *row))
        });
        let mut rows = RowsByKey::new(occurrences, keys.len());
        drop(self.occurrences);
        keys.sort_unstable_by_key(|&(term, ..)| term);
        let (mut tree, mut postings) = (TreeWriter::default(), Vec::new());
        for fields in keys.chunk_by(|a, b| a.0 == b.0) {
            postings.clear();
            for &(_, field, key) in fields {
                Rows::write(field as usize, rows.take(key), &mut postings);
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
