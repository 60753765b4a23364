//! A region's history, while it is being made.

use std::sync::Arc;

use parking_lot::Mutex;

use super::Clock;
use crate::data::Vectors;
use crate::history::{Call, Event, History, Imported, Party, Time};

/// What all the clients of one region write to.
pub struct Recorder {
    pub region: String,
    pub clock: Clock,
    pub vectors: Arc<dyn Vectors>,
    pub history: Mutex<History>,
}

impl Recorder {
    /// A recorder of the same region, with an empty history.
    pub fn another(&self) -> Arc<Recorder> {
        let History { region, shares, imported, .. } = &*self.history.lock();
        Recorder::new(region.clone(), *shares, imported.clone(), self.clock, self.vectors.clone())
    }

    pub fn new(
        region: String,
        shares: bool,
        imported: Imported,
        clock: Clock,
        vectors: Arc<dyn Vectors>,
    ) -> Arc<Recorder> {
        let (tablets, events) = (Vec::new(), Vec::new());
        let history =
            Mutex::new(History { region: region.clone(), shares, imported, tablets, events });
        Arc::new(Recorder { region, clock, vectors, history })
    }

    pub fn enter_tablet(&self, name: &str) -> Party {
        let tablets = &mut self.history.lock().tablets;
        tablets.push(name.to_owned());
        Party::Tablet(tablets.len() - 1)
    }

    pub fn record(&self, party: Party, sent: Time, ended: Time, call: Call) {
        self.history.lock().events.push(Event { party, sent, ended, call });
    }
}
