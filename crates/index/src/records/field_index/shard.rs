//! The field index of consecutive rows, in one blob.
//!
//! After a header comes the offset of each *column's* label, in order of kind and field. A label
//! is that kind, that field and where the column's *sections* lie, in postcard. A column is a
//! dictionary, places or a list of zones.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use cellsync_host::fetch;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::dictionary::{Dictionary, DictionaryWriter};
use super::payload::Payload;
use super::places::{Places, PlacesWriter};
use super::postings::Matches;
use super::rare_paths::{FREE_PATHS, RarePaths, hash_of};
use super::time::{Time, Zone, zoned_key};
use super::value::{Kind, Value, with_value};
use crate::records::word_index::{WordField, WordWriter};
use crate::records::{Row, set_bits};

/// Shards of any other layout fail their header's checksum, and so are made again. Raise it when
/// their form changes, or the values or terms that a payload gives.
const LAYOUT: u64 = 19;
/// The most rows that a shard spans.
pub(crate) const SHARD_ROWS: usize = 1 << 16;
/// A shard of payloads with very many values ends early, once they take this much heap.
const MOST_HEAP_BYTES: usize = 32 << 20;
/// About the heap that an empty column takes.
const COLUMN_BYTES: usize = 768;
const USUAL_LABEL_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
struct Header {
    /// Of the rest of the header.
    checksum: u64,
    rows: u32,
    /// How many rows were live when it was written.
    records: u32,
    columns: u32,
    /// 1 if it ended early.
    is_full: u32,
}

impl Header {
    fn true_checksum(&self) -> u64 {
        xxh3_64_with_seed(&bytemuck::bytes_of(self)[size_of::<u64>()..], LAYOUT)
    }
}

/// The parts of a column: its postings, and its own.
pub(super) type Sections<T> = ([T; 3], [T; 4]);

#[derive(Serialize, Deserialize)]
struct Label<'a> {
    kind: Kind,
    field: &'a [u8],
    /// Where its column starts.
    bytes_from_end: u32,
    section_bytes: Sections<u32>,
}

/// Stored bytes, which past the header may hold flipped bits.
#[derive(Clone, Debug)]
pub(crate) struct Shard {
    first: Row,
    header: Header,
    bytes: Bytes,
}

impl Shard {
    /// One whose header can't be read has no rows.
    pub(super) fn new(first: Row, bytes: Bytes) -> Shard {
        let header = bytes.get(..size_of::<Header>()).map(bytemuck::pod_read_unaligned::<Header>);
        let header = header.filter(|header| header.checksum == header.true_checksum());
        Shard { first, header: header.unwrap_or_default(), bytes }
    }

    pub fn rows(&self) -> Range<Row> {
        self.first..self.first + self.header.rows
    }

