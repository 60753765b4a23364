//! Looking for the light clients' captures in a region's feed.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};

use super::Layout;
use super::captures::{Captures, PLACE_BITS};
use super::logs::Confirmed;
use crate::check::{Promise, Verdicts};
use crate::harness::{Client, Cloud, for_each, in_order_for};
use crate::history::{Call, Party, Stored, fingerprint};

/// A feed gets a reader for each so many captures, up to a most.
const CAPTURES_PER_READER: usize = 400_000;
const MOST_READERS: usize = 16;
/// The captures that each of several readers takes at a time.
const STRETCH: usize = 50_000;
const PAGE_TIMEOUT: Duration = Duration::from_secs(300);

/// Checks that a region's feed has every capture of its light clients once, and bit for bit.
pub struct FeedCheck<'a> {
    layout: &'a Layout,
    captures: &'a Captures,
    /// By name, each client's number and whether each of its captures has been read.
    clients: BTreeMap<String, (usize, Vec<bool>)>,
    /// Captures that come before their client's previous one. That breaks no promise, since an
    /// upload may overtake another.
    pub ahead_of_their_turn: u64,
    pub verdicts: Verdicts,
}

impl<'a> FeedCheck<'a> {
    pub fn new(layout: &'a Layout, captures: &'a Captures, region: &str) -> FeedCheck<'a> {
        let index = layout.regions.iter().position(|name| name == region);
        let clients = (0..layout.clients).filter(|&client| Some(layout.region_of(client)) == index);
        let unread = |client| (client, vec![false; layout.captures_of(client) as usize]);
        let clients = clients.map(|client| (layout.client_name(client), unread(client))).collect();
        FeedCheck {
            layout,
            captures,
            clients,
            ahead_of_their_turn: 0,
            verdicts: Verdicts::default(),
        }
    }

    /// How many captures the feed should have, at least.
    pub fn expected(&self) -> usize {
        self.clients.len() * self.layout.backlog as usize
    }

    /// Reads the whole feed, a long one from several nodes at once. The real tablets' captures go
    /// into the region's history.
    pub fn read(&mut self, cloud: &Cloud, office: &Client, confirmed: &Confirmed) -> Result<()> {
        let (recorder, mut others) = (&office.recorder, Vec::new());
        let began = recorder.clock.now();
        let expected = if self.layout.runs_to_the_end { self.expected() } else { 0 };
        let reader = |n| {
            let nodes = in_order_for(&format!("{}/{n}", recorder.region), &cloud.endpoints);
            cloud.client(recorder, &nodes, PAGE_TIMEOUT)
        };
        let readers = Vec::from_iter(
            (0..(expected / CAPTURES_PER_READER).clamp(1, MOST_READERS)).map(reader),
        );
        let (mut after, mut is_over) = (None, false);
        // The stretches all lie among the captures that must be there. One cursor reads the rest.
        let stretches = if readers.len() > 1 { expected / STRETCH } else { 0 };
        for round in Vec::from_iter(0..stretches).chunks(readers.len()) {
            let read = |at: usize, stretch: &usize| read_stretch(&readers[at], stretch * STRETCH);
            for stretch in for_each(round, readers.len(), read)? {
                others.extend(stretch.into_iter().filter(|stored| !self.take(stored)));
            }
        }
        while !is_over {
            let page = next_page(&readers[0], stretches * STRETCH, &mut after)?;
            is_over = page.is_empty();
            others.extend(page.into_iter().filter(|stored| !self.take(stored)));
        }
        let (ended, length) = (recorder.clock.now(), others.len());
        for (skipped, page) in [(0, others), (length, Vec::new())] {
            recorder.record(Party::Cloud, began, ended, Call::Feed { skipped, answer: Ok(page) });
        }
        self.finish(confirmed);
        Ok(())
    }

    /// Checks the feed's next capture if it is a light client's, and says whether it was.
    fn take(&mut self, stored: &Stored) -> bool {
        let (name, row) = stored.id.split_once("/c").unwrap_or_default();
        let Some((client, is_read)) = self.clients.get_mut(name) else { return false };
        let place = row.parse().unwrap_or(0) % (1 << PLACE_BITS);
        let expected = self.captures.record(name, *client, place as u64);
        let is_first_copy = is_read.get_mut(place).is_some_and(|it| !std::mem::replace(it, true));
        self.ahead_of_their_turn += u64::from(is_first_copy && place > 0 && !is_read[place - 1]);
        let is_right = is_first_copy
            && stored.id == expected.id
            && stored.payload == expected.payload
            && stored.vector == fingerprint(self.captures.vector(expected.row));
        self.verdicts.expect(Promise::ExactlyOnce, is_right, || {
            format!("the feed has {stored:?}, and should have one {expected:?}")
        });
        true
    }

    /// A short feed fails either way. `confirmed` tells a loss from a client that never finished.
    fn finish(&mut self, confirmed: &Confirmed) {
        for (name, (client, is_read)) in &self.clients {
            let (read, made) =
                (is_read.iter().filter(|&&it| it).count() as u64, is_read.len() as u64);
            if self.layout.runs_to_the_end {
                self.verdicts.expect(Promise::Drained, read == made, || {
                    format!("the feed has {read} captures of {name}, not {made}")
                });
            }
            let ranges = confirmed.get(client).into_iter().flat_map(|seqs| seqs.ranges());
            let confirmed: u64 = ranges.map(|seqs| seqs.end - seqs.start).sum();
            self.verdicts.expect(Promise::DurableWrites, read >= confirmed, || {
                format!("the feed has {read} captures of {name}, though {confirmed} were confirmed")
            });
        }
    }
}

