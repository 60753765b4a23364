//! The tree of a shard's terms, as it is stored.
//!
//! A *node* is a byte for its kind, its body, and the low four bytes of their xxh3-64. Nodes come
//! before those that link to them, and the blob ends with the root, which has a fixed size.
//!
//! An *entry* is a term and a link. It starts with 16 bits: 5 for how many bytes its term shares
//! with the one before, 5 for how many more follow, and 6 for the length of the postings after
//! those. If that length is 0, a node's offset and length follow instead, in four bytes each.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use crate::words::Term;

const NODE_ENTRIES: usize = 32;
/// Longer postings are a node of their own.
const MOST_INLINE_BYTES: usize = 63;
const ROOT_BYTES: usize = 1 + 8 + 4;

/// The kinds of node.
const POSTINGS: u8 = 1;
const TERMS: u8 = 2;
const CHILDREN: u8 = 3;
const ROOT: u8 = 4;

pub(super) enum Link<'a> {
    /// One term's, for each field that has it.
    Postings(&'a [u8]),
    /// Where a node lies in the blob.
    Node(Range<usize>),
}

impl Link<'_> {
    fn take_place(bytes: &mut &[u8]) -> Option<Self> {
        let place = u64::from_le_bytes(*bytes.split_off(..8)?.first_chunk()?);
        let (start, len) = (place as u32 as usize, (place >> 32) as usize);
        Some(Link::Node(start..start.checked_add(len)?))
    }
}

fn place_bytes(place: Range<usize>) -> [u8; 8] {
    (place.start as u64 | (place.len() as u64) << 32).to_le_bytes()
}

pub(super) enum Node<'a> {
    /// The root, or long postings.
    Link(Link<'a>),
    /// Entries that link to their terms' postings.
    Terms(&'a [u8]),
    /// Entries that link to nodes, each with the first term under its node.
    Children(&'a [u8]),
}

impl<'a> Node<'a> {
    pub fn checked(bytes: &'a [u8]) -> Option<Node<'a>> {
        let (content, stored) = bytes.split_last_chunk()?;
        let (&kind, mut body) = content.split_first().filter(|_| checksum(content) == *stored)?;
        match kind {
            POSTINGS => Some(Node::Link(Link::Postings(body))),
            TERMS => Some(Node::Terms(body)),
            CHILDREN => Some(Node::Children(body)),
            ROOT => Link::take_place(&mut body).map(Node::Link),
            _ => None,
        }
    }
}

fn checksum(content: &[u8]) -> [u8; 4] {
    (xxh3_64(content) as u32).to_le_bytes()
}

/// Finds a blob's root without reading the blob.
pub(super) fn root(blob: &[u8]) -> &[u8] {
    &blob[blob.len().saturating_sub(ROOT_BYTES)..]
}

/// Reads a node's entries in order.
pub(super) struct Entries<'a> {
    bytes: &'a [u8],
    last: Term,
}

impl<'a> Entries<'a> {
    pub fn new(bytes: &'a [u8]) -> Entries<'a> {
        Entries { bytes, last: Term::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    #[inline(always)]
    pub fn take(&mut self) -> Option<(Term, Link<'a>)> {
        let lengths = usize::from(u16::from_le_bytes(*self.bytes.split_off(..2)?.first_chunk()?));
        let (shared, own, postings) = (lengths & 31, lengths >> 5 & 31, lengths >> 10);
        self.last = self.last.with_ending(shared, self.bytes, own)?;
        self.bytes.split_off(..own)?;
        let link = match postings {
            0 => Link::take_place(&mut self.bytes)?,
            _ => Link::Postings(self.bytes.split_off(..postings)?),
        };
        Some((self.last, link))
    }
}

/// A tree in the making.
#[derive(Default)]
pub(super) struct TreeWriter {
    blob: Vec<u8>,
    /// The unfinished node of each level, from the bottom up.
    open: Vec<OpenNode>,
}

#[derive(Default)]
struct OpenNode {
    body: Vec<u8>,
    entries: usize,
    first: Term,
    last: Term,
}

impl TreeWriter {
    /// Adds a term above all earlier ones.
    pub fn push(&mut self, term: Term, postings: &[u8]) {
        let link = match postings.len() {
            1..=MOST_INLINE_BYTES => Link::Postings(postings),
            _ => Link::Node(self.write(POSTINGS, postings)),
        };
        self.push_at(0, term, link);
    }

    fn push_at(&mut self, level: usize, term: Term, link: Link<'_>) {
        self.open.resize_with(self.open.len().max(level + 1), OpenNode::default);
        if self.open[level].entries == NODE_ENTRIES {
            let (first, place) = self.close(level);
            self.push_at(level + 1, first, Link::Node(place));
        }
        self.open[level].push(term, link);
    }

    fn close(&mut self, level: usize) -> (Term, Range<usize>) {
        let node = self.open.get_mut(level).map(std::mem::take).unwrap_or_default();
        (node.first, self.write(if level == 0 { TERMS } else { CHILDREN }, &node.body))
    }

    fn write(&mut self, kind: u8, body: &[u8]) -> Range<usize> {
        let start = self.blob.len();
        self.blob.push(kind);
        self.blob.extend(body);
        self.blob.extend(checksum(&self.blob[start..]));
        start..self.blob.len()
    }

    pub fn finish(mut self) -> Vec<u8> {
        let (mut level, mut top) = (1, self.close(0));
        while level < self.open.len() {
            self.push_at(level, top.0, Link::Node(top.1));
            (level, top) = (level + 1, self.close(level));
        }
        self.write(ROOT, &place_bytes(top.1));
        self.blob
    }
}

impl OpenNode {
    fn push(&mut self, term: Term, link: Link<'_>) {
        let len = term.len();
        let shared = term.shared_bytes(self.last).min(len);
        let place;
        let (inline, after) = match link {
            Link::Postings(postings) => (postings.len(), postings),
            Link::Node(node) => {
                place = place_bytes(node);
                (0, &place[..])
            }
        };
        self.body.extend(((shared | (len - shared) << 5 | inline << 10) as u16).to_le_bytes());
        self.body.extend(&term.to_bytes()[shared..len]);
        self.body.extend(after);
        self.first = if self.entries == 0 { term } else { self.first };
        (self.entries, self.last) = (self.entries + 1, term);
    }
}
