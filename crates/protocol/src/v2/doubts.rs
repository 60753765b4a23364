//! Asking about adds of which an earlier release's folder may be wrong.

use minicbor::{Decode, Encode};

use super::{Message, WriteId};
use crate::Kind;

/// The most adds that one request asks about.
pub const MAX_DOUBTS: usize = 256;

/// What is in doubt about an add.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Doubt {
    /// Whether the region's log has it. A release before 0.2.0 forgot the adds that an open couldn't
    /// read, and its later uploads moved their stream's mark past them.
    #[n(0)]
    IsLogged,
    /// Whether its id has a live held capture. Release 0.3.0 ended some that a rollback gave back.
    #[n(1)]
    IsHeld,
    /// Whether the log proves that it never arrived. It does if it has erased nothing, or if it has an
    /// earlier add of the request and of that stream, since such a release uploaded in order.
    #[n(2)]
    IsMissing,
}

/// Some of a device's adds to one region.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Doubts {
    /// Random, and echoed.
    #[cbor(n(0), with = "minicbor::bytes")]
    pub nonce: [u8; 8],
    /// Each add's write id, and its key.
    #[n(1)]
    pub adds: Vec<(WriteId, String)>,
    /// What is asked of each.
    #[n(2)]
    pub doubt: Doubt,
}

impl Doubts {
    /// `POST` them here.
    pub fn path(region: &str) -> String {
        format!("/sync/v1/regions/{region}/doubts")
    }
}

impl Message for Doubts {
    const KIND: Kind = Kind::Doubts;
}

/// The answer to [`Doubts`].
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct DoubtsReply {
    /// [`Doubts::nonce`].
    #[cbor(n(0), with = "minicbor::bytes")]
    pub nonce: [u8; 8],
    /// The adds for which the answer is yes.
    #[n(1)]
    pub adds: Vec<WriteId>,
}

impl Message for DoubtsReply {
    const KIND: Kind = Kind::DoubtsReply;
}
