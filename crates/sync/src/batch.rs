//! Which writes an upload carries, and which it announces.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cellsync_protocol::v2::{Question, Resent, SeqSet, UploadHead, Witness, WriteId, seal};
use cellsync_protocol::{MAX_UPLOAD_STREAMS, StreamId};

use crate::inquiry::Inquiry;
use crate::{LocalError, Statuses, Stream, Tablet};

/// The most streams whose writes one upload carries. It asks about those, and those that it announces.
const MAX_CARRIED_STREAMS: usize = MAX_UPLOAD_STREAMS / 4;
const MAX_ANNOUNCEMENTS: usize = MAX_UPLOAD_STREAMS / 2;
/// Even the shortest upload may announce this many streams.
const LEAST_ANNOUNCEMENTS: usize = 4;
/// An upload has one announcement for this many of its bytes, which keeps them to a quarter.
const BYTES_PER_ANNOUNCEMENT: usize = 160;

/// The writes of one upload all have the same [`Stream::home`], so they are deletes, or adds to one region.
pub type Destination = Option<Arc<str>>;

/// Some of a device's writes.
#[derive(Clone, Debug, Default)]
pub struct WriteSet(BTreeMap<StreamId, (Destination, SeqSet)>);

impl WriteSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn insert(&mut self, id: StreamId, home: &Destination, seqs: Range<u64>) {
        self.0.entry(id).or_insert_with(|| (home.clone(), SeqSet::default())).1.insert(seqs);
    }

    pub fn extend(&mut self, other: &WriteSet) {
        for (&id, (home, seqs)) in &other.0 {
            seqs.ranges().for_each(|seqs| self.insert(id, home, seqs));
        }
    }

    /// Takes these writes out of the stream's unsent ones.
    pub fn remove_from(&self, stream: &mut Stream) {
        if let Some((_, removed)) = self.0.get(&stream.id) {
            stream.unsent = stream.unsent.ranges().flat_map(|seqs| removed.missing(seqs)).collect();
        }
    }

    /// How many of these writes the statuses show to be logged, and how many there are.
    pub fn logged_of_all(&self, statuses: &Statuses) -> (u64, u64) {
        let logged = statuses
            .iter()
            .filter_map(|(id, status)| Some(self.0.get(id)?.1.intersection(&status.logged)));
        let all = self.0.values().map(|(_, seqs)| count(seqs));
        (logged.map(|seqs| count(&seqs)).sum(), all.sum())
    }

    /// Asks about the streams of these writes.
    pub fn questions(&self) -> impl Iterator<Item = Question> {
        self.0.iter().map(|(&id, (home, _))| question(id, home))
    }
}

pub fn question(stream: StreamId, home: &Destination) -> Question {
    Question { stream, home: home.as_deref().map(str::to_owned) }
}

pub fn count(seqs: &SeqSet) -> u64 {
    seqs.ranges().map(|seqs| seqs.end - seqs.start).sum()
}

/// The streams whose last final writes the cloud has yet to hear of, oldest first, as many as an
/// upload of `bytes` may announce. Then whether those are all.
pub fn to_announce<'a>(
    streams: &'a [Stream],
    announced: &BTreeMap<StreamId, u64>,
    bytes: usize,
) -> (Vec<&'a Stream>, bool) {
    let mut due = streams.iter().filter(|stream| {
        stream.has_unconfirmed && stream.last_final > *announced.get(&stream.id).unwrap_or(&0)
    });
    let most = (bytes / BYTES_PER_ANNOUNCEMENT).clamp(LEAST_ANNOUNCEMENTS, MAX_ANNOUNCEMENTS);
    (due.by_ref().take(most).collect(), due.next().is_none())
}

/// What the next upload should carry.
#[derive(Debug)]
pub struct BatchPlan {
    pub nonce: [u8; 8],
    pub can_wait: bool,
    pub time_floor: u64,
    /// Their unsent writes, in order, as far as those are final.
    pub streams: Vec<Stream>,
    pub announced: Vec<Stream>,
    pub witnesses: Vec<Witness>,
    /// About how long it is.
    pub bytes: usize,
    pub frame_bytes: usize,
    /// No frame but the first takes it past this length.
    pub max_bytes: usize,
}

