//! Making an admin write take effect once, however often and however late its request is repeated.
//!
//! The first copy of a request stores a [claim](claims) that names its log's last slot. Whatever
//! becomes of the request, a refusal too, is then a verdict in a later slot of that log.
//! A copy commits only directly after slots that it knows to have no such verdict. So there is one
//! verdict, and a log's state needs to remember only the newest.

pub(crate) mod claims;

use cellsync_protocol::Digest;
use cellsync_region::verdicts::Done;
use cellsync_region::{Author, Ticket};
use serde::Serialize;

/// Which log orders a write.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) enum Scope<'a> {
    Control,
    Region(&'a str),
    /// None does. Copies that are under way together must be harmless by themselves.
    Unlogged,
}

/// One copy of an admin write's request.
#[derive(Clone, Copy)]
pub(crate) struct Once<'a> {
    /// The same for each copy.
    pub id: Digest,
    pub author: Author,
    pub scope: Scope<'a>,
    /// Without an `Idempotency-Key` there is no other copy.
    pub is_repeatable: bool,
    /// When the node that relayed the copy took it, by the store's time.
    pub arrived_ms: Option<u64>,
}

/// What a copy needs in order to do its write.
#[derive(Clone, Copy)]
pub(crate) struct Attempt {
    pub ticket: Ticket,
    /// What an earlier copy did. This one then only has to work out the answer.
    pub earlier: Option<Done>,
    pub is_repeatable: bool,
}
