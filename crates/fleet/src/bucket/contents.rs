//! An object's bytes, less the light clients' frames. A whole fleet's are hundreds of gigabytes.
//!
//! A frame is dropped only once it has been made again, bit for bit. So whatever a node stores, right
//! or wrong, is what a reader gets back.

use std::ops::Range;

use bytes::Bytes;
use cellsync_protocol::v2::{open, seal};
use cellsync_protocol::{FORMAT, Kind, sealed_len};
use memchr::memmem;

use crate::load::{Captures, Recipe};

const FRAME_START: &[u8] = &[b'C', b'S', b'Y', b'N', FORMAT, Kind::FrameV2 as u8];

pub struct Contents {
    kept: Bytes,
    /// In order.
    dropped: Box<[Dropped]>,
    len: usize,
}

struct Dropped {
    place: Range<u32>,
    /// How many of the kept bytes come before it.
    kept_before: u32,
    recipe: Recipe,
}

impl Contents {
    /// Without `captures`, it keeps all.
    pub fn new(bytes: &[u8], captures: Option<&Captures>) -> Contents {
        let (mut kept, mut dropped) = (Vec::new(), Vec::new());
        let (mut taken, mut searched) = (0, 0);
        let finder = memmem::Finder::new(FRAME_START);
        while let Some(captures) = captures.filter(|_| u32::try_from(bytes.len()).is_ok())
            && let Some(start) = finder.find(&bytes[searched..]).map(|at| searched + at)
        {
            searched = start + 1;
            let Some((recipe, len)) = recognize(&bytes[start..], captures) else { continue };
            kept.extend_from_slice(&bytes[taken..start]);
            (taken, searched) = (start + len, start + len);
            let (place, kept_before) = (start as u32..taken as u32, kept.len() as u32);
            dropped.push(Dropped { place, kept_before, recipe });
        }
        let kept = [&kept, &bytes[taken..]].concat().into();
        Contents { kept, dropped: dropped.into(), len: bytes.len() }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// As much of `range` as it has. The `captures` must be those that it was made with.
    pub fn read(&self, range: Range<usize>, captures: Option<&Captures>) -> Bytes {
        let Range { start, end } = range.start.min(self.len)..range.end.min(self.len);
        let first = self.dropped.partition_point(|frame| frame.place.end as usize <= start);
        let mut kept_at = self.dropped[..first].last().map_or(start, |before| {
            before.kept_before as usize + start - before.place.end as usize
        });
        let within = self.dropped[first..].iter().take_while(|it| (it.place.start as usize) < end);
        let Some(captures) = captures.filter(|_| within.clone().next().is_some()) else {
            return self.kept.slice(kept_at..kept_at + end - start);
        };
        let mut bytes = Vec::with_capacity(end - start);
        for Dropped { place, kept_before, recipe } in within {
            let (kept_before, offset) = (*kept_before as usize, place.start as usize);
            bytes.extend_from_slice(&self.kept[kept_at.min(kept_before)..kept_before]);
            let frame = seal(&captures.remake(recipe));
            bytes.extend(&frame[start.saturating_sub(offset)..frame.len().min(end - offset)]);
            kept_at = kept_before;
        }
        bytes.extend_from_slice(&self.kept[kept_at..][..end - start - bytes.len()]);
        bytes.into()
    }
}

/// How to make the frame that `bytes` start with, and its length.
fn recognize(bytes: &[u8], captures: &Captures) -> Option<(Recipe, usize)> {
    let sealed = bytes.get(..sealed_len(bytes).ok()?)?;
    let recipe = Recipe::of(&open(sealed).ok()?)?;
    (seal(&captures.remake(&recipe)) == sealed).then_some((recipe, sealed.len()))
}

#[cfg(test)]
mod tests {
    use cellsync_protocol::StreamId;

    use super::*;
    use crate::data::{Clusters, Shape};
    use crate::load::CAPTURE_INTERVAL;

    #[test]
    fn only_flawless_frames_are_dropped_and_every_range_reads_as_it_was_written() {
        let captures = Captures::new(&Clusters::new(Shape::blobs(2, 4, 1.0), 1));
        let frame = |seqs| captures.frame(7, StreamId([1; 12]), seqs, |seq| seq * CAPTURE_INTERVAL);
        let mut changed = frame(10..11);
        changed.writes[0].payload = Some("1".into());
        let [whole, single, changed] = [frame(1..9), frame(9..10), changed].map(|it| seal(&it));
        let parts = [b"head", &single[..], &single, &changed, &whole, &single[..30]];
        let bytes = parts.concat();
        let contents = Contents::new(&bytes, Some(&captures));
        assert_eq!(contents.kept, [parts[0], parts[3], parts[5]].concat());
        for start in (0..bytes.len()).step_by(3) {
            for end in (start..bytes.len() + 20).step_by(13) {
                let read = contents.read(start..end, Some(&captures));
                assert_eq!(read, bytes[start..end.min(bytes.len())], "{start}..{end}");
            }
        }
    }
}
