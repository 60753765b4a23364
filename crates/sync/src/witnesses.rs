//! Which of a device's witnesses go with a request.
//!
//! A device keeps one for each region that it has had, and a request must not grow with its past.

use std::collections::BTreeSet;
use std::sync::Arc;

use cellsync_protocol::v2::Witness;

use crate::batch::Destination;
use crate::budget::Budget;
use crate::{Region, Syncer, Tablet};

/// The most in a request, which take up to 1.5 KB, and the most if its bytes are counted.
const MOST_WITNESSES: usize = 8;
const MOST_ON_A_BUDGET: usize = 3;

impl<T: Tablet> Syncer<T> {
    /// Those for a survey, which rests on the regions that the device has added to.
    pub(crate) fn witnesses(&self) -> Vec<Witness> {
        let homes = self.homes();
        self.witnesses_for(|region| homes.contains(region), &Budget::default())
    }

    /// Those for an upload, so that a store which lacks the device's writes doesn't answer it. The
    /// device would take that reply for the lost history's last.
    pub(crate) fn witnesses_of_writes(&self, to: &Destination, budget: &Budget) -> Vec<Witness> {
        let mut homes = self.homes();
        homes.extend(self.tablet.regions().all.first().map(|first| first.name().clone()));
        let rests_on =
            |region: &str| to.as_deref().map_or(homes.contains(region), |it| it == region);
        let mut witnesses = self.witnesses_for(rests_on, budget);
        witnesses.retain(|it| homes.contains(&*it.region));
        witnesses
    }

    fn homes(&self) -> BTreeSet<Arc<str>> {
        self.tablet.streams().into_iter().filter_map(|it| it.home).collect()
    }

    /// The one that has seen most of the control log, those of the regions that the request
    /// `rests_on`, and others by lot.
    pub(crate) fn witnesses_for(
        &self,
        rests_on: impl Fn(&str) -> bool,
        budget: &Budget,
    ) -> Vec<Witness> {
        let most = if budget.left().is_some() { MOST_ON_A_BUDGET } else { MOST_WITNESSES };
        let mut all = self.tablet.witnesses();
        if all.len() > most {
            let furthest = all.iter().max_by_key(|it| it.control.slot).cloned();
            all.sort_by_cached_key(|it| {
                (Some(it) != furthest.as_ref(), !rests_on(&it.region), self.host.random::<2>())
            });
            all.truncate(most);
        }
        all
    }
}
