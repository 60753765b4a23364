//! What a region must hold after commands that came one at a time, through any number of restores.

use std::collections::{BTreeMap, BTreeSet};

use super::Tag;

/// One confirmed write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Event {
    /// A tablet's add. One that isn't shared is held, and makes no record.
    Capture {
        id: String,
        tag: Tag,
        is_shared: bool,
    },
    TabletDelete(String),
    /// The back office's upsert, import or promotion.
    Upsert(String, Tag),
    Delete(String),
    /// Takes back the back office's writes, but for those among this many first events.
    Rollback(usize),
    RegionDeleted,
    /// An upsert that a restore has not carried over.
    Lost(String),
}

impl Event {
    fn id(&self) -> Option<&str> {
        match self {
            Event::Capture { id, .. }
            | Event::TabletDelete(id)
            | Event::Upsert(id, _)
            | Event::Delete(id)
            | Event::Lost(id) => Some(id),
            Event::Rollback(_) | Event::RegionDeleted => None,
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct History(pub Vec<Event>);

impl History {
    /// The store goes back to when it had `kept` events, and the rest are carried over.
    pub fn restore(&mut self, kept: usize) {
        for event in &mut self.0[kept..] {
            if let Event::Upsert(id, _) = event {
                *event = Event::Lost(std::mem::take(id));
            }
        }
    }

    pub fn records(&self) -> BTreeMap<String, Tag> {
        let mut last = BTreeMap::new();
        for event in self.in_force().take_while(|event| **event != Event::RegionDeleted) {
            let (id, tag) = match event {
                Event::Capture { id, tag, is_shared: true } | Event::Upsert(id, tag) => {
                    (id, Some(*tag))
                }
                Event::TabletDelete(id) | Event::Delete(id) => (id, None),
                _ => continue,
            };
            last.entry(id.clone()).or_insert(tag);
        }
        last.into_iter().filter_map(|(id, tag)| Some((id, tag?))).collect()
    }

    pub fn feed(&self) -> BTreeSet<Tag> {
        let tag = |(_, event): (usize, &Event)| match event {
            Event::Capture { tag, .. } => Some(*tag),
            _ => None,
        };
        self.since_deletion().filter_map(tag).collect()
    }

    /// The held capture under `id` that nothing in force has followed.
    pub fn surely_held(&self, id: &str) -> Option<Tag> {
        let mut events = self.in_force().take_while(|event| **event != Event::RegionDeleted);
        match events.find(|event| event.id() == Some(id))? {
            &Event::Capture { tag, is_shared: false, .. } => Some(tag),
            _ => None,
        }
    }

    /// The held capture under `id` that no delete has followed, and that the feed has.
    pub fn perhaps_held(&self, id: &str) -> Option<Tag> {
        self.undeleted_capture(id).filter(|tag| self.feed().contains(tag))
    }

    /// The held capture under `id` that no delete has followed, though its region may have gone.
    pub fn undeleted_capture(&self, id: &str) -> Option<Tag> {
        let decides = |event: &&Event| {
            event.id() == Some(id) && !matches!(event, Event::Upsert(..) | Event::Lost(_))
        };
        match self.in_force().find(decides)? {
            &Event::Capture { tag, is_shared: false, .. } => Some(tag),
            _ => None,
        }
    }

    /// The events that no rollback has undone, newest first.
    fn in_force(&self) -> impl Iterator<Item = &Event> {
        let mut undone_from = usize::MAX;
        self.0.iter().enumerate().rev().filter_map(move |(place, event)| match event {
            Event::Upsert(..) | Event::Delete(_) | Event::Rollback(_) if place >= undone_from => {
                None
            }
            &Event::Rollback(kept) => {
                undone_from = kept;
                None
            }
            _ => Some(event),
        })
    }

    fn since_deletion(&self) -> impl DoubleEndedIterator<Item = (usize, &Event)> {
        let deletion = self.0.iter().rposition(|event| *event == Event::RegionDeleted);
        self.0.iter().enumerate().skip(deletion.map_or(0, |place| place + 1))
    }
}
