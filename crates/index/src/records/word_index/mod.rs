//! The *word index*: which rows have each term, and in which field.
//!
//! Each shard of the field index has one more blob for it, which is written and replaced with the
//! shard. The blob is a tree of small `node`s with a checksum each. A search reads a few of them and
//! checks just those, so it never pulls a whole blob through a tight page cache.

mod node;
mod rows;
mod vocabulary;
mod writer;

use std::cell::Cell;
use std::ops::Range;

use cellsync_host::{Paging, fetch_all};
use cellsync_kernels::prefetch;
use itertools::Itertools;

use super::Records;
use super::field_index::Shard;
use crate::search::Workers;
use crate::words::Term;
use node::{Entries, Link, Node};
pub(crate) use rows::Rows;
pub(super) use writer::{WordField, WordWriter};

/// A node starts to load this long before it is read.
const NODES_AHEAD: usize = 3;

/// The rows of a shard that have one term in one field.
pub(crate) struct Postings<'a> {
    /// The number that [`Lookup::find`] was given for the term.
    pub term: usize,
    /// The field's number in this shard. The postings of [`Term::of_field`] have it too.
    pub field: usize,
    pub rows: Rows<'a>,
}

/// The postings that have been found in some shards.
pub(crate) struct Lookup<'a> {
    records: &'a Records,
    /// With each one's postings in order of term, or none once it has proved damaged.
    shards: Vec<(&'a Shard, Option<Vec<Postings<'a>>>)>,
}

/// A node that is yet to be read, for some of the terms.
struct Visit<'a> {
    shard: usize,
    blob: &'a [u8],
    node: &'a [u8],
    terms: Range<usize>,
}

impl<'a> Lookup<'a> {
    pub fn new(records: &'a Records, shards: impl IntoIterator<Item = &'a Shard>) -> Lookup<'a> {
        let shards = shards.into_iter().map(|shard| (shard, Some(Vec::new())));
        Lookup { records, shards: shards.collect() }
    }

    /// Adds the postings of `terms`, which rise. `number` is given each one's position.
    ///
    /// It goes down all the shards' trees together, and so waits for the disk once for each level.
    pub fn find(&mut self, terms: &[Term], number: impl Fn(usize) -> usize) {
        thread_local!(static PAGING: Cell<Paging> = Cell::default());
        debug_assert!(terms.is_sorted());
        let Lookup { records, shards } = self;
        let mut level = Vec::from_iter(shards.iter().enumerate().map(|(at, (shard, _))| {
            let blob = records.word_index_of(shard);
            Visit { shard: at, blob, node: node::root(blob), terms: 0..terms.len() }
        }));
        let mut paging = PAGING.take();
        while !level.is_empty() && !terms.is_empty() {
            let visits = std::mem::take(&mut level);
            paging.watch(visits.len(), |is_paging| {
                if is_paging {
                    fetch_all(visits.iter().map(|visit| visit.node), 0);
                }
                for (at, visit) in visits.iter().enumerate() {
                    if let Some(Visit { node, .. }) = visits.get(at + NODES_AHEAD) {
                        prefetch(node);
                    }
                    let read = |found: &mut _| visit.read(terms, &number, &mut level, found);
                    if shards[visit.shard]
                        .1
                        .take_if(move |found| { read }(found).is_none())
                        .is_some()
                    {
                        records.note_damage();
                    }
                }
            });
        }
        PAGING.set(paging);
        for postings in shards.iter_mut().filter_map(|(_, postings)| postings.as_mut()) {
            postings.sort_unstable_by_key(|one| one.term);
        }
    }

    /// [`Lookup::find`], with the shards shared among the `workers`. Each thread then runs `study` on what it
    /// has found, while that is in its cache.
    pub fn find_shared<T: Send>(
        &mut self,
        terms: &[Term],
        number: impl Fn(usize) -> usize + Sync,
        workers: &mut Workers,
        study: impl Fn(&Lookup<'a>) -> T + Sync,
    ) -> Vec<T> {
        let sound = Vec::from_iter(self.sound_shards().map(|(shard, _)| shard));
        let chunks = workers.map_chunks(&sound, |shards| {
            let mut chunk = Lookup::new(self.records, shards.iter().copied());
            chunk.find(terms, &number);
            Some((study(&chunk), chunk.shards))
        });
        let (studies, found): (Vec<_>, Vec<_>) = chunks.into_iter().flatten().unzip();
        let known = self.shards.iter_mut().filter(|(_, postings)| postings.is_some());
        for ((_, known), (_, new)) in known.zip(found.into_iter().flatten()) {
            *known = known.take().zip(new).map(|(known, new)| {
                known.into_iter().merge_by(new, |a, b| a.term <= b.term).collect()
            });
        }
        studies
    }

    /// Keeps only what it knows of damage.
    pub fn forget_postings(&mut self) {
        self.shards.iter_mut().filter_map(|(_, postings)| postings.as_mut()).for_each(Vec::clear);
    }

    pub fn drop_shards_without_postings(&mut self) {
        self.shards.retain(|(_, postings)| !postings.as_ref().is_some_and(Vec::is_empty));
    }

    /// The shards in which all that was read is intact, with their postings in order of term.
    pub fn sound_shards(&self) -> impl Iterator<Item = (&'a Shard, &[Postings<'a>])> {
        self.shards.iter().filter_map(|(shard, postings)| Some((*shard, postings.as_deref()?)))
    }

    /// The other shards, for whose rows only the payloads can tell.
    pub fn damaged_shards(&self) -> impl Iterator<Item = &'a Shard> {
        self.shards.iter().filter(|(_, postings)| postings.is_none()).map(|&(shard, _)| shard)
    }
}

impl<'a> Visit<'a> {
    /// Adds the postings that the node holds, and the visits that it leads to. Fails if it is damaged.
    fn read(
        &self,
        terms: &[Term],
        number: impl Fn(usize) -> usize,
        next: &mut Vec<Visit<'a>>,
        found: &mut Vec<Postings<'a>>,
    ) -> Option<()> {
        let mut follow = |link, terms: Range<usize>| {
            match link {
                _ if terms.is_empty() => {}
                Link::Node(place) => {
                    next.push(Visit { node: self.blob.get(place)?, terms, ..*self })
                }
                Link::Postings(mut bytes) => {
                    while !bytes.is_empty() {
                        let (field, rows) = Rows::take(&mut bytes)?;
                        found.push(Postings { term: number(terms.start), field, rows });
                    }
                }
            }
            Some(())
        };
        let mut left = self.terms.clone();
        let take_below = |left: &mut Range<usize>, limit: Term| {
            let start = left.start;
            left.start += terms[left.clone()].partition_point(|&term| term < limit);
            start..left.start
        };
        match Node::checked(self.node)? {
            Node::Link(link) => follow(link, left),
            Node::Terms(bytes) => {
                let mut entries = Entries::new(bytes);
                while !left.is_empty() && !entries.is_empty() {
                    let (term, link) = entries.take()?;
                    if term < terms[left.start] {
                        continue;
                    }
                    take_below(&mut left, term);
                    if terms[left.clone()].first() == Some(&term) {
                        follow(link, left.start..left.start + 1)?;
                        left.start += 1;
                    }
                }
                Some(())
            }
            Node::Children(bytes) => {
                let mut entries = Entries::new(bytes);
                let (_, mut child) = entries.take()?;
                while !left.is_empty() && !entries.is_empty() {
                    let (first, later) = entries.take()?;
                    if terms[left.start] < first {
                        follow(child, take_below(&mut left, first))?;
                    }
                    child = later;
                }
                follow(child, left)
            }
        }
    }
}