    /// Its stretch of a bitmap of all rows.
    pub fn bits_in<'a>(&self, bitmap: &'a [u64]) -> &'a [u64] {
        let [start, end] =
            [self.rows().start, self.rows().end].map(|row| bitmap.len().min(row as usize / 64));
        &bitmap[start..end]
    }

    pub(super) fn records(&self) -> usize {
        self.header.records as usize
    }

    pub(super) fn is_full(&self) -> bool {
        self.header.is_full == 1
    }

    /// Starts reading its labels from the disk.
    pub fn fetch_labels(&self) {
        fetch(
            &self.bytes
                [..self.bytes.len().min(USUAL_LABEL_BYTES * (1 + self.header.columns as usize))],
        );
    }

    /// A field's keys of one kind, if it has any.
    pub fn dictionary(&self, kind: Kind, field: &str) -> Option<Dictionary<'_>> {
        self.column(kind, field).map(Dictionary::new)
    }

    /// A field's strings by zone and clock, and those zones, if any string is a time.
    pub fn times(&self, field: &str) -> Option<(Dictionary<'_>, &[Zone])> {
        let (_, [zones, ..]) = self.column(Kind::Zones, field)?;
        Some((self.dictionary(Kind::Time, field)?, values(zones)))
    }

    /// A field's places, if it has any.
    pub fn places(&self, field: &str) -> Option<Places<'_>> {
        self.column(Kind::Place, field).map(Places::new)
    }

    /// The few rows that may have values at `field` which its columns and its words lack, rising.
    pub fn rows_outside_columns(&self, field: &str) -> Vec<u16> {
        let Some(paths) = self.dictionary(Kind::RarePath, "") else { return Vec::new() };
        let mut rows = Matches::default();
        paths.mark_keys(&[hash_of(field).into()], &mut rows);
        debug_assert!(rows.unsure.is_empty(), "a hash is too short to be truncated");
        set_bits(rows.sure.iter().copied()).map(|row| row as u16).collect()
    }

    /// Each column's field and bytes. All the other bytes are given as those of the empty field.
    pub(super) fn parts(&self) -> Vec<(&[u8], Range<usize>)> {
        let column = |offset| {
            let Label { field, bytes_from_end, section_bytes: (postings, own), .. } =
                self.label(offset)?;
            let start = self.bytes.len().checked_sub(bytes_from_end as usize)?;
            let len: usize = postings.iter().chain(&own).map(|&len| len as usize).sum();
            Some((field, start..start + len))
        };
        let mut parts =
            Vec::from_iter(self.label_offsets().into_iter().flatten().filter_map(column));
        parts.sort_by_key(|(_, range)| (range.start, range.end));
        let ends = [0].into_iter().chain(parts.iter().map(|(_, range)| range.end));
        let starts = parts.iter().map(|(_, range)| range.start).chain([self.bytes.len()]);
        let gaps = Vec::from_iter(ends.zip(starts).filter(|(end, next)| end < next));
        parts.extend(gaps.into_iter().map(|(end, next)| (&[][..], end..next)));
        parts
    }

    fn label_offsets(&self) -> Option<&[[u8; 4]]> {
        self.bytes.get(size_of::<Header>()..)?.as_chunks().0.get(..self.header.columns as usize)
    }

    fn label(&self, offset: &[u8; 4]) -> Option<Label<'_>> {
        postcard::from_bytes(self.bytes.get(u32::from_le_bytes(*offset) as usize..)?).ok()
    }

    fn column(&self, kind: Kind, field: &str) -> Option<Sections<&[u8]>> {
        let (offsets, label) = (self.label_offsets()?, |offset: &[u8; 4]| self.label(offset));
        let name = |offset| label(offset).map(|label| (label.kind, label.field));
        let at = offsets.binary_search_by_key(&Some((kind, field.as_bytes())), name).ok()?;
        let Label { bytes_from_end, section_bytes: (postings, own), .. } = label(&offsets[at])?;
        let mut rest = &self.bytes[self.bytes.len().checked_sub(bytes_from_end as usize)?..];
        let mut take = |len: u32| rest.split_off(..len as usize).unwrap_or_default();
        Some((postings.map(&mut take), own.map(take)))
    }
}

/// A shard in the making.
#[derive(Default)]
pub(super) struct ShardWriter {
    fields: FxHashMap<String, FieldWriter>,
    rare_paths: RarePaths,
    words: WordWriter,
    records: u32,
    heap_bytes: usize,
}

#[derive(Default)]
struct FieldWriter {
    /// It seldom has more than one.
    keys: Vec<(Kind, DictionaryWriter)>,
    places: Option<PlacesWriter>,
    words: Option<WordField>,
}

impl FieldWriter {
    /// Returns the bytes of heap that its columns took.
    fn push(&mut self, row: u16, path: &str, value: Value<'_>, words: &mut WordWriter) -> usize {
        let (kind, key) = match value {
            Value::Key(kind, key) => (kind, key),
            Value::Place(place) => return self.places.get_or_insert_default().push(row, place),
        };
        let at = self.keys.iter().position(|column| column.0 == kind).unwrap_or_else(|| {
            self.keys.reserve_exact(1);
            self.keys.push((kind, DictionaryWriter::default()));
            self.keys.len() - 1
        });
        let keys = &mut self.keys[at].1;
        let (before, number) = (keys.heap_bytes(), keys.push(row, key));
        if kind == Kind::Text {
            let field = self.words.get_or_insert_with(|| words.new_field(path));
            words.push_string(row, field, number, key);
        }
        keys.heap_bytes() - before
    }
}

impl ShardWriter {
    pub fn push(&mut self, row: u16, [id, payload]: [&str; 2]) {
        Payload::for_each_item(payload, |path, item| {
            let Some(path) = path else { return self.words.push_item(item) };
            with_value(item, |value| {
                if !self.push_field(row, path, value) && matches!(value, Value::Key(Kind::Text, _))
                {
                    self.words.push_item(item);
                }
            });
        });
        self.words.end_record(row);
        if let Some((owner, _)) = id.split_once('/') {
            self.push_value(row, "", Value::Key(Kind::Owner, owner.as_bytes()));
        }
        self.records += 1;
    }

