//! The light clients' captures. Each follows from its client's number and its place in that client's
//! stream, so whoever reads a feed or a log can check it without having seen it sent.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::OnceLock;

use cellsync_protocol::v2::{Frame, Scope, TIME_UNITS_PER_MS, Write, WriteId, open, seal};
use cellsync_protocol::{Dtype, FORMAT, Kind, PackedVectors, StreamId, unseal};
use cellsync_sync::FRAME_WRITES;
use rand::distr::{Alphanumeric, SampleString};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::data::Vectors;
use crate::history::Record;
use crate::traffic::random;

/// The low bits of a capture's row are its place in the stream, and the others its client.
pub const PLACE_BITS: u32 = 24;
/// The time between two captures, in a shift of eight hours with 15,000.
pub const CAPTURE_INTERVAL: u64 = 1920 * TIME_UNITS_PER_MS;
pub const FRAME_START: &[u8] = &[b'C', b'S', b'Y', b'N', FORMAT, Kind::FrameV2 as u8];
/// A *block* is the captures of one full frame.
const BLOCK: u64 = FRAME_WRITES as u64;
const POOL_BLOCKS: u64 = 1024;
/// With this, a capture's id and payload have about 100 bytes.
const NOTE_BYTES: usize = 50;
const NOTES: usize = 1 << 12;

/// These tell one packed block from the others.
type LastBytes = [u8; 16];

/// Each block takes its vectors from a pool that is already packed, since making and packing them
/// would cost a client as much as sending them.
pub struct Captures {
    dim: usize,
    pool: Vec<f32>,
    packed: Vec<PackedVectors>,
    /// Each of those as a frame's body ends with it, and its place, by its last bytes.
    endings: OnceLock<HashMap<LastBytes, (usize, Vec<u8>)>>,
    /// Random text, of which each payload has a stretch.
    notes: String,
}

/// All that it takes to make some consecutive frames of a client's backlog again.
#[derive(Serialize, Deserialize)]
pub struct Recipe {
    client: u32,
    stream: StreamId,
    seqs: Range<u32>,
    first_time: u64,
}

impl Recipe {
    /// The one that would give `frame`, if any does.
    fn of(Frame { first, writes, .. }: &Frame) -> Option<Recipe> {
        let row: u64 = writes.first()?.key.strip_prefix('c')?.parse().ok()?;
        let seq = u32::try_from(first.seq).ok().filter(|seq| (1..1 << PLACE_BITS).contains(seq))?;
        Some(Recipe {
            client: (row >> PLACE_BITS).try_into().ok()?,
            stream: first.stream,
            seqs: seq..seq + writes.len() as u32,
            first_time: writes[0].time,
        })
    }

    /// Goes on to make the frames of `next` too, if they are those that would follow its own.
    pub fn take_in(&mut self, next: &Recipe) -> bool {
        let end = self.seqs.end;
        let follows = u64::from(end) % BLOCK == 1
            && (self.client, self.stream, end) == (next.client, next.stream, next.seqs.start)
            && self.time(end.into()) == next.first_time;
        if follows {
            self.seqs.end = next.seqs.end;
        }
        follows
    }

    fn time(&self, seq: u64) -> u64 {
        self.first_time.wrapping_add((seq - u64::from(self.seqs.start)) * CAPTURE_INTERVAL)
    }
}

impl Captures {
    /// Each vector of the pool lies between two of the `source`, so that none is a region's record.
    pub fn new(source: &dyn Vectors) -> Captures {
        let (dim, rows) = (source.dim(), source.rows(0..POOL_BLOCKS * BLOCK));
        let others = rows.iter().cycle().skip(rows.len() / 2);
        Captures::of_pool(dim, rows.iter().zip(others).map(|(a, b)| a + 0.7 * b).collect())
    }

    /// The same as the one whose [`Captures::pool`] this is. It must have whole blocks.
    pub fn of_pool(dim: usize, pool: Vec<f32>) -> Captures {
        let pack = |block| PackedVectors::pack_tightly(block, Dtype::F32);
        let packed = pool.chunks(dim * FRAME_WRITES).map(pack).collect();
        let notes = Alphanumeric.sample_string(&mut random(0, 0), NOTES + NOTE_BYTES);
        Captures { dim, pool, packed, endings: OnceLock::new(), notes }
    }

    pub fn pool(&self) -> (usize, &[f32]) {
        (self.dim, &self.pool)
    }

    /// A client's capture, whose `place` counts from 0.
    pub fn record(&self, name: &str, client: usize, place: u64) -> Record {
        let row = row(client, place);
        Record { id: format!("{name}/c{row}"), row, payload: self.payload(row) }
    }

    pub fn vector(&self, row: u64) -> &[f32] {
        self.vectors(row, 1)
    }

