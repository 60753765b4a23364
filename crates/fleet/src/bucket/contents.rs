//! An object's bytes, less the light clients' frames. A whole fleet's are hundreds of gigabytes.
//!
//! A frame is dropped only once it has been made again, bit for bit. So whatever a node stores, right
//! or wrong, is what a reader gets back.

use std::ops::Range;

use bytes::Bytes;
use cellsync_protocol::sealed_len;
use cellsync_protocol::v2::seal;
use memchr::memmem;
use serde::{Deserialize, Serialize};

use crate::load::{Captures, FRAME_START, Recipe};

pub struct Contents {
    kept: Bytes,
    /// In order.
    dropped: Box<[Dropped]>,
    len: usize,
}

/// Some frames of one client, end to end.
#[derive(Serialize, Deserialize)]
struct Dropped {
    place: Range<u32>,
    /// How many of the kept bytes come before it.
    kept_before: u32,
    recipe: Recipe,
}

impl Contents {
    /// Without `captures`, it keeps all.
    pub fn new(bytes: &[u8], captures: Option<&Captures>) -> Contents {
        let (mut kept, mut dropped) = (Vec::new(), Vec::<Dropped>::new());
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
            if let Some(last) = dropped.last_mut()
                && last.place.end == place.start
                && last.recipe.take_in(&recipe)
            {
                last.place.end = place.end;
            } else {
                dropped.push(Dropped { place, kept_before, recipe });
            }
        }
        let kept = [&kept, &bytes[taken..]].concat().into();
        Contents { kept, dropped: dropped.into(), len: bytes.len() }
    }

    /// What a [gateway](super::gateway) sends in place of the object.
    pub fn to_wire(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(&self.dropped).expect("it is plain data");
        bytes.extend_from_slice(&self.kept);
        bytes
    }

    pub fn from_wire(bytes: &[u8]) -> Option<Contents> {
        let (dropped, kept) = postcard::take_from_bytes::<Vec<Dropped>>(bytes).ok()?;
        let (mut end, mut kept_so_far) = (0, 0);
        for Dropped { place, kept_before, .. } in &dropped {
            kept_so_far += place.start.checked_sub(end).filter(|_| !place.is_empty())?;
            end = (kept_so_far == *kept_before).then_some(place.end)?;
        }
        let len = end as usize + kept.len().checked_sub(kept_so_far as usize)?;
        Some(Contents { kept: Bytes::copy_from_slice(kept), dropped: dropped.into(), len })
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
            let (kept_before, mut offset) = (*kept_before as usize, place.start as usize);
            bytes.extend_from_slice(&self.kept[kept_at.min(kept_before)..kept_before]);
            for frame in captures.remake(recipe).map(|frame| seal(&frame)) {
                let [from, to] = [start, end].map(|at| at.saturating_sub(offset).min(frame.len()));
                bytes.extend_from_slice(&frame[from..to]);
                offset += frame.len();
            }
            kept_at = kept_before;
        }
        bytes.extend_from_slice(&self.kept[kept_at..][..end - start - bytes.len()]);
        bytes.into()
    }
}

/// How to make the frame that `bytes` start with, and its length.
fn recognize(bytes: &[u8], captures: &Captures) -> Option<(Recipe, usize)> {
    let sealed = bytes.get(..sealed_len(bytes).ok()?)?;
    Some((captures.recognize(sealed)?, sealed.len()))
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
        let parts = [b"head", &single[..], &single, &changed, &whole, &single, &single[..30]];
        let bytes = parts.concat();
        let wire = Contents::new(&bytes, Some(&captures)).to_wire();
        let contents = Contents::from_wire(&wire).unwrap();
        assert_eq!((contents.len(), contents.dropped.len()), (bytes.len(), 3));
        assert!(Contents::from_wire(&wire[..wire.len() - contents.kept.len()]).is_none());
        assert_eq!(contents.kept, [parts[0], parts[3], parts[6]].concat());
        for start in (0..bytes.len()).step_by(3) {
            for end in (start..bytes.len() + 20).step_by(13) {
                let read = contents.read(start..end, Some(&captures));
                assert_eq!(read, bytes[start..end.min(bytes.len())], "{start}..{end}");
            }
        }
    }
}
