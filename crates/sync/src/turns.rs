//! Regions taking turns within one sync, so that none waits for ever behind another.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellsync_host::Host;

use crate::backoff::Backoff;
use crate::failure::Failure;
use crate::{Error, Region};

/// Whose turn it is, and how each region has fared.
pub struct Turns<'a> {
    host: &'a Host,
    url_count: usize,
    /// Drawn at random once there is a choice, as each sync may end during its first turn.
    place: Option<usize>,
    backoffs: BTreeMap<Arc<str>, Backoff>,
    given_up: BTreeMap<Arc<str>, Error>,
}

impl<'a> Turns<'a> {
    pub fn new(host: &'a Host, url_count: usize) -> Turns<'a> {
        Turns { host, url_count, place: None, backoffs: BTreeMap::new(), given_up: BTreeMap::new() }
    }

    /// The one of the regions that are `due` whose turn it is, unless all have been given up.
    pub fn among<'r, R: Region>(&mut self, due: &[&'r Arc<R>]) -> Option<&'r Arc<R>> {
        let mut due = due.to_vec();
        due.retain(|region| !self.given_up.contains_key(region.name()));
        if due.len() < 2 {
            return due.first().copied();
        }
        let place = self.place.get_or_insert_with(|| u16::from_le_bytes(self.host.random()).into());
        Some(due[*place % due.len()])
    }

    /// Gives the turn to the next region.
    pub fn pass(&mut self) {
        self.place.iter_mut().for_each(|place| *place += 1);
    }

    /// See [`Backoff::note_turn`].
    pub fn note_turn(&mut self, region: &impl Region, has_arrived: bool) {
        self.backoffs.entry(region.name().clone()).or_default().note_turn(has_arrived);
    }

    pub fn given_up(&self) -> Vec<Arc<str>> {
        self.given_up.keys().cloned().collect()
    }

    /// Passes the turn on after a pause, or gives the region up if its failure would last.
    pub async fn note_failure(&mut self, region: &impl Region, failure: Failure) {
        self.pass();
        let backoff = self.backoffs.entry(region.name().clone()).or_default();
        let paused = backoff.pause_or_give_up(self.host, failure, region.name(), self.url_count);
        if let Err(error) = paused.await {
            self.given_up.insert(region.name().clone(), error);
        }
    }

    /// The error of the first of `regions` that was given up.
    pub fn outcome<'r, R: Region>(
        mut self,
        mut regions: impl Iterator<Item = &'r Arc<R>>,
    ) -> Result<(), Error> {
        regions.find_map(|region| self.given_up.remove(region.name())).map_or(Ok(()), Err)
    }
}