    /// A client's frame that starts with the first of `seqs`, and goes at most to the end of its block.
    pub fn frame(
        &self,
        client: usize,
        stream: StreamId,
        seqs: Range<u64>,
        time: impl Fn(u64) -> u64,
    ) -> Frame {
        let seqs = seqs.start..seqs.end.min(seqs.start.next_multiple_of(BLOCK) + 1);
        let first_row = row(client, seqs.start - 1);
        let vectors = match seqs.end - seqs.start {
            BLOCK => self.packed[self.block_of(first_row)].clone(),
            count => PackedVectors::pack_tightly(self.vectors(first_row, count), Dtype::F32),
        };
        Frame { vectors, ..self.bare_frame(client, stream, seqs, time) }
    }

    /// A frame with no vectors.
    fn bare_frame(
        &self,
        client: usize,
        stream: StreamId,
        seqs: Range<u64>,
        time: impl Fn(u64) -> u64,
    ) -> Frame {
        let write = |seq| {
            let row = row(client, seq - 1);
            let key = ["c", itoa::Buffer::new().format(row)].concat();
            Write { key, time: time(seq), payload: Some(self.payload(row)) }
        };
        let (first, vectors) = (WriteId { stream, seq: seqs.start }, PackedVectors::default());
        Frame { first, scope: Scope::Home, writes: seqs.map(write).collect(), vectors }
    }

    /// How to make this sealed frame again, if that gives it bit for bit.
    pub fn recognize(&self, sealed: &[u8]) -> Option<Recipe> {
        self.recognize_block(sealed).or_else(|| {
            let recipe = Recipe::of(&open(sealed).ok()?)?;
            let remade = Vec::from_iter(self.remake(&recipe).map(|frame| seal(&frame)));
            (remade == [sealed]).then_some(recipe)
        })
    }

    /// The same for a whole block, whose vectors it compares where they are.
    fn recognize_block(&self, sealed: &[u8]) -> Option<Recipe> {
        let endings = self.endings.get_or_init(|| {
            let blocks = self.packed.iter().map(encode).enumerate();
            blocks.filter_map(|block| Some((*block.1.last_chunk()?, block))).collect()
        });
        let (_, body) = unseal(sealed).ok().filter(|_| sealed.starts_with(FRAME_START))?;
        let (block, ending) = endings.get(body.last_chunk()?)?;
        let bare = [body.strip_suffix(&ending[..])?, &encode(&PackedVectors::default())].concat();
        let recipe = Recipe::of(&minicbor::decode(&bare).ok()?)?;
        let (client, first) = (recipe.client as usize, u64::from(recipe.seqs.start));
        let remade =
            self.bare_frame(client, recipe.stream, first..first + BLOCK, |it| recipe.time(it));
        let is_block = first % BLOCK == 1 && self.block_of(row(client, first - 1)) == *block;
        (is_block && encode(&remade) == bare).then_some(recipe)
    }

    pub fn remake(&self, recipe: &Recipe) -> impl Iterator<Item = Frame> {
        let mut seqs = u64::from(recipe.seqs.start)..recipe.seqs.end.into();
        std::iter::from_fn(move || {
            let rest = Some(seqs.clone()).filter(|rest| !rest.is_empty())?;
            let frame =
                self.frame(recipe.client as usize, recipe.stream, rest, |it| recipe.time(it));
            seqs.start += frame.writes.len() as u64;
            Some(frame)
        })
    }

    fn block_of(&self, row: u64) -> usize {
        xxh3_64(&(row / BLOCK).to_le_bytes()) as usize % self.packed.len()
    }

    fn vectors(&self, first_row: u64, count: u64) -> &[f32] {
        let start = self.block_of(first_row) * FRAME_WRITES + (first_row % BLOCK) as usize;
        &self.pool[start * self.dim..][..count as usize * self.dim]
    }

    fn payload(&self, row: u64) -> String {
        let note = &self.notes[xxh3_64(&row.to_le_bytes()) as usize % NOTES..][..NOTE_BYTES];
        [r#"{"note":""#, note, r#"","revision":0}"#].concat()
    }
}

fn encode(value: &impl minicbor::Encode<()>) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(1024);
    minicbor::encode(value, &mut bytes).expect("writing to memory can't fail");
    bytes
}

fn row(client: usize, place: u64) -> u64 {
    (client as u64) << PLACE_BITS | place
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data::{Clusters, Shape};

    #[test]
    fn a_whole_block_is_recognized_in_place_unless_any_of_it_differs() {
        let captures = Captures::new(&Clusters::new(Shape::blobs(8, 4, 1.0), 1));
        let frame = |seqs| captures.frame(7, StreamId([1; 12]), seqs, |seq| seq * CAPTURE_INTERVAL);
        let sealed = seal(&frame(9..17));
        let recipe = captures.recognize_block(&sealed).unwrap();
        assert_eq!(Vec::from_iter(captures.remake(&recipe)), [frame(9..17)]);

        let mut late = frame(9..17);
        late.writes[7].time += 1;
        for wrong in [late, Frame { vectors: frame(1..9).vectors, ..frame(9..17) }] {
            assert!(captures.recognize(&seal(&wrong)).is_none());
        }
        for place in 0..sealed.len() {
            let mut damaged = sealed.clone();
            damaged[place] ^= 1;
            assert!(captures.recognize(&damaged).is_none(), "{place}");
        }
    }
}
