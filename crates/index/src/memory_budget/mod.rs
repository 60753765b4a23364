//! One budget of memory for all of a process's indexes: its regions, its own captures, and those
//! of its other devices.
//!
//! Each has a [`Claim`], which says what it could use. [`deal`] alone decides who gets what. The
//! rest of this module keeps an app whose memory comes and goes from having all derived again each time.

mod deal;

use std::sync::{Arc, Weak};
use std::time::Duration;

use cellsync_host::{Disk, Instant, Room};
use parking_lot::Mutex;

pub(crate) use self::deal::{Needs, OUTLINE_PLANES};
use self::deal::{Share, ahead_in_cache, deal, spared_by_planes};
use crate::blob_store::RankBytes;

/// An index keeps its planes until the room is so much less than it took to get them.
const PLANES_MARGIN: i64 = 80 << 20;
/// The same for its outlines.
const OUTLINES_MARGIN: i64 = 24 << 20;
/// It keeps them until the codes would fit with so much to spare.
const CODES_MARGIN: i64 = 256 << 20;

/// Memory that an app takes or frees for less time than this is a burst.
pub(crate) const BURST: Duration = Duration::from_secs(60);

/// In the order in which their indexes were opened.
static CLAIMS: Mutex<Vec<Weak<Mutex<Stated>>>> = Mutex::new(Vec::new());

#[derive(Debug, Default)]
struct Stated {
    needs: Needs,
    /// See [`Room::machine`]. There is none until it has asked for anything.
    machine: Option<usize>,
    has_been_whole: bool,
    /// When it last had to free memory at once, and the time before that.
    squeezed_at: [Option<Instant>; 2],
    /// Since when its outlines have not been what it would be given.
    misfit_since: Option<Instant>,
}

/// One index's. It lapses when it is dropped.
#[derive(Debug)]
pub(crate) struct Claim {
    stated: Arc<Mutex<Stated>>,
    disk: Arc<dyn Disk>,
}

/// What the budget says of something that an index has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// It has room, also to grow.
    Grow,
    /// It may stay as it is, for now.
    Keep,
    Drop,
    /// The kernel can't take it, and its memory is needed.
    DropAtOnce,
}

impl Claim {
    pub fn new(disk: Arc<dyn Disk>) -> Claim {
        let (stated, mut claims) = (Arc::default(), CLAIMS.lock());
        claims.retain(|claim| claim.strong_count() > 0);
        claims.push(Arc::downgrade(&stated));
        Claim { stated, disk }
    }

    /// Says what it could use now.
    pub fn state(&self, change: impl FnOnce(&mut Needs)) {
        change(&mut self.stated.lock().needs);
    }

    /// An index that has been whole stays so for the budget, also through a change of many parts.
    pub fn set_loading(&self, is_loading: bool) {
        let mut stated = self.stated.lock();
        stated.has_been_whole |= !is_loading;
        stated.needs.is_new = !stated.has_been_whole;
    }

    /// How things stand, unless the machine doesn't tell.
    fn look(&self) -> Option<Look> {
        let room = self.disk.room()?;
        self.stated.lock().machine = Some(room.machine);
        let mut look = Look { room, all: Vec::new(), own: 0 };
        for claim in CLAIMS.lock().iter().filter_map(Weak::upgrade) {
            if Arc::ptr_eq(&claim, &self.stated) {
                look.own = look.all.len();
            }
            let stated = claim.lock();
            look.all.extend((stated.machine == Some(room.machine)).then_some(stated.needs));
        }
        Some(look)
    }

    /// The size of the page cache, and how many of the others' bytes come before each rank of its own.
    pub fn cache(&self) -> Option<(u64, RankBytes)> {
        self.look().map(|look| (look.room.cache_bytes(), ahead_in_cache(&look.all, look.own)))
    }

    /// Whether it may derive so many more `bytes` of planes, given whether it `has_some`.
    pub fn may_derive_planes(&self, bytes: u64, has_some: bool) -> bool {
        let Some(look) = self.look() else { return true };
        let is_dealt = if has_some { look.keeps_planes() } else { look.share(0).has_planes };
        // Snapshots, and indexes whose upkeep has yet to run, may hold more than they were dealt.
        let is_free =
            look.room.unpinned_bytes() >= bytes + spared_by_planes(look.room.pinned_bytes) / 2;
        is_dealt && is_free && (has_some || !self.is_waiting())
    }

    pub fn must_drop_planes(&self) -> bool {
        self.look().is_some_and(|look| !look.keeps_planes())
    }

    /// The planes of the outlines that it should begin, if any.
    pub fn outlines_to_begin(&self) -> Option<usize> {
        self.stated.lock().misfit_since = None;
        let Share { outline_planes, lacks_codes, .. } = self.look()?.share(0);
        (outline_planes > 0 && lacks_codes && !self.is_waiting()).then_some(outline_planes)
    }

    /// Judges outlines that have so many `planes`. Those that `are_offered` can get no app killed,
    /// so they outlast a burst.
    pub fn judge_outlines(&self, planes: usize, are_offered: bool) -> Verdict {
        let Some(look) = self.look() else { return Verdict::Drop };
        let has_room = look.share(OUTLINES_MARGIN).outline_planes >= planes;
        let is_right = has_room
            && look.share(0).outline_planes <= planes
            && look.share(-CODES_MARGIN).lacks_codes;
        let since = &mut self.stated.lock().misfit_since;
        *since = (!is_right).then(|| since.unwrap_or_else(Instant::now));
        if !(has_room || are_offered && look.room.can_reclaim()) {
            Verdict::DropAtOnce
        } else if since.is_some_and(|since| since.elapsed() >= BURST) {
            Verdict::Drop
        } else if has_room {
            Verdict::Grow
        } else {
            Verdict::Keep
        }
    }

    /// Notes that it has had to free memory at once.
    pub fn note_squeeze(&self) {
        let times = &mut self.stated.lock().squeezed_at;
        *times = [Some(Instant::now()), times[0]];
    }

    /// After one squeeze it starts again as soon as there is room, but not after a second.
    fn is_waiting(&self) -> bool {
        self.stated.lock().squeezed_at[1].is_some_and(|at| at.elapsed() < BURST)
    }
}

/// The room, and the needs of all that share it.
struct Look {
    room: Room,
    all: Vec<Needs>,
    own: usize,
}

impl Look {
    fn share(&self, extra: i64) -> Share {
        deal(&self.room, extra, &self.all)[self.own]
    }

    fn keeps_planes(&self) -> bool {
        // More room may give finer outlines to a whole index, and so less to a new one.
        self.share(0).has_planes || self.share(PLANES_MARGIN).has_planes
    }
}
