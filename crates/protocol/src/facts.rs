//! What an [`Inquiry`](crate::Inquiry) finds out about writes that may have arrived under other names.

use serde::{Deserialize, Serialize};

use crate::Position;

/// The part of an id's history that comes after a write was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Since {
    /// It starts with the device's next logged write after this one.
    pub write: Position,
    /// How many deletes of the id the device may have had logged from there on, before the one asked about.
    pub own_deletes: u64,
}

/// How an id stands, compared with some content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Facts {
    /// An add of that content would change nothing but the feed.
    pub is_repeat: bool,
    /// Its record or its held capture has that content.
    pub is_there: bool,
    /// The region shares captures, and the record has other content.
    pub is_replaced: bool,
    /// It has been deleted or overwritten [`Since`].
    pub is_touched: bool,
    /// The log has the write under its own name.
    pub is_logged: bool,
}

/// Above any mark, and below an inquiry's other answers.
const BASE: u64 = u64::MAX - 63;

impl Facts {
    /// What stands for them in place of a mark.
    pub fn to_answer(self) -> u64 {
        let bits =
            [self.is_logged, self.is_touched, self.is_replaced, self.is_there, self.is_repeat];
        BASE + bits.into_iter().fold(0, |all, bit| 2 * all + u64::from(bit))
    }

    /// There are none if the cloud has left the mark.
    pub fn from_answer(answer: u64) -> Option<Facts> {
        let bits = answer.checked_sub(BASE).filter(|&bits| bits < 32)?;
        let [is_repeat, is_there, is_replaced, is_touched, is_logged] =
            [1, 2, 4, 8, 16].map(|it| bits & it > 0);
        Some(Facts { is_repeat, is_there, is_replaced, is_touched, is_logged })
    }
}
