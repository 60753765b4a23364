//! The `next` of a search: the [`Name`] of each hit and group that its pages have shown.
//!
//! A last score would be shorter. But a sync may change a record's score, which would repeat the
//! record, and a neighbour that one page missed would lie before that score for good.
//!
//! The text is URL-safe base64 of a [`Header`] in postcard, the hashes, which [`Hashes`] they are,
//! and an xxh3 of all that.

use std::sync::OnceLock;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::name::{MAX_SECOND_HASH, Name, Names, REGION_BITS};
use super::{RequestError, SearchRequest};
use crate::DistanceScale;

/// A search has no more pages once they have shown more hits than this.
pub const MAX_PAGED_HITS: usize = 10_000;

/// Nor once they have shown more hits and groups together. So a cursor has under 430 KB, which
/// leaves room in a request's body.
const MAX_NAMES: usize = 40_000;

/// Which of each name's hashes a cursor has. This takes less room than a hash.
#[derive(Clone, Copy, Debug)]
enum Hashes {
    Both,
    /// It has no room for both. So many first ones are left over.
    Second {
        strays: u16,
    },
}

impl Hashes {
    fn encode(self) -> Vec<u8> {
        match self {
            Hashes::Both => vec![1],
            Hashes::Second { strays } => postcard::to_stdvec(&(2u8, strays)).expect("plain data"),
        }
    }

    fn decode(bytes: &[u8]) -> Option<Hashes> {
        match bytes {
            [1] => Some(Hashes::Both),
            [2, strays @ ..] => Some(Hashes::Second { strays: postcard::from_bytes(strays).ok()? }),
            _ => None,
        }
    }

    fn checksum(self, body: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(body, matches!(self, Hashes::Second { .. }).into()).to_le_bytes()
    }

    fn of(self, Name(both): &Name) -> &[u64] {
        match self {
            Hashes::Both => both,
            Hashes::Second { .. } => &both[1..],
        }
    }
}

/// The fields of a [`Cursor`] that come before its hashes.
type Header = (u64, usize, Option<DistanceScale>);

#[derive(Debug)]
pub(super) struct Cursor {
    query: u64,
    /// How many hits the earlier pages had.
    pub hits: usize,
    /// What counts as near, in a search by both words and a vector. The first page fixes it, so that
    /// the scores of all the pages compare.
    pub scale: OnceLock<DistanceScale>,
    /// The hashes of the earlier hits and of their groups, rising.
    shown: Vec<[u8; 8]>,
    hashes: Hashes,
}

impl Cursor {
    /// Where `request` goes on from. Without `after`, or with an empty one, that is the start.
    pub fn of(request: &SearchRequest<'_>) -> Result<Cursor, RequestError> {
        let query = query_hash(request);
        let Some(text) = request.after.as_deref().filter(|text| !text.is_empty()) else {
            let (scale, shown) = Default::default();
            return Ok(Cursor { query, hits: 0, scale, shown, hashes: Hashes::Both });
        };
        match Cursor::decode(text) {
            None => Err(RequestError::NotACursor),
            Some(cursor) if cursor.query != query => Err(RequestError::CursorOfAnotherQuery),
            Some(cursor) if cursor.hits > MAX_PAGED_HITS => Err(RequestError::CursorPastLimit),
            Some(cursor) => Ok(cursor),
        }
    }

    fn decode(text: &str) -> Option<Cursor> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
        let (body, checksum) = bytes.split_last_chunk()?;
        let ((query, hits, scale), shown) = postcard::take_from_bytes::<Header>(body).ok()?;
        let scale = scale.map(OnceLock::from).unwrap_or_default();
        let (shown, rest) = shown.as_chunks();
        let hashes = Hashes::decode(rest)?;
        (hashes.checksum(body) == *checksum).then_some(())?;
        Some(Cursor { query, hits, scale, shown: shown.to_vec(), hashes })
    }

    pub fn names(&self) -> Names {
        Names(self.query)
    }

    /// Whether an earlier page had the hit or the group with this name.
    pub fn has_shown(&self, name: Name) -> bool {
        self.has_shown_but_for(name, 0)
    }

    /// The same for a [movable](Names::movable) record, wherever it was then.
    pub fn has_shown_in_any_region(&self, name: Name) -> bool {
        self.has_shown_but_for(name, REGION_BITS)
    }

    fn has_shown_but_for(&self, name: Name, last_bits: u64) -> bool {
        self.hashes.of(&name).iter().all(|hash| {
            let rest = |&it: &[u8; 8]| u64::from_be_bytes(it) | last_bits;
            self.shown.binary_search_by_key(&(hash | last_bits), rest).is_ok()
        })
    }

    /// The text of the cursor after a page of so many `hits`, which has shown these `names`.
    pub fn advanced(&self, hits: usize, names: &[Name]) -> String {
        let count = names.len()
            + match self.hashes {
                Hashes::Both => self.shown.len() / 2,
                Hashes::Second { strays } => self.shown.len().saturating_sub(strays.into()),
            };
        let hits = if count > MAX_NAMES { MAX_PAGED_HITS + 1 } else { self.hits + hits };
        let header: Header = (self.query, hits, self.scale.get().copied());
        let mut bytes = postcard::to_stdvec(&header).expect("plain data");
        let mut hashes = self.hashes;
        // A cursor past the limit is only ever refused.
        if hits <= MAX_PAGED_HITS {
            let mut shown = self.shown.clone();
            if matches!(hashes, Hashes::Both) && 2 * count > MAX_NAMES {
                shown.retain(|&it| u64::from_be_bytes(it) <= MAX_SECOND_HASH);
                let strays = shown.len().saturating_sub(count - names.len()) as u16;
                hashes = Hashes::Second { strays };
            }
            shown.extend(names.iter().flat_map(|it| hashes.of(it)).map(|it| it.to_be_bytes()));
            shown.sort();
            bytes.extend(shown.as_flattened());
        }
        bytes.extend(hashes.encode());
        bytes.extend(hashes.checksum(&bytes));
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }
}

/// A hash of everything that must stay the same from page to page.
fn query_hash(request: &SearchRequest<'_>) -> u64 {
    let SearchRequest {
        vector,
        like,
        text,
        k: _,
        filter,
        group_by,
        after: _,
        region,
        own_captures,
    } = request;
    let filter = filter.as_deref().and_then(|filter| filter.canonical_json());
    let others = postcard::to_stdvec(&(like, text, filter, group_by, region, own_captures));
    let vector = bytemuck::cast_slice(vector.as_deref().unwrap_or_default());
    xxh3_64_with_seed(&others.expect("plain data"), xxh3_64(vector))
}
