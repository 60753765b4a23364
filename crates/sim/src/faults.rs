//! The kinds of fault that a run can inject.

use std::collections::BTreeMap;

macro_rules! faults {
    ($($name:ident: $meaning:literal,)+) => {
        /// Something that the system must survive. Each counts only when it hits work in progress
        /// or stored data.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum Fault {
            $(#[doc = $meaning] $name,)+
        }

        impl Fault {
            /// Every kind.
            pub const ALL: &[Fault] = &[$(Fault::$name,)+];

            /// What happens.
            pub fn meaning(self) -> &'static str {
                match self {
                    $(Fault::$name => $meaning,)+
                }
            }
        }
    };
}

faults! {
    RequestCut: "a request is cut at some byte",
    ReplyCut: "a reply is cut at some byte",
    ReplyLost: "a request takes effect and its reply is lost",
    ReplyLate: "a reply is held up for seconds",
    ReplyRepeated: "an earlier reply arrives in place of the right one",
    RequestRepeated: "a tablet's request arrives again later",
    BitFlippedInFlight: "a bit of a tablet's request or reply flips",
    LoginPage: "a login page answers 200",
    TabletOffline: "a tablet's request finds its link down",
    TabletKilled: "a tablet is killed during a write",
    TabletPowerLost: "a tablet loses power during a write",
    TabletPaused: "a tablet is paused with a request under way",
    TabletWriteFailed: "a tablet's write fails",
    TabletSyncFailed: "a tablet's fsync fails and drops its data",
    TabletDiskFull: "a tablet's full disk refuses a write",
    IndexBitFlipped: "a bit flips in a tablet's index",
    IndexLost: "a tablet loses its indexes and keeps its captures",
    IndexOld: "a tablet's indexes go back, and its captures don't",
    LogBitFlipped: "a bit flips in a tablet's capture log",
    TabletDiskOld: "a tablet comes back with an old disk",
    TabletDiskEmpty: "a tablet comes back with an empty disk",
    ClockJumped: "a machine's calendar jumps by up to a month",
    NodeKilled: "a node is killed with a request under way",
    NodePaused: "a node is paused with a call under way",
    NodeCutOff: "a node can't reach another",
    NodeCacheOld: "a node comes back with an old cache",
    NodeCacheEmpty: "a node comes back with an empty cache",
    NodeCacheBitFlipped: "a bit flips in a node's cache",
    StoreRefused: "a store call fails with no effect",
    StoreOutcomeUnknown: "a store write takes effect and reports a timeout",
    StoreWriteLate: "a store write reports a timeout and takes effect later",
    StoreCreateRetried: "a create takes effect and reports that the object exists",
    Reassigned: "a tablet is reassigned with writes pending",
    TokenReplaced: "a tablet's token is replaced with writes pending",
    Revoked: "a tablet's token is revoked with writes pending",
    Seeded: "a tablet takes a bundle, which may be old",
    ModeSwitched: "a region switches between sharing and holding",
    Retrained: "a retrain runs among the writes",
    Collected: "garbage collection deletes an object among the writes",
    CloudRestored: "the store goes back to a backup",
}

/// How often each fault struck.
pub type Tally = BTreeMap<Fault, u64>;
