//! The kinds of fault that a run can inject.

use std::collections::BTreeMap;

macro_rules! faults {
    ($($name:ident: $meaning:literal,)+) => {
        /// Something that the system must survive. Each counts only when it hits work in progress
        /// or stored data.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, clap::ValueEnum)]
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
    OpenIndexBitFlipped: "a bit flips in an index that is open",
    IndexSectorUnreadable: "a sector of an index can no longer be read",
    IndexLost: "a tablet loses its indexes and keeps its captures",
    IndexOld: "a tablet's indexes go back, and its captures don't",
    LogBitFlipped: "a bit flips in a tablet's capture log",
    LogSectorUnreadable: "a sector of a tablet's capture log can no longer be read",
    JournalFileDamaged: "one file of a tablet's journal is removed, cut short or has a flipped bit",
    LogOutOfReach: "a tablet opens while a part of its capture log is away or can't be read",
    LogOutage: "a tablet works on while a file of its capture log is away or can't be read",
    ReadsFail: "a tablet's next reads fail, of whatever file",
    ReadErrorPasses: "mapped pages fail once, in the middle of a tablet's call or commit",
    IndexFileRemoved: "a file of an open index is removed",
    BundleGone: "the bundle that an app names is gone",
    BundleDamaged: "the bundle that an app names is cut short, or has a flipped bit",
    TabletDiskOld: "a tablet comes back with an old disk",
    TabletDiskEmpty: "a tablet comes back with an empty disk",
    ClockJumped: "a machine's calendar jumps by up to a month",
    NodeKilled: "a node is killed with a request under way",
    NodePaused: "a node is paused with a call under way",
    NodeCutOff: "a node can't reach another",
    NodeLostStore: "a node's call finds the store out of its reach",
    NodeCacheOld: "a node comes back with an old cache",
    NodeCacheEmpty: "a node comes back with an empty cache",
    NodeCacheBitFlipped: "a bit flips in a node's cache",
    StoreRefused: "a store call fails with no effect",
    StoreOutcomeUnknown: "a store write takes effect and reports a timeout",
    StoreWriteLate: "a store write reports a timeout and takes effect later",
    StoreCreateRetried: "a create takes effect and reports that the object exists",
    SomeRecordsFirst: "a tablet is told to download some records before the rest",
    Reassigned: "a tablet is reassigned with writes pending",
    TokenReplaced: "a tablet's token is replaced with writes pending",
    Revoked: "a tablet's token is revoked with writes pending",
    Wiped: "a tablet is wiped with writes pending",
    Seeded: "a tablet takes a bundle, which may be old",
    ModeSwitched: "a region switches between sharing and holding",
    Promoted: "a held capture is promoted",
    PromotedTooLate: "a promotion meets a capture that has been deleted",
    Patched: "a record gets a new payload and keeps its vector",
    RolledBack: "a region is rolled back among tablets' writes",
    Retrained: "a retrain runs among the writes",
    RequestRepeatedLate: "a copy of an admin's write arrives long after its answer",
    Collected: "garbage collection deletes an object among the writes",
    KeyReused: "a tablet adds a key whose capture it searches",
    OperatorMistake: "an operator misspells a region or a parameter, or sends an empty write",
    FeedBrowsed: "an admin pages through the feed and acknowledges nothing",
    SteadyWrites: "a region is read and synced while its writes never pause",
    ShortLives: "an app lives for under two seconds at a time",
    ManyOpens: "an app writes in more lives than one upload can name",
    DeleteOnFullDisk: "a delete from the cloud meets a full disk",
    ManyDeletesOnFullDisk: "deletes keep coming while a disk stays full",
    IdleTabletOnline: "a delete or a revocation meets a tablet that is waiting for news",
    RegionDeleted: "a region is deleted, and its name is used again",
    CloudRestored: "the store goes back to a backup",
    CloudClosed: "the cloud closes, as its store has gone back",
    RestoreInterrupted: "the nodes are killed during a restore",
    LostStoreCarriedOver: "a restore carries over the revocations and deletes of the lost store",
    WritersRaced: "a tablet's write meets one to the same id that it didn't know of",
    RecordCopied: "the back office copies a tablet's record to another region",
    CalendarFlat: "a re-imaged or restored tablet writes with a calendar that is years behind",
    WriteOverruled: "a write loses to one from another copy of its tablet's folder",
    OperationsMixed: "restores, rollbacks, promotions, imports and deleted regions follow each other",
}

/// Which kinds of fault a run has, where its seed isn't to decide.
#[derive(Clone, Debug, Default, PartialEq, Eq, clap::Args)]
pub struct Mix {
    /// Leave these kinds of fault out, to see whether a failure needs them
    #[arg(long, value_delimiter = ',', value_name = "FAULTS")]
    pub without: Vec<Fault>,
    /// Have these kinds in every run, and at five times their usual rate
    #[arg(long, value_delimiter = ',', value_name = "FAULTS", hide_possible_values = true)]
    pub often: Vec<Fault>,
}

/// How often each fault struck.
pub type Tally = BTreeMap<Fault, u64>;
