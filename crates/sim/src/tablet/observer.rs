//! What a tablet does between two checks of its view, as far as an app could see it.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use cellsync::Engine;
use parking_lot::Mutex;

use crate::model::Tag;
use crate::world::{Payload, REGIONS, World};

/// Watches one tablet's link, through all its restarts.
pub(crate) struct LinkObserver {
    world: Arc<World>,
    name: String,
    pub engine: Mutex<Option<Engine>>,
    /// When each capture was first sent. The cloud can't have confirmed it sooner.
    pub uploads: Mutex<BTreeMap<Tag, Duration>>,
}

impl fmt::Debug for LinkObserver {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.name.fmt(f)
    }
}

impl LinkObserver {
    pub fn new(world: &Arc<World>, name: &str) -> Arc<LinkObserver> {
        let (engine, uploads) = Default::default();
        Arc::new(LinkObserver { world: world.clone(), name: name.into(), engine, uploads })
    }

    /// The tablet is sending `body`.
    pub fn sends(&self, body: &[u8]) {
        self.note_departures();
        let tags = Payload::tags_in(body);
        for &tag in &tags {
            self.uploads.lock().entry(tag).or_insert(self.world.sim.elapsed());
        }
        for region in REGIONS.into_iter().filter(|_| !tags.is_empty()) {
            self.world.model(region).uploading(&self.name, &tags);
        }
    }

    /// Tells the model which regions the tablet has left. To come back it must send a request or
    /// restart, so calls at those times miss no departure.
    pub fn note_departures(&self) {
        let Some(status) = self.engine.lock().as_ref().map(Engine::status) else { return };
        for region in REGIONS {
            if !status.regions.iter().any(|r| r == region) && !status.versions.contains_key(region)
            {
                self.world.model(region).left_by(&self.name);
            }
        }
    }
}
