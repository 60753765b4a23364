//! What the journal keeps of an old ledger, beyond the rows of its writes.

use std::collections::BTreeMap;

use cellsync_codec::Key;
use cellsync_protocol::StreamId;
use cellsync_protocol::v1::Position;
use cellsync_protocol::v2::{SeqSet, WriteId};
use minicbor::{Decode, Encode};
use xxhash_rust::xxh3::xxh3_64;

use crate::log::{Line, Stream};
use crate::table::{Home, Slot, Table};

/// What is left to know about one region's old writes.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Remains {
    /// By stream, the last write that receipts of format 1 have covered.
    #[n(0)]
    pub(super) covered: BTreeMap<StreamId, u64>,
    /// By stream, the last write that the cloud had confirmed in format 1. A held add is covered only
    /// with the region's next version.
    #[n(1)]
    pub(super) confirmed: BTreeMap<StreamId, u64>,
    #[n(2)]
    pub(super) out_of_turn: OutOfTurn,
    /// Whether the earlier release may have sent any write.
    #[n(3)]
    pub was_offered: bool,
    #[n(4)]
    pub dropped: Option<Dropped>,
}

/// The adds that a release before 0.2.0 has forgotten, and that their streams' marks have passed.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub struct Dropped {
    /// The numbers of those that it dropped in its last week, until the cloud has been asked about them.
    #[n(0)]
    pub doubted: SeqSet,
    /// The streams that they had, in order.
    #[n(1)]
    pub streams: Vec<Stream>,
    /// The numbers of the older ones. They pass for expired, as nearly all such adds have.
    #[n(2)]
    pub unproven: SeqSet,
    /// The numbers of those that the cloud is asked about, and that are sent only if it can prove that
    /// it never had them. Beside the older ones, these are any that a forgotten write may have ended.
    #[cbor(n(3), default)]
    pub suspected: SeqSet,
    /// The last of those that it has answered for.
    #[cbor(n(4), default)]
    pub answered_through: u64,
}

impl Dropped {
    /// The stream under which an add is sent whose own `stream`'s mark has passed it.
    pub fn renamed(stream: Stream) -> Stream {
        Stream { id: derived(b"anew", stream.id), ..stream }
    }
}

impl Remains {
    /// Whether the cloud had confirmed a write in format 1.
    pub fn is_confirmed(&self, id: WriteId) -> bool {
        self.confirmed.get(&id.stream).is_some_and(|&last| id.seq <= last)
    }
}

/// What a write needs to be sent after later ones. It is kept while any old write is absent.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(super) struct OutOfTurn {
    /// The writes that the cloud lacks, though their streams' marks may have passed them.
    #[n(0)]
    pub stepped_over: SeqSet,
    /// The writes that a later one is known to have ended.
    #[n(1)]
    pub ended: SeqSet,
    /// The last write to each key, among those that the table lacks.
    #[n(2)]
    pub unkept_writes: BTreeMap<u64, u64>,
}

/// A stream that stands in for another. Each copy of a folder derives the same one.
pub(super) fn derived(purpose: &[u8; 4], stream: StreamId) -> StreamId {
    let id = [&purpose[..], &xxh3_64(&stream.0).to_le_bytes()].concat();
    StreamId(id.try_into().expect("it has 12 bytes"))
}

impl OutOfTurn {
    /// Gives a write the id and the time to send it with, if it is still worth sending.
    ///
    /// A write that was logged in format 1 has no timestamp of its own to beat an earlier one. So
    /// an add that `is_overtaken` gets the time 0 and only joins the feed, and such a delete is dropped.
    pub fn prepare(
        &self,
        line: &Line,
        first_name: Option<Position>,
        is_overtaken: bool,
    ) -> Option<Line> {
        let &Line { number, mut stream, key, .. } = line;
        let is_overtaken = is_overtaken
            || self.ended.contains(number)
            || self.unkept_writes.get(&key.0).is_some_and(|&last| last > number);
        if is_overtaken && line.deleted_key.is_some() {
            return None;
        }
        if self.stepped_over.contains(number) && is_overtaken {
            // 0.2.0 may have sent it to the feed under this name already.
            let own_name = Position { stream: stream.id, seq: stream.write_id(number).seq };
            let Position { stream: id, seq } = first_name.unwrap_or(own_name).overtaken();
            stream = Stream::naming(number, WriteId { stream: id, seq });
        } else if self.stepped_over.contains(number) {
            stream = Dropped::renamed(stream);
        }
        Some(Line { stream, time: if is_overtaken { 0 } else { number }, ..line.clone() })
    }
}

impl Remains {
    /// Whether the device has written `key` since its folder was converted.
    pub fn has_newer_write(table: &Table, key: Key) -> bool {
        let is_newer = |home: &Home| {
            home.adds.newest(key).is_some_and(|add| add.number > home.facts.converted_through)
        };
        table.has_delete_of(key) || table.homes().any(|(_, home)| is_newer(home))
    }

    /// Prepares a write that has turned up in the log of `home`, if it is an old one.
    pub fn take_back(home: &Home, line: Line) -> Option<Line> {
        if line.number > home.facts.converted_through {
            return Some(line);
        }
        let is_overtaken = [&home.adds, &home.deletes].into_iter().any(|writes| {
            let is_later =
                |it: &&Slot| (line.number + 1..=home.facts.converted_through).contains(&it.number);
            // An add that is yet to be sent needs the delete before it, as a held one ends no record.
            let overtakes =
                |it: &Slot| line.deleted_key.is_none() || writes.is_confirmed(it.number);
            writes.newest(line.key).filter(is_later).is_some_and(overtakes)
        });
        home.remains.out_of_turn.prepare(&line, None, is_overtaken)
    }
}
