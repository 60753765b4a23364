//! One simulated file: what the page cache holds, and what the medium does.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

const SECTOR_BYTES: usize = 512;

#[derive(Clone, Debug)]
enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    Resize(usize),
}

impl Change {
    fn apply(&self, content: &mut Vec<u8>) {
        match self {
            Change::Write { offset, bytes } => write(content, *offset, bytes),
            Change::Resize(size) => content.resize(*size, 0),
        }
    }
}

fn write(content: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    content.resize(content.len().max(offset + bytes.len()), 0);
    content[offset..][..bytes.len()].copy_from_slice(bytes);
}

#[derive(Clone, Debug, Default)]
pub(super) struct Inode {
    /// What a read sees.
    pub cached: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Change>,
}

impl Inode {
    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.change(Change::Write { offset, bytes: bytes.to_vec() });
        }
    }

    pub fn resize(&mut self, size: usize) {
        self.change(Change::Resize(size));
    }

    fn change(&mut self, change: Change) {
        change.apply(&mut self.cached);
        self.unsynced.push(change);
    }

    pub fn sync(&mut self) {
        self.unsynced.drain(..).for_each(|change| change.apply(&mut self.durable));
    }

    /// Lets some of the unsynced changes reach the medium, and forgets the rest. Reads still see
    /// them all, as they do on Linux after a failed fsync.
    pub fn sync_partly(&mut self, rng: &mut ChaCha8Rng) {
        let keep = survival_odds(rng);
        for change in self.unsynced.drain(..) {
            match change {
                Change::Write { mut offset, bytes } if rng.random_bool(keep.min(1.0 - keep)) => {
                    let head = (offset.next_multiple_of(SECTOR_BYTES) - offset).min(bytes.len());
                    let (head, rest) = bytes.split_at(head);
                    for sector in [head].into_iter().chain(rest.chunks(SECTOR_BYTES)) {
                        if rng.random() {
                            write(&mut self.durable, offset, sector);
                        }
                        offset += sector.len();
                    }
                    if rng.random() {
                        // The new size got there without the data.
                        write(&mut self.durable, offset, &[]);
                    }
                }
                whole if rng.random_bool(keep) => whole.apply(&mut self.durable),
                _ => {}
            }
        }
    }

    pub fn lose_power(&mut self, rng: &mut ChaCha8Rng) {
        self.sync_partly(rng);
        self.cached.clone_from(&self.durable);
    }

    pub fn flip_bit(&mut self, bit: usize) {
        for content in [&mut self.cached, &mut self.durable] {
            if let Some(byte) = content.get_mut(bit / 8) {
                *byte ^= 1 << (bit % 8);
            }
        }
    }
}

/// How likely each unsynced change is to survive. "None" and "all" would be too rare by chance.
pub(super) fn survival_odds(rng: &mut ChaCha8Rng) -> f64 {
    [0.0, 0.5, 0.8, 1.0][rng.random_range(0..4usize)]
}