    /// Returns false if it has noted only that the row has this path.
    fn push_field(&mut self, row: u16, path: &str, value: Value<'_>) -> bool {
        let is_rare = self.fields.len() >= FREE_PATHS
            && !self.fields.contains_key(path)
            && self.rare_paths.stays_rare(hash_of(path), row);
        if is_rare {
            self.push_value(row, "", Value::Key(Kind::RarePath, &hash_of(path)));
        } else {
            self.push_value(row, path, value);
        }
        !is_rare
    }

    fn push_value(&mut self, row: u16, name: &str, value: Value<'_>) {
        self.heap_bytes += match self.fields.get_mut(name) {
            Some(field) => field.push(row, name, value, &mut self.words),
            None => {
                let field = self.fields.entry(name.to_owned()).or_default();
                COLUMN_BYTES + name.len() + field.push(row, name, value, &mut self.words)
            }
        };
    }

    pub fn is_full(&self) -> bool {
        self.heap_bytes + self.rare_paths.heap_bytes() + self.words.heap_bytes() >= MOST_HEAP_BYTES
    }

    /// The shard's blob, and that of its word index.
    pub fn finish(mut self, rows: Row) -> (Vec<u8>, Vec<u8>) {
        (self.finish_columns(rows), self.words.finish())
    }

    fn finish_columns(&mut self, rows: Row) -> Vec<u8> {
        let (records, is_full) = (self.records, self.is_full().into());
        let mut columns = BTreeMap::new();
        for (field, FieldWriter { keys, places, .. }) in std::mem::take(&mut self.fields) {
            let strings = keys.iter().find(|(kind, _)| *kind == Kind::Text);
            let times = strings.and_then(|(_, it)| columns_of_times(it, rows as usize));
            for (kind, sections) in times.into_iter().flatten() {
                columns.insert((kind, field.clone()), sections);
            }
            for (kind, keys) in keys {
                columns.insert((kind, field.clone()), keys.finish(rows as usize));
            }
            columns
                .extend(places.map(|places| ((Kind::Place, field), places.finish(rows as usize))));
        }
        let mut header =
            Header { checksum: 0, rows, records, columns: columns.len() as u32, is_full };
        header.checksum = header.true_checksum();
        let labels_start = size_of::<Header>() + size_of::<u32>() * columns.len();
        let (mut offsets, mut labels) = (Vec::new(), Vec::new());
        let sections = columns.values().flat_map(|(postings, own)| postings.iter().chain(own));
        let mut bytes_from_end = sections.clone().map(|section| section.len() as u32).sum();
        for ((kind, field), (postings, own)) in &columns {
            let len = |section: &Vec<u8>| section.len() as u32;
            let section_bytes = (postings.each_ref().map(len), own.each_ref().map(len));
            offsets.push((labels_start + labels.len()) as u32);
            let label =
                Label { kind: *kind, field: field.as_bytes(), bytes_from_end, section_bytes };
            labels = postcard::to_extend(&label, labels).expect("plain data");
            bytes_from_end -= postings.iter().chain(own).map(len).sum::<u32>();
        }
        let directory = [bytemuck::bytes_of(&header), bytemuck::cast_slice(&offsets), &labels];
        Vec::from_iter(directory.into_iter().chain(sections.map(Vec::as_slice))).concat()
    }
}

/// What [`Shard::times`] reads.
fn columns_of_times(
    strings: &DictionaryWriter,
    rows: usize,
) -> Option<[(Kind, Sections<Vec<u8>>); 2]> {
    strings.keys().find_map(Time::parse)?;
    let (mut times, mut zones) = (DictionaryWriter::default(), BTreeSet::new());
    for (row, text) in strings.pushed() {
        let (zone, key) = zoned_key(text);
        zones.insert(zone);
        times.push(row, &key);
    }
    let mut list = Sections::<Vec<u8>>::default();
    list.1[0].extend(zones.into_iter().flatten());
    Some([(Kind::Time, times.finish(rows)), (Kind::Zones, list)])
}

pub(super) fn section<T: Pod>(values: &[T]) -> Vec<u8> {
    bytemuck::cast_slice(values).to_vec()
}

/// Bytes that make no sense give no values.
pub(super) fn values<T: Pod>(section: &[u8]) -> &[T] {
    bytemuck::try_cast_slice(section).unwrap_or_default()
}
