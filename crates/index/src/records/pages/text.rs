//! A record's *text*: its id's length in a byte, its id and its payload.
//!
//! Each text is compressed alone, with a zstd dictionary that many pages share. So a hit decodes
//! only its own, and a damaged one takes no other with it.

use std::cell::RefCell;
use std::fmt;

use cellsync_codec::{MAX_ID_BYTES, MAX_PAYLOAD_BYTES, Record};
use zstd::bulk::Compressor;
use zstd::zstd_safe::{CParameter, DCtx, DDict, compress_bound};

pub(super) const MAX_TEXT_BYTES: usize = 1 + MAX_ID_BYTES + MAX_PAYLOAD_BYTES;
/// A shorter text is not worth a frame.
pub(super) const LEAST_COMPRESSED_BYTES: usize = 32;
const LEVEL: i32 = 3;
/// Every zstd frame starts with these bytes and then the mark. Only the mark is stored, and no id
/// is as long as it would say.
const FRAME_START: [u8; 3] = [0x28, 0xB5, 0x2F];
const FRAME_MARK: u8 = 0xFD;
const _: () = assert!(MAX_ID_BYTES < FRAME_MARK as usize);

pub(super) fn of(record: Record<'_>) -> Vec<u8> {
    [&[record.id.len() as u8], record.id.as_bytes(), record.payload.as_bytes()].concat()
}

/// The id and the payload of a stored text, copied or decoded into `buffer`.
pub(super) fn read<'a>(
    stored: &[u8],
    dictionary: Option<&Dictionary>,
    buffer: &'a mut Vec<u8>,
) -> Option<(&'a str, &'a str)> {
    thread_local!(static DECODER: RefCell<(DCtx<'static>, Vec<u8>)> = RefCell::default());
    buffer.clear();
    if stored.first() == Some(&FRAME_MARK) {
        buffer.reserve(MAX_TEXT_BYTES);
        DECODER.with_borrow_mut(|(context, frame)| {
            frame.clear();
            frame.extend(FRAME_START.iter().chain(stored));
            context.decompress_using_ddict(buffer, frame, &dictionary?.prepared).ok()
        })?;
    } else {
        buffer.extend(stored);
    }
    let (&id_len, text) = buffer.split_first()?;
    str::from_utf8(text).ok()?.split_at_checked(id_len.into())
}

/// It lives on the heap, where no damage to the disk reaches it.
pub(super) struct Dictionary {
    /// That of its blobs.
    pub number: u32,
    pub bytes: Vec<u8>,
    prepared: DDict<'static>,
}

impl fmt::Debug for Dictionary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Dictionary({})", self.number)
    }
}

impl Dictionary {
    pub fn new(number: u32, bytes: Vec<u8>) -> Option<Dictionary> {
        Some(Dictionary { number, prepared: DDict::try_create(&bytes)?, bytes })
    }

    /// Gives each text's stored form, which is never longer.
    pub fn compress<'a>(&self, texts: impl Iterator<Item = &'a [u8]>) -> Vec<Vec<u8>> {
        let mut zstd = Compressor::with_dictionary(LEVEL, &self.bytes).expect("it has been parsed");
        zstd.set_parameter(CParameter::DictIdFlag(false)).expect("zstd has this parameter");
        let mut frame = Vec::with_capacity(compress_bound(MAX_TEXT_BYTES));
        let compress = |text: &[u8]| {
            let is_compressed = text.len() >= LEAST_COMPRESSED_BYTES
                && zstd.compress_to_buffer(text, &mut frame).is_ok();
            let stored = frame.strip_prefix(&FRAME_START).filter(|_| is_compressed);
            stored.filter(|stored| stored.len() < text.len()).unwrap_or(text).to_vec()
        };
        texts.map(compress).collect()
    }
}
