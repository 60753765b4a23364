//! What an [`Inquiry`](super::Inquiry) finds out about writes that may have arrived under other names.

use serde::{Deserialize, Serialize};

use super::{Frame, Position};
use crate::envelope::appended;
use crate::{Kind, Message};

/// A [`Frame`] that may have writes which uploads had passed, and which were logged again on the device.
/// An earlier release takes it for a plain one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateFrame {
    /// The writes, under their new names.
    pub frame: Frame,
    /// The number of each such write, and the name that it had at first.
    #[serde(deserialize_with = "appended")]
    pub first_names: Vec<(u64, Position)>,
}

impl Message for LateFrame {
    const KIND: Kind = Kind::Frame;
}

/// What a device knows of a write that it asks about.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// The name that it had at first, if it has been logged again.
    pub first_name: Option<Position>,
    /// The same for the device's last write to the id, if that is a later one.
    pub last_name: Option<Position>,
    /// From where on a delete or an overwrite of its id is later than it.
    pub since: Option<Since>,
    /// For a delete, the same for the device's own adds.
    pub adds_since: Option<AddsSince>,
}

/// The adds of an id that a device has made after a delete of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddsSince {
    /// They are logged after this write.
    pub write: Position,
    /// The add that it was meant for is none of them, however late that was logged.
    pub deleted: Option<Position>,
}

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
    /// It has been deleted or overwritten [`Since`], or the feed has the add as an overtaken one, or the
    /// write with the [last name](Question::last_name) has been sent late.
    pub is_touched: bool,
    /// The log has the write under its own name or in a [`LateFrame`].
    pub is_logged: bool,
    /// The log has one of its [`AddsSince`], or that write has been sent late.
    pub is_added: bool,
}

/// Above any mark, and below an inquiry's other answers.
const BASE: u64 = u64::MAX - 127;

impl Facts {
    /// What stands for them in place of a mark.
    pub fn to_answer(self) -> u64 {
        let Facts { is_repeat, is_there, is_replaced, is_touched, is_logged, is_added } = self;
        let bits = [is_added, is_logged, is_touched, is_replaced, is_there, is_repeat];
        BASE + bits.into_iter().fold(0, |all, bit| 2 * all + u64::from(bit))
    }

    /// There are none if the cloud has left the mark.
    pub fn from_answer(answer: u64) -> Option<Facts> {
        let bits = answer.checked_sub(BASE).filter(|&bits| bits < 64)?;
        let [is_repeat, is_there, is_replaced, is_touched, is_logged, is_added] =
            [1, 2, 4, 8, 16, 32].map(|it| bits & it > 0);
        Some(Facts { is_repeat, is_there, is_replaced, is_touched, is_logged, is_added })
    }
}