/// One upload.
#[derive(Debug)]
pub struct Batch {
    /// Its head and its frames, sealed.
    pub body: Bytes,
    pub inquiry: Inquiry,
    pub carried: WriteSet,
    /// Whether it had no room for some final writes.
    pub is_full: bool,
}

impl BatchPlan {
    /// Reads the writes from the device's disk.
    pub fn read(&self, tablet: &impl Tablet) -> Result<Batch, LocalError> {
        let (mut frames, mut carried) = (Vec::new(), WriteSet::default());
        let announce = |stream: &Stream| WriteId { stream: stream.id, seq: stream.last_final };
        let mut head = UploadHead {
            nonce: self.nonce,
            can_wait: self.can_wait,
            asks_mode: Some(true),
            asks_others: Some(true),
            time_floor: Some(self.time_floor),
            announced: self.announced.iter().map(announce).collect(),
            witnesses: self.witnesses.clone(),
            ..UploadHead::default()
        };
        let announced = self.announced.iter().map(|stream| question(stream.id, &stream.home));
        ask(&mut head, announced);
        let max_bytes = self.max_bytes.saturating_sub(seal(&head).len());

        let (mut is_full, mut bytes) = (false, 0);
        'full: for stream in self.streams.iter().take(MAX_CARRIED_STREAMS) {
            for Range { mut start, end } in stream.unsent.ranges() {
                let end = end.min(stream.last_final + 1);
                while start < end {
                    if !frames.is_empty() && bytes >= self.bytes {
                        is_full = true;
                        break 'full;
                    }
                    let Some(frame) = tablet.read_frame(stream.id, start..end, self.frame_bytes)?
                    else {
                        start += 1;
                        continue;
                    };
                    let sealed = seal(&frame);
                    let questions = QUESTION_BYTES * (carried.0.len() + 1);
                    if !frames.is_empty() && questions + bytes + sealed.len() > max_bytes {
                        break 'full;
                    }
                    if tablet.resent(&frame).is_some_and(|it| !tell(&mut head, it)) {
                        is_full = true;
                        break 'full;
                    }
                    bytes += sealed.len();
                    frames.push(sealed);
                    let next = start + frame.writes.len() as u64;
                    carried.insert(stream.id, &stream.home, start..next);
                    start = next;
                }
            }
        }
        ask(&mut head, carried.questions());
        frames.insert(0, seal(&head));
        let body = frames.concat().into();
        Ok(Batch { body, inquiry: Inquiry::of(&head), carried, is_full })
    }
}

/// The longest that a [`Question`] is, without its region's name and with it.
const BARE_QUESTION_BYTES: usize = 16;
const QUESTION_BYTES: usize = BARE_QUESTION_BYTES + cellsync_protocol::MAX_NAME_BYTES;

pub fn question_bytes(question: &Question) -> usize {
    BARE_QUESTION_BYTES + question.home.as_ref().map_or(0, String::len)
}

/// Adds what is known of another frame's writes, unless the head tells of another restore or mode.
/// The cloud logs an upload's held adds first, so mixing them would reorder the feed.
fn tell(head: &mut UploadHead, resent: Resent) -> bool {
    let Some(told) = &mut head.resent else {
        head.resent = Some(resent);
        return true;
    };
    let kind = |it: &Resent| {
        (it.version, it.store_ms, it.calendar_ms, it.dated_after_ms, it.held.is_empty())
    };
    if kind(told) != kind(&resent) {
        return false;
    }
    told.time = told.time.max(resent.time);
    for (stream, seqs) in resent.held {
        match told.held.last_mut().filter(|(last, _)| *last == stream) {
            Some((_, all)) => seqs.ranges().for_each(|seqs| all.insert(seqs)),
            None => told.held.push((stream, seqs)),
        }
    }
    true
}

/// Adds the questions that the head lacks.
fn ask(head: &mut UploadHead, questions: impl Iterator<Item = Question>) {
    let mut asked = BTreeSet::from_iter(head.questions.iter().map(|question| question.stream));
    head.questions.extend(questions.filter(|question| asked.insert(question.stream)));
}
