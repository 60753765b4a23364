//! The order in which files are tried. Nothing here does IO.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeFrom;
use std::time::Duration;

use tokio::time::Instant;

/// How long a file is set aside the first time. Each further time is [`PAUSE_FACTOR`] times as long, so
/// a name that never arrives is asked for eight times on its first day, and then daily.
const FIRST_PAUSE: Duration = Duration::from_secs(15);
const PAUSE_FACTOR: u32 = 4;
const LONGEST_PAUSE: Duration = Duration::from_secs(24 * 3600);

/// Files that wait for the link. Those that were set aside come after all the others.
#[derive(Debug)]
pub struct FileQueue<K> {
    entries: BTreeMap<K, Entry>,
    order: BTreeSet<(Option<Instant>, i64, K)>,
    /// How many ranks have been given out.
    ranks: i64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Entry {
    /// Until when it is set aside, and for how long that was.
    aside: Option<Instant>,
    pause: Duration,
    rank: i64,
}

impl<K> Default for FileQueue<K> {
    fn default() -> FileQueue<K> {
        FileQueue { entries: BTreeMap::new(), order: BTreeSet::new(), ranks: 0 }
    }
}

impl<K: Ord + Clone> FileQueue<K> {
    /// How many files wait.
    pub fn count(&self) -> usize {
        self.entries.len()
    }

    /// Whether this one does.
    pub fn contains(&self, key: &K) -> bool {
        self.entries.contains_key(key)
    }

    /// The files from some key on, by key.
    pub fn keys(&self, range: RangeFrom<K>) -> impl Iterator<Item = &K> {
        self.entries.range(range).map(|(key, _)| key)
    }

    /// Puts a file first, whether or not it was waiting.
    pub fn push_front(&mut self, key: K) {
        self.ranks += 1;
        self.place(key, Entry { rank: -self.ranks, ..Entry::default() });
    }

    /// Puts it last of those that aren't set aside.
    pub fn push_back(&mut self, key: K) {
        self.ranks += 1;
        self.place(key, Entry { rank: self.ranks, ..Entry::default() });
    }

    /// Takes a file out, if it waits.
    pub fn remove(&mut self, key: &K) {
        if let Some(Entry { aside, rank, .. }) = self.entries.remove(key) {
            self.order.remove(&(aside, rank, key.clone()));
        }
    }

    /// Takes out the file that would be tried last.
    pub fn pop_last(&mut self) -> Option<K> {
        let (.., key) = self.order.pop_last()?;
        self.entries.remove(&key).map(|_| key)
    }

    /// The file to try next, and until when it is set aside.
    pub(super) fn first(&self) -> Option<(K, Option<Instant>)> {
        self.order.first().map(|(aside, _, key)| (key.clone(), *aside))
    }

    pub(super) fn has_any_aside(&self) -> bool {
        self.order.last().is_some_and(|(aside, ..)| aside.is_some())
    }

    /// Lets the others go first, if the file still waits.
    pub(super) fn pass_over(&mut self, key: &K) {
        self.ranks += 1;
        let rank = self.ranks;
        self.change(key, |entry| entry.rank = rank);
    }

    pub(super) fn set_aside(&mut self, key: &K) {
        self.change(key, |entry| {
            entry.pause = (entry.pause * PAUSE_FACTOR).clamp(FIRST_PAUSE, LONGEST_PAUSE);
            entry.aside = Some(Instant::now() + entry.pause);
        });
    }

    /// Gives each file that is set aside another try now.
    pub(super) fn take_up_all(&mut self) {
        while let Some((Some(_), _, key)) = self.order.last().cloned() {
            self.change(&key, |entry| entry.aside = None);
        }
    }

    fn change(&mut self, key: &K, change: impl FnOnce(&mut Entry)) {
        if let Some(mut entry) = self.entries.get(key).copied() {
            change(&mut entry);
            self.place(key.clone(), entry);
        }
    }

    fn place(&mut self, key: K, entry: Entry) {
        self.remove(&key);
        self.order.insert((entry.aside, entry.rank, key.clone()));
        self.entries.insert(key, entry);
    }
}
