//! What names a write, and what orders it.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::StreamId;

/// How fine a [`Timestamp::time`] is.
pub const TIME_UNITS_PER_MS: u64 = 1 << 10;

/// Names one write of a device, for good.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode,
)]
pub struct WriteId {
    /// A device draws one at each open for its deletes, and one for its adds to each region.
    #[n(0)]
    pub stream: StreamId,
    /// The write's number in its stream, from 1.
    #[n(1)]
    pub seq: u64,
}

/// Orders the writes to one of a device's ids.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode,
)]
pub struct Timestamp {
    /// From the device's hybrid logical clock: its calendar, or one more than any time it knows.
    #[n(0)]
    pub time: u64,
    /// Differs between streams, and is highest for the cloud.
    #[n(1)]
    tie_breaker: u64,
}

impl Timestamp {
    /// That of an id which no timestamped write has touched. A device's write of time 0 loses to it.
    pub const NONE: Timestamp = Timestamp::of_cloud(0);

    /// That of a device's write.
    pub fn of_device(time: u64, stream: StreamId) -> Timestamp {
        let random = stream.0.last_chunk().expect("a stream's id has 12 bytes");
        Timestamp { time, tie_breaker: u64::from_le_bytes(*random) >> 1 }
    }

    /// That of a write which the cloud orders as it logs it, given the device's highest time then.
    pub const fn of_cloud(time: u64) -> Timestamp {
        Timestamp { time, tie_breaker: u64::MAX }
    }

    /// What orders it among those of its time. A device's is below 2^63.
    pub fn tie_breaker(self) -> u64 {
        self.tie_breaker
    }

    /// Whether [`Timestamp::of_cloud`] made it.
    pub fn is_of_cloud(self) -> bool {
        self == Timestamp::of_cloud(self.time)
    }

    /// Whether a write with this timestamp replaces one that was logged before it.
    ///
    /// Only the cloud's timestamps can be equal, and those follow the order of the log.
    pub fn beats(self, logged_before: Timestamp) -> bool {
        self >= logged_before
    }
}

/// One write to the id `DEVICE/key`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Write {
    /// The id, less the device's name.
    pub key: String,
    /// Its [`Timestamp::time`].
    pub time: u64,
    /// An add's JSON text, which may be empty. A delete has none.
    pub payload: Option<String>,
}

/// A frame's writes as one flat array: each key, its time as a step from the one before, and its payload.
///
/// A step of whole milliseconds, as a calendar makes, is written as minus their number, which is shorter.
pub(super) mod list {
    use minicbor::decode::{self, Decoder};
    use minicbor::encode::{self, Encoder};

    use super::{TIME_UNITS_PER_MS, Write};
    use crate::MAX_FRAME_WRITES;

    const FIELDS: u64 = 3;

    pub fn encode<C, W: encode::Write>(
        writes: &[Write],
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        encoder.array(FIELDS * writes.len() as u64)?;
        let mut previous = 0;
        for Write { key, time, payload } in writes {
            encoder.str(key)?;
            match time.wrapping_sub(previous) {
                step if step % TIME_UNITS_PER_MS == 0 => {
                    encoder.i64(-((step / TIME_UNITS_PER_MS) as i64))
                }
                step => encoder.u64(step),
            }?
            .encode(payload)?;
            previous = *time;
        }
        Ok(())
    }

    /// Stops at the limit, as a short write takes twenty times its bytes in memory.
    fn decode_count(decoder: &mut Decoder<'_>) -> Result<usize, decode::Error> {
        let fits =
            |len: &u64| len.is_multiple_of(FIELDS) && len / FIELDS <= MAX_FRAME_WRITES as u64;
        let len = decoder.array()?.filter(fits);
        let len = len.ok_or_else(|| decode::Error::message("too many writes, or a part of one"))?;
        Ok((len / FIELDS) as usize)
    }

    /// How many writes it has, and how many of those are adds.
    pub fn count<C>(decoder: &mut Decoder<'_>, _: &mut C) -> Result<(usize, usize), decode::Error> {
        let (writes, mut adds) = (decode_count(decoder)?, 0);
        for _ in 0..writes {
            (0..FIELDS - 1).try_for_each(|_| decoder.skip())?;
            adds += usize::from(decoder.datatype()? != minicbor::data::Type::Null);
            decoder.skip()?;
        }
        Ok((writes, adds))
    }

    pub fn decode<C>(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Vec<Write>, decode::Error> {
        let count = decode_count(decoder)?;
        let mut time = 0u64;
        let write = |_| {
            let key = decoder.decode()?;
            time = time.wrapping_add(match i128::from(decoder.int()?) {
                step @ 0.. => step as u64,
                minus_ms => (-minus_ms as u64).wrapping_mul(TIME_UNITS_PER_MS),
            });
            Ok(Write { key, time, payload: decoder.decode()? })
        };
        (0..count).map(write).collect()
    }
}