/// The [`STRETCH`] captures after `skip` others, or as many as there are.
fn read_stretch(reader: &Client, skip: usize) -> Result<Vec<Stored>> {
    let (mut stretch, mut after) = (Vec::new(), None);
    while stretch.len() < STRETCH {
        let page = next_page(reader, skip, &mut after)?;
        if page.is_empty() {
            break;
        }
        stretch.extend(page.into_iter().take(STRETCH - stretch.len()));
    }
    Ok(stretch)
}

fn next_page(reader: &Client, skip: usize, after: &mut Option<String>) -> Result<Vec<Stored>> {
    let page = reader.with_retries(|| reader.feed_page_from(skip, after));
    page.with_context(|| format!("can't read the feed of {}", reader.recorder.region))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data::{Clusters, Shape};
    use crate::history::Record;

    #[test]
    fn a_lost_doubled_stray_or_changed_capture_breaks_a_promise_and_an_early_one_is_counted() {
        let captures = Captures::new(&Clusters::new(Shape::blobs(8, 4, 1.0), 1));
        let layout = Layout::of_one_client("north", 3);
        let stored = |place| {
            let Record { id, row, payload } = captures.record(&layout.client_name(0), 0, place);
            Stored { id, vector: fingerprint(captures.vector(row)), payload }
        };
        let broken = |feed: &[Stored], confirmed: u64| {
            let mut check = FeedCheck::new(&layout, &captures, "north");
            assert!(feed.iter().all(|stored| check.take(stored)));
            check.finish(&BTreeMap::from([(0, vec![(1, confirmed + 1)].into())]));
            (check.verdicts.broken(), check.ahead_of_their_turn)
        };
        let (short, doubled) = ([0, 1].map(stored), [0, 1, 1, 2].map(stored));
        assert_eq!(broken(&short, 2).0, [Promise::Drained]);
        assert_eq!(broken(&short, 3).0, [Promise::DurableWrites, Promise::Drained]);
        assert_eq!(broken(&doubled, 3).0, [Promise::ExactlyOnce]);
        let is_whole = |feed: &[Stored]| broken(feed, 0).0.is_empty();
        assert!(is_whole(&[0, 1, 2].map(stored)));
        assert!(!is_whole(&[0, 1].map(stored)));
        assert!(!is_whole(&[0, 1, 1, 2].map(stored)));
        assert!(!is_whole(&[0, 1, 1].map(stored)));
        assert!(!is_whole(&[0, 1, 2, 3].map(stored)));
        assert_eq!(broken(&[0, 2, 1].map(stored), 0), (vec![], 1));
        assert!(!is_whole(&[stored(0), stored(1), Stored { vector: 1, ..stored(2) }]));
        assert!(!is_whole(&[stored(0), stored(1), Stored { payload: "1".into(), ..stored(2) }]));
    }
}
