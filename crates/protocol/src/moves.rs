//! Where each record goes in a new epoch, in about two bits a record.
//!
//! Both sides list the region's records in `Member` order, so no record has to be named. Most of
//! an old cell goes to one new cell and the rest to a few neighbours. So each record sends only
//! its destination's rank among its old cell's, and those ranks are entropy-coded.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io::{BufReader, Read};

use cellsync_codec::Cell;
use serde::{Deserialize, Serialize};

use crate::WireError;
use crate::floats::entropy_code;

/// A rank is a run of bytes that are summed. This one says that another follows.
const MORE: u8 = u8::MAX;
/// Caps what a damaged stream can make the decoder allocate.
const MAX_WINDOW_LOG: u32 = 23;

/// The new cell of every record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moves {
    /// For each old cell, where its records go, commonest first.
    destinations: Vec<Vec<Cell>>,
    #[serde(with = "serde_bytes")]
    ranks: Vec<u8>,
}

impl Moves {
    /// Encodes each record's old and new cell, given in `Member` order.
    pub fn encode(moves: &[(Cell, Cell)]) -> Moves {
        let old_cells = moves.iter().map(|&(old, _)| usize::from(old) + 1).max().unwrap_or(0);
        let mut tallies = vec![BTreeMap::<Cell, usize>::new(); old_cells];
        for &(old, new) in moves {
            *tallies[usize::from(old)].entry(new).or_default() += 1;
        }
        let by_count = |tally: &BTreeMap<Cell, usize>| {
            let mut cells: Vec<Cell> = tally.keys().copied().collect();
            cells.sort_by_key(|cell| Reverse(tally[cell]));
            cells
        };
        let destinations: Vec<Vec<Cell>> = tallies.iter().map(by_count).collect();

        let mut ranks = Vec::with_capacity(moves.len());
        for &(old, new) in moves {
            let rank = destinations[usize::from(old)].iter().take_while(|&&c| c != new).count();
            ranks.extend(std::iter::repeat_n(MORE, rank / usize::from(MORE)));
            ranks.push((rank % usize::from(MORE)) as u8);
        }
        Moves { destinations, ranks: entropy_code(&ranks) }
    }

    /// Starts reading from the first record.
    pub fn reader(&self) -> Result<MoveReader<'_>, WireError> {
        let unreadable = |_| WireError::Malformed("its moves can't be read");
        let mut ranks = zstd::Decoder::with_buffer(self.ranks.as_slice()).map_err(unreadable)?;
        ranks.window_log_max(MAX_WINDOW_LOG).map_err(unreadable)?;
        Ok(MoveReader { destinations: &self.destinations, ranks: BufReader::new(ranks) })
    }
}

/// Reads [`Moves`] record by record, in constant memory.
pub struct MoveReader<'a> {
    destinations: &'a [Vec<Cell>],
    ranks: BufReader<zstd::Decoder<'a, &'a [u8]>>,
}

impl MoveReader<'_> {
    /// The new cell of the next record, which is now in `old`. There is none if the moves were
    /// made for other records.
    pub fn next_from(&mut self, old: Cell) -> Option<Cell> {
        let mut destinations = self.destinations.get(usize::from(old))?.as_slice();
        loop {
            let mut byte = [0];
            self.ranks.read_exact(&mut byte).ok()?;
            destinations = destinations.get(usize::from(byte[0])..)?;
            if byte[0] != MORE {
                return destinations.first().copied();
            }
        }
    }
}
