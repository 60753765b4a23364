//! The chain of marks that orders the calls on one name.
//!
//! Marks are numbered from 1, made by create-if-absent, and never removed. The highest gives the name's
//! whole state. Each delete begins a *generation* with its mark's number, and a copy's path has its
//! generation. So a write or an erasure that lands late can't touch a later one's copy.

use cellsync_admin::FileName;
use cellsync_store::stored;
use chrono::{DateTime, Utc};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::{RegionFiles, Shelf, Writer};
use crate::{Error, Result};

/// How many requests a mark remembers, and how many generations. A delete by age finds the copies of
/// earlier ones.
const RECENT_REQUESTS: usize = 16;
const RECENT_GENERATIONS: usize = 4;

/// What has become of a name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum State {
    /// Whichever copies exist are live, as for release 0.5.0, which knows no marks.
    #[default]
    AsFound,
    Held,
    Shared,
    /// It was deleted by age. Any upload brings it back.
    Expired,
    /// It was deleted by name. Only the office's put brings it back.
    Deleted,
    /// Its highest mark is damaged. This is never stored.
    Unknown,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Mark {
    pub state: State,
    /// The latest, oldest first. A name begins in generation 0, which isn't among them.
    generations: Vec<u64>,
    /// The number of the last delete by name that would take a shared file too, or else 0.
    pub deleted_at: u64,
    /// The latest of the office's requests that have won a mark, oldest first.
    pub requests: Vec<u64>,
}

/// A name's highest mark. That of a name with none has the number 0.
#[derive(Clone, Debug)]
pub(super) struct Top {
    pub name: FileName,
    pub number: u64,
    pub mark: Mark,
    pub date: Option<DateTime<Utc>>,
}

impl Mark {
    pub fn generation(&self) -> u64 {
        self.generations.last().copied().unwrap_or(0)
    }

    pub fn ended_generations(&self) -> impl Iterator<Item = u64> {
        std::iter::once(0).chain(self.generations.iter().copied()).take(self.generations.len())
    }

    /// Whether it says that a copy is of no more use.
    pub fn has_ended(&self, shelf: Shelf, generation: u64) -> bool {
        let was_moved = self.state == State::Shared && shelf == Shelf::Inbox;
        self.state != State::Unknown
            && (generation < self.generation() || (generation == self.generation() && was_moved))
    }

    /// Where to look for the live copy, in turn. The other shelf has it if a node of 0.5.0 has shared
    /// the file, or a backup has caught a share halfway.
    pub fn shelves(&self) -> &'static [Shelf] {
        match self.state {
            State::AsFound => &[Shelf::Shared, Shelf::Inbox, Shelf::Shared],
            State::Held => &Shelf::BOTH,
            State::Shared => &[Shelf::Shared, Shelf::Inbox],
            State::Expired | State::Deleted | State::Unknown => &[],
        }
    }
}

impl Top {
    /// Fails if the name's state is lost.
    pub fn known(self) -> Result<Top> {
        match self.mark.state {
            State::Unknown => Err(Error::damaged(format!(
                "mark {} of the file {} is damaged in the store: put the file again, or delete it",
                self.number, self.name
            ))),
            _ => Ok(self),
        }
    }

    /// The mark after this one.
    pub fn next(&self, state: State, request: Option<u64>) -> Mark {
        let mut mark = Mark { state, ..self.mark.clone() };
        if matches!(state, State::Expired | State::Deleted) {
            push_recent(&mut mark.generations, self.number + 1, RECENT_GENERATIONS);
        }
        if let Some(request) = request {
            push_recent(&mut mark.requests, request, RECENT_REQUESTS);
        }
        mark
    }
}

fn push_recent(recent: &mut Vec<u64>, newest: u64, most: usize) {
    recent.push(newest);
    recent.drain(..recent.len().saturating_sub(most));
}

impl RegionFiles<'_> {
    fn mark_path(&self, name: FileName, number: u64) -> Path {
        Path::from_iter(["marks", self.region, &format!("{name}.{number}")])
    }

    /// A mark that was the highest at some moment of this call.
    pub(super) async fn top(&self, name: FileName) -> Result<Top> {
        let (mut top, mut missing) =
            (Top { name, number: 0, mark: Mark::default(), date: None }, None);
        while missing != Some(top.number + 1) {
            let doubled = (2 * top.number).max(1);
            let number = missing.map_or(doubled, |missing| top.number.midpoint(missing));
            let path = self.mark_path(name, number);
            let Some((bytes, object)) = self.store.get_dated(&path).await? else {
                missing = Some(number);
                continue;
            };
            let mark = stored::open(&path, &bytes).map(|(mark, _)| mark).unwrap_or_else(|_| {
                // It may have been a delete's, so a put must keep clear of all earlier copies.
                let mut mark = Mark { state: State::Unknown, ..top.mark.clone() };
                mark.generations.push(number);
                mark
            });
            top = Top { name, number, mark, date: Some(object.last_modified) };
        }
        Ok(top)
    }

    /// Tries to make `mark` the one after `top`, and says whether it is.
    pub(super) async fn win(&self, writer: &Writer<'_>, top: &Top, mark: &Mark) -> Result<bool> {
        let (path, bytes) = (self.mark_path(top.name, top.number + 1), stored::seal_tagged(mark));
        self.place.noting_failure(self.place.check_honours_creates(&self.store)).await?;
        let create = self.place.noting_failure(self.store.create_or_get(&path, bytes.clone()));
        Ok(writer.if_allowed(create).await? == bytes)
    }
}
