//! The log of commits, kept in two files so that damage can't pass for a torn tail.
//!
//! A commit is synced to one mirror before the other is touched, so a crash tears one at most.
//! Whatever is wrong with one mirror, the other holds every commit that returned.

use std::io;

use bytes::Bytes;
use cellsync_codec::envelope::Envelope;
use cellsync_host::files::lone_difference;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::folder::Folder;
use super::reserve::Reserve;
use super::{BlobId, FORMAT, Location};
use crate::{Error, Result};

pub(super) const MIRRORS: [&str; 2] = ["journal-a", "journal-b"];
/// A frame's tag is its format. Its checksum comes first, and not last.
const FRAME: Envelope<4, 0> = Envelope::PLAIN;
const CHECKSUM_BYTES: usize = 8;
const SECTOR_BYTES: usize = 512;
/// A journal is rewritten once it is this much longer than twice its checkpoint.
const SLACK_BYTES: u64 = 32 << 10;

/// What one commit changed. A journal's first, the checkpoint, changes an empty blob store.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Commit {
    pub head: Bytes,
    pub note: Option<Bytes>,
    pub blobs: Vec<(BlobId, Option<Location>)>,
}

fn encode_frame(sequence: u64, commit: &Commit) -> Vec<u8> {
    let mut frame = vec![0; CHECKSUM_BYTES];
    FRAME.seal_onto(&mut frame, FORMAT.to_le_bytes(), &(sequence, commit), |_| []);
    let checksum = xxh3_64(&frame[CHECKSUM_BYTES..]);
    frame[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
    frame
}

/// The format and the body of the frame that `bytes` start with, if it is whole.
fn split_frame(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let (checksum, rest) = bytes.split_first_chunk::<CHECKSUM_BYTES>()?;
    let parts =
        FRAME.split(rest).filter(|parts| xxh3_64(parts.covered).to_le_bytes() == *checksum)?;
    Some((u32::from_le_bytes(parts.tag), parts.body))
}

/// What can be read of one mirror.
#[derive(Default)]
struct Replay {
    commits: Vec<Commit>,
    sequence: u64,
    /// That of the last frame.
    format: u32,
    checkpoint_len: usize,
    /// Where the last frame starts.
    last_start: usize,
    /// Whether it has frames, and nothing else.
    is_whole: bool,
}

impl Replay {
    fn of(bytes: &[u8]) -> Result<Replay> {
        let mut replay = Replay::default();
        let mut rest = bytes;
        while let Some((format, body)) = split_frame(rest) {
            if !(1..=FORMAT).contains(&format) {
                return Err(Error::Format(format));
            }
            let Ok((sequence, commit)) = postcard::from_bytes(body) else { break };
            replay.last_start = bytes.len() - rest.len();
            rest = &rest[CHECKSUM_BYTES + FRAME.header_bytes() + body.len()..];
            if replay.commits.is_empty() {
                replay.checkpoint_len = bytes.len() - rest.len();
            }
            (replay.sequence, replay.format) = (sequence, format);
            replay.commits.push(commit);
        }
        replay.is_whole = rest.is_empty() && !bytes.is_empty();
        Ok(replay)
    }
}

/// Whether `other` is what a power loss may leave of a mirror, while the frame that is last in the
/// `whole` one is appended to it. Sectors that were never written are zeros.
fn is_torn(other: &[u8], whole: &[u8], last_start: usize) -> bool {
    let is_unwritten = |at: usize| {
        let sector = at - at % SECTOR_BYTES;
        other[sector.max(last_start)..other.len().min(sector + SECTOR_BYTES)]
            .iter()
            .all(|&b| b == 0)
    };
    last_start > 0
        && other.len() <= whole.len()
        && other.starts_with(&whole[..last_start])
        && lone_difference(other, whole).is_none_or(is_unwritten)
}

/// What the two mirrors were found to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Condition {
    /// Neither exists.
    Absent,
    /// They are whole and equal.
    Sound,
    /// One is behind the other, as a crash between or during their writes leaves it.
    Uneven,
    /// One is damaged.
    OneCopy,
    /// Neither is whole, so the last commit is unknown.
    Lost,
}

#[derive(Debug)]
pub(super) struct Journal {
    folder: Folder,
    /// Whether both mirrors are known to end with the last commit. Only a checkpoint restores that.
    are_mirrors_sound: bool,
    /// Whether the last checkpoint had to leave a mirror out. Nothing may be appended to that one.
    lacks_mirror: bool,
    format_at_open: u32,
    /// Rises with every attempt, so that the mirror with the higher one is the newer.
    sequence: u64,
    len: u64,
    checkpoint_len: u64,
}

