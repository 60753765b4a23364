//! The `next` of a search: a hash of each hit and group that its pages have shown.
//!
//! A last score would be shorter. But a sync may change a record's score, which would repeat the
//! record, and a neighbour that one page missed would lie before that score for good.
//!
//! The text is URL-safe base64 of a [`Header`] in postcard, the hashes, and an xxh3 of all that.

use std::ops::RangeInclusive;
use std::sync::OnceLock;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{RequestError, SearchRequest};
use crate::DistanceScale;

/// A search has no more pages once they have shown more hits than this.
pub const MAX_PAGED_HITS: usize = 10_000;

/// Nor once they have shown more hits and groups together. So a cursor has under 430 KB, which
/// leaves room in a request's body.
const MAX_HASHES: usize = 40_000;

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
}

impl Cursor {
    /// Where `request` goes on from. Without `after`, or with an empty one, that is the start.
    pub fn of(request: &SearchRequest<'_>) -> Result<Cursor, RequestError> {
        let query = query_hash(request);
        let Some(text) = request.after.as_deref().filter(|text| !text.is_empty()) else {
            return Ok(Cursor { query, hits: 0, scale: OnceLock::new(), shown: Vec::new() });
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
        (xxh3_64(body).to_le_bytes() == *checksum).then_some(())?;
        let ((query, hits, scale), shown) = postcard::take_from_bytes::<Header>(body).ok()?;
        let scale = scale.map(OnceLock::from).unwrap_or_default();
        Some(Cursor { query, hits, scale, shown: shown.as_chunks().0.to_vec() })
    }

    /// Whether an earlier page had the hit or the group with this hash.
    pub fn has_shown(&self, hash: u64) -> bool {
        self.has_shown_any(hash..=hash)
    }

    pub fn has_shown_any(&self, hashes: RangeInclusive<u64>) -> bool {
        let first = self.shown.partition_point(|&it| u64::from_be_bytes(it) < *hashes.start());
        self.shown.get(first).is_some_and(|&it| hashes.contains(&u64::from_be_bytes(it)))
    }

    /// The text of the cursor after a page of so many `hits`, which has shown these `hashes`.
    pub fn advanced(&self, hits: usize, hashes: &[u64]) -> String {
        let count = self.shown.len() + hashes.len();
        let hits = if count > MAX_HASHES { MAX_PAGED_HITS + 1 } else { self.hits + hits };
        let header: Header = (self.query, hits, self.scale.get().copied());
        let mut bytes = postcard::to_stdvec(&header).expect("plain data");
        // A cursor past the limit is only ever refused.
        if hits <= MAX_PAGED_HITS {
            let mut shown = self.shown.clone();
            shown.extend(hashes.iter().map(|hash| hash.to_be_bytes()));
            shown.sort();
            bytes.extend(shown.as_flattened());
        }
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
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
