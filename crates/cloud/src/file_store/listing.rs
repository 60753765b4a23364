//! Listing a region's copies, and the files that they stand for.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use cellsync_admin::{FileInfo, FileName, FilePage};
use chrono::{DateTime, SubsecRound, Utc};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;

use super::marks::{State, Top};
use super::{NAMES_AT_ONCE, RegionFiles, Shelf};
use crate::Result;

/// No bucket promises to list by name. Names are hashes, so this many don't rise by chance.
const PROOF_OF_ORDER: usize = 1000;

/// An object on a shelf.
#[derive(Clone, Copy)]
pub(super) struct Copy {
    pub shelf: Shelf,
    pub generation: u64,
    bytes: u64,
    pub date: DateTime<Utc>,
}

/// The copies of some names, live or not.
pub(super) struct Listed {
    pub names: Vec<(FileName, Vec<Copy>)>,
    pub has_more: bool,
}

impl Top {
    /// The live one of a name's `copies`. If its state is lost, any may be.
    pub(super) fn live_copy(&self, copies: &[Copy]) -> Option<Copy> {
        let place = |shelf| (shelf, self.mark.generation());
        let on = |&shelf| copies.iter().find(|copy| (copy.shelf, copy.generation) == place(shelf));
        match self.mark.state {
            State::Unknown => copies.last().copied(),
            _ => self.mark.shelves().iter().find_map(on).copied(),
        }
    }

    /// When the name was last written. A node of 0.5.0 renews only a copy.
    pub(super) fn last_written(&self, copies: &[Copy]) -> Option<DateTime<Utc>> {
        let current = copies.iter().filter(|copy| copy.generation == self.mark.generation());
        current.map(|copy| copy.date).chain(self.date).max()
    }
}

impl RegionFiles<'_> {
    /// The first `limit` files whose names come `after` one.
    pub async fn page(&self, mut after: Option<FileName>, limit: usize) -> Result<FilePage> {
        let describe = |(name, copies): (FileName, Vec<Copy>)| async move {
            let top = self.top(name).await?;
            let live = top.live_copy(&copies).zip(top.last_written(&copies));
            Result::Ok(live.map(|(copy, time)| FileInfo {
                name,
                bytes: copy.bytes,
                // Python 3.10 reads no finer time.
                time: time.trunc_subsecs(6),
                shared: copy.shelf == Shelf::Shared && top.mark.state != State::Unknown,
            }))
        };
        let mut files = Vec::new();
        loop {
            let Listed { names, has_more } = self.copies(after, limit).await?;
            after = names.last().map(|(name, _)| *name);
            let described = stream::iter(names).map(describe).buffered(NAMES_AT_ONCE);
            files.extend(described.try_collect::<Vec<_>>().await?.into_iter().flatten());
            if files.len() >= limit || !has_more {
                let has_more = has_more || files.len() > limit;
                files.truncate(limit);
                let next = files.last().map(|last| last.name).filter(|_| has_more);
                return Ok(FilePage { files, next });
            }
        }
    }

    /// The copies of the first `limit` names that come `after` one and have any.
    pub(super) async fn copies(&self, after: Option<FileName>, limit: usize) -> Result<Listed> {
        // It keeps one more, which shows that there are more.
        let mut first = BTreeMap::<FileName, Vec<Copy>>::new();
        for shelf in Shelf::BOTH {
            let (mut previous, mut seen) = (None, 0);
            let keep = |object: ObjectMeta| {
                let Some((name, copy)) = self.parse(shelf, &object) else {
                    return ControlFlow::Continue(());
                };
                if previous.replace(name) > Some(name) {
                    self.place.note_disorder();
                }
                seen += 1;
                if Some(name) > after {
                    first.entry(name).or_default().push(copy);
                }
                if first.len() > limit + 1 {
                    first.pop_last();
                }
                let last = first.keys().next_back().filter(|_| first.len() > limit);
                let is_past = last.is_some_and(|&last| name > last);
                match is_past && seen >= PROOF_OF_ORDER && self.place.may_list_in_order() {
                    true => ControlFlow::Break(()),
                    false => ControlFlow::Continue(()),
                }
            };
            let offset = after.map(|name| self.copy_path(shelf, name, 0));
            self.store.visit(&self.folder(shelf), offset.as_ref(), keep).await?;
        }
        Ok(Listed { has_more: first.len() > limit, names: first.into_iter().take(limit).collect() })
    }

    /// The copy that an object is, unless it is somebody else's.
    fn parse(&self, shelf: Shelf, object: &ObjectMeta) -> Option<(FileName, Copy)> {
        let text = object.location.filename()?;
        let (name, generation) = text.split_once('.').unwrap_or((text, "0"));
        let (name, generation) = (name.parse().ok()?, generation.parse().ok()?);
        let copy = Copy { shelf, generation, bytes: object.size, date: object.last_modified };
        (object.location == self.copy_path(shelf, name, generation)).then_some((name, copy))
    }
}
