//! Making the links, a step at a time: first each row's nearest rows, by a short search, and then the
//! links from those. Searches go on with the old links, which are replaced page by page.

use rayon::prelude::*;

use super::SearchIndex;
use crate::Result;
use crate::blob_store::BlobStore;
use crate::links::{DEGREE, LINKABLE_ROWS, Links, NEAREST, PAGE_ROWS};
use crate::records::{Records, Row};
use crate::search::nearest_rows;

/// How many pages of links a step makes. Each such step reads all the nearest rows.
const STEP_PAGES: u32 = 64;

/// Linking under way.
#[derive(Debug)]
pub(super) struct Linking {
    /// It covers the rows before this.
    end: Row,
    /// The rows before these have their nearest rows, and their links.
    searched: Row,
    linked: Row,
}

impl Linking {
    /// Goes on from the nearest rows that an earlier run of the app has left.
    pub fn new(records: &Records, store: &BlobStore) -> Linking {
        let (nearest, end) = (Links::<NEAREST>::load(store), records.end().min(LINKABLE_ROWS));
        let is_whole = |first: &Row| nearest.bytes(first + PAGE_ROWS - 1).is_some();
        let whole = (0..end).step_by(PAGE_ROWS as usize).take_while(is_whole).count();
        Linking { end, searched: whole as Row * PAGE_ROWS, linked: 0 }
    }

    /// Takes one step, and returns what is left to do.
    pub fn step(
        mut self,
        index: &mut SearchIndex,
        records: &Records,
        store: &mut BlobStore,
    ) -> Result<Option<Linking>> {
        if self.searched < self.end {
            let rows = Vec::from_iter(self.searched..self.end.min(self.searched + PAGE_ROWS));
            let part = index.part(records);
            let nearest = Vec::from_par_iter(
                rows.par_chunks(128).flat_map_iter(|rows| nearest_rows(part, rows, DEGREE)),
            );
            Links::<NEAREST>::default().put(self.searched / PAGE_ROWS, &nearest, store)?;
            self.searched += PAGE_ROWS;
            return Ok(Some(self));
        }
        let mut nearest = Links::<NEAREST>::load(store);
        if self.linked >= self.end {
            nearest.clear(store);
            return Ok(None);
        }
        store.fetch(NEAREST);
        let rows = self.linked..self.end.min(self.linked + STEP_PAGES * PAGE_ROWS);
        let links = nearest.links_of(rows.clone(), self.end);
        for (page, links) in (rows.start / PAGE_ROWS..).zip(links.chunks(PAGE_ROWS as usize)) {
            index.links.put(page, links, store)?;
        }
        self.linked = rows.end;
        Ok(Some(self))
    }
}
