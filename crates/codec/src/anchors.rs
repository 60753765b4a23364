//! The immutable points that codes are measured from.

use std::iter::successors;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_kernels::Isa;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Space;
use crate::code::{Code, anchor_of};

/// An anchor's number in its region.
pub type AnchorId = u32;

/// The most anchors between a code and the origin.
pub(crate) const MAX_DEPTH: usize = 6;

const CLEARLY_FINER: f32 = 0.7;

/// Consecutive ids share a page, so that a change to a clone copies little.
const PAGE_IDS: AnchorId = 64;

#[derive(Clone, Debug)]
struct Page {
    anchors: [Option<Bytes>; PAGE_IDS as usize],
    /// What each has added to the digest. Mapped bytes may be damaged by the time they are removed.
    hashes: [u64; PAGE_IDS as usize],
}

/// Bytes that are no code or anchor of this space, or that name a missing anchor.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed code")]
pub struct CodeError;

/// A region's anchors: all that its codes need to be read. It is cheap to clone.
#[derive(Clone, Debug)]
pub struct Anchors {
    space: Space,
    /// The pages in use, by rising number.
    pages: Arc<Vec<(AnchorId, Arc<Page>)>>,
    digest: u64,
}

impl Anchors {
    /// None yet.
    pub fn new(space: Space) -> Anchors {
        Anchors { space, pages: Arc::default(), digest: 0 }
    }

    /// The space that they lie in.
    pub fn space(&self) -> &Space {
        &self.space
    }

    /// Adds or replaces one. An anchor may be measured from another with a lower id, which need
    /// not be here until a code is read.
    pub fn insert(&mut self, id: AnchorId, anchor: Bytes) -> Result<(), CodeError> {
        let parent = Code::parse(&self.space, &anchor)?.anchor;
        if id == AnchorId::MAX || parent >= Some(id) {
            return Err(CodeError);
        }
        self.replace(id, Some(anchor));
        Ok(())
    }

    /// Forgets one.
    pub fn remove(&mut self, id: AnchorId) {
        if self.get(id).is_some() {
            self.replace(id, None);
        }
    }

    /// One anchor's bytes.
    #[inline]
    pub fn get(&self, id: AnchorId) -> Option<&Bytes> {
        self.pages[self.find_page(id).ok()?].1.anchors[(id % PAGE_IDS) as usize].as_ref()
    }

    /// All of them, by rising id.
    pub fn iter(&self) -> impl Iterator<Item = (AnchorId, &Bytes)> {
        self.pages.iter().flat_map(|(number, page)| {
            let slots = (0..PAGE_IDS).zip(&page.anchors);
            slots.filter_map(move |(slot, anchor)| {
                Some((number * PAGE_IDS + slot, anchor.as_ref()?))
            })
        })
    }

    /// A hash of all ids and contents, as they were inserted. It is kept up to date, so it costs nothing.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// Accepts exactly the codes that can be decoded and scored.
    pub fn check(&self, code: &[u8]) -> Result<(), CodeError> {
        Code::parse(&self.space, code)?;
        let complete = |id| self.get(id).is_some_and(|anchor| anchor_of(anchor).is_none());
        self.needed_by(code).last().is_none_or(complete).then_some(()).ok_or(CodeError)
    }

    /// Whether the anchors that `code` needs still hold the bytes that were inserted.
    pub fn are_intact_for(&self, code: &[u8]) -> bool {
        let is_intact = |id: AnchorId| {
            let (page, slot) = (&self.pages[self.find_page(id).ok()?].1, (id % PAGE_IDS) as usize);
            Some(hash(id, page.anchors[slot].as_ref()?) == page.hashes[slot])
        };
        self.needed_by(code).all(|id| is_intact(id) == Some(true))
    }

    /// The anchors that `code` needs, directly or through another, nearest first. If one is
    /// missing, the list ends with it.
    pub fn needed_by(&self, code: &[u8]) -> impl Iterator<Item = AnchorId> {
        successors(anchor_of(code), |&id| anchor_of(self.get(id)?)).take(MAX_DEPTH)
    }

    /// Writes the point that `code` stands for.
    pub fn decode(&self, code: &[u8], point: &mut [f32]) -> Result<(), CodeError> {
        let code = Code::parse(&self.space, code)?;
        point.fill(0.0);
        code.residual.add_to(Isa::best(), point);
        // Small parts come first, so that an offset rounds the sum only once.
        let mut next = code.anchor;
        for _ in 0..MAX_DEPTH {
            let Some(id) = next else { break };
            let anchor = self.parse(id)?;
            anchor.residual.add_to(Isa::best(), point);
            next = anchor.anchor;
        }
        point.iter_mut().for_each(|value| *value += *value * code.stretch);
        next.map_or(Ok(()), |_| Err(CodeError))
    }

    /// Roughly how far a code's original is from its decoded point.
    pub fn error_of(&self, code: &[u8]) -> Result<f32, CodeError> {
        Ok(Code::parse(&self.space, code)?.error(&self.space))
    }

    /// Whether a `new` code is worth sending in place of the `old` one of the same point. A bit halves an
    /// error, and equal codes differ by a tenth or so.
    pub fn is_clearly_finer(&self, new: &[u8], old: &[u8]) -> Result<bool, CodeError> {
        Ok(self.error_of(new)? < CLEARLY_FINER * self.error_of(old)?)
    }

    #[inline(always)]
    pub(crate) fn parse(&self, id: AnchorId) -> Result<Code<'_>, CodeError> {
        Code::parse(&self.space, self.get(id).ok_or(CodeError)?)
    }

    #[inline]
    fn find_page(&self, id: AnchorId) -> Result<usize, usize> {
        let wanted = id / PAGE_IDS;
        match self.pages.get(wanted as usize) {
            Some(&(number, _)) if number == wanted => Ok(wanted as usize),
            _ => self.pages.binary_search_by_key(&wanted, |&(number, _)| number),
        }
    }

    fn replace(&mut self, id: AnchorId, anchor: Option<Bytes>) {
        let found = self.find_page(id);
        let pages = Arc::make_mut(&mut self.pages);
        let place = found.unwrap_or_else(|place| {
            pages.insert(
                place,
                (id / PAGE_IDS, Arc::new(Page { anchors: [const { None }; _], hashes: [0; _] })),
            );
            place
        });
        let page = Arc::make_mut(&mut pages[place].1);
        let slot = (id % PAGE_IDS) as usize;
        let hash = anchor.as_ref().map_or(0, |bytes| hash(id, bytes));
        self.digest = self.digest.wrapping_sub(page.hashes[slot]).wrapping_add(hash);
        (page.anchors[slot], page.hashes[slot]) = (anchor, hash);
        if page.anchors.iter().all(Option::is_none) {
            pages.remove(place);
        }
    }
}

fn hash(id: AnchorId, anchor: &[u8]) -> u64 {
    xxh3_64_with_seed(anchor, id.into())
}