impl Journal {
    /// Reads the commits, and changes nothing.
    pub fn read(folder: Folder) -> Result<(Journal, Vec<Commit>, Condition)> {
        let [a, b] = MIRRORS.map(|name| folder.read(name));
        let (a, b) = (a?, b?);
        let are_absent = a.is_none() && b.is_none();
        let (bytes_a, bytes_b) = (a.unwrap_or_default(), b.unwrap_or_default());
        let first = Replay::of(&bytes_a)?;
        let second = if bytes_a == bytes_b { Replay::default() } else { Replay::of(&bytes_b)? };
        let condition = match () {
            () if are_absent => Condition::Absent,
            () if first.is_whole && bytes_a == bytes_b => Condition::Sound,
            () if first.is_whole && (second.is_whole || bytes_a.starts_with(&bytes_b)) => {
                Condition::Uneven
            }
            () if second.is_whole && bytes_a.starts_with(&bytes_b) => Condition::Uneven,
            () if first.is_whole && is_torn(&bytes_b, &bytes_a, first.last_start) => {
                Condition::Uneven
            }
            () if first.is_whole || second.is_whole => Condition::OneCopy,
            () => Condition::Lost,
        };
        let newer = if second.sequence > first.sequence { second } else { first };
        let journal = Journal {
            folder,
            are_mirrors_sound: condition == Condition::Sound,
            lacks_mirror: false,
            format_at_open: newer.format,
            sequence: newer.sequence,
            len: bytes_a.len() as u64,
            checkpoint_len: newer.checkpoint_len as u64,
        };
        let commits = if condition == Condition::Lost { Vec::new() } else { newer.commits };
        Ok((journal, commits, condition))
    }

    /// Makes sure of what was read, which a killed process may have left in the page cache only.
    pub fn sync(&self) -> io::Result<()> {
        if self.are_mirrors_sound {
            MIRRORS.into_iter().try_for_each(|name| self.folder.reopen(name)?.sync())?;
        }
        self.folder.sync()
    }

    /// Whether an older build wrote the commit that was read.
    pub fn has_old_format(&self) -> bool {
        (1..FORMAT).contains(&self.format_at_open)
    }

    /// Notes that there will be commits which it lacks, so that the next must be a checkpoint.
    pub fn fall_behind(&mut self) {
        (self.are_mirrors_sound, self.sequence) = (false, self.sequence.max(1));
    }

    /// Whether the disk is known to name no commit but the last.
    pub fn is_certain(&self) -> bool {
        self.are_mirrors_sound || self.sequence == 0
    }

    /// Whether the next commit must be, or had better be, a checkpoint.
    pub fn needs_checkpoint(&self) -> bool {
        !self.are_mirrors_sound
            || self.lacks_mirror
            || self.len > 2 * self.checkpoint_len + SLACK_BYTES
    }

    /// Logs a change to the last commit.
    pub fn append(&mut self, commit: &Commit, reserve: &Reserve) -> io::Result<()> {
        assert!(self.are_mirrors_sound, "an uncertain journal takes only checkpoints");
        self.are_mirrors_sound = false;
        let frame = self.next_frame(commit, reserve)?;
        for name in MIRRORS {
            let mirror = self.folder.reopen(name)?;
            mirror.write_at(self.len, &frame)?;
            mirror.sync()?;
        }
        self.len += frame.len() as u64;
        self.are_mirrors_sound = true;
        Ok(())
    }

    /// Replaces both mirrors with a commit that names every blob.
    pub fn checkpoint(&mut self, commit: &Commit, reserve: &Reserve) -> io::Result<()> {
        self.are_mirrors_sound = false;
        let frame = self.next_frame(commit, reserve)?;
        let replace = |name: &str| {
            let draft = format!("{name}.new");
            self.folder.remove(&draft)?;
            let file = self.folder.create(&draft)?;
            file.write_at(0, &frame)?;
            file.sync()?;
            self.folder.rename(&draft, name)
        };
        self.lacks_mirror = false;
        for name in MIRRORS {
            match replace(name) {
                // A damaged inode may not even be replaced. One mirror is then all that there is.
                Err(_) if !self.lacks_mirror && self.folder.is_unusable(name) => {
                    self.lacks_mirror = true
                }
                outcome => outcome?,
            }
        }
        self.folder.sync()?;
        (self.len, self.checkpoint_len) = (frame.len() as u64, frame.len() as u64);
        self.are_mirrors_sound = true;
        Ok(())
    }

    fn next_frame(&mut self, commit: &Commit, reserve: &Reserve) -> io::Result<Vec<u8>> {
        self.sequence += 1;
        let frame = encode_frame(self.sequence, commit);
        reserve.make_room(2 * frame.len() as u64, 0).map(|()| frame)
    }

    /// Reads both mirrors again, and says whether they still hold what was written.
    pub fn is_intact(&self) -> Result<bool> {
        let (stored, _, condition) = Journal::read(self.folder.clone())?;
        let is_same = condition == Condition::Sound && stored.sequence == self.sequence;
        Ok(is_same || self.sequence == 0)
    }
}
