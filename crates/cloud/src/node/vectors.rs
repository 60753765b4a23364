//! The publisher and the regions that it serves, which exist once the collection is fixed.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellsync_codec::Space;
use cellsync_protocol::Collection;
use cellsync_publisher::Publisher;
use parking_lot::Mutex;

use super::{Cloud, Served};
use crate::control::Control;
use crate::{Error, Result};

/// The part of a node that needs the collection to be fixed.
pub(crate) struct Vectors {
    pub collection: Collection,
    pub space: Space,
    pub publisher: Publisher,
    served: Mutex<BTreeMap<String, Arc<Served>>>,
}

impl Cloud {
    /// The publisher and its collection, which a write or an enrolment must have fixed.
    pub fn vectors(&self, control: &Control) -> Result<Arc<Vectors>> {
        let scratch = self.scratch();
        let (vectors, context, cache) = match scratch.as_deref() {
            Some(scratch) => (&scratch.vectors, &scratch.context, &scratch.cache),
            None => (&self.vectors, &self.context, &self.cache),
        };
        let mut vectors = vectors.lock();
        if let Some(vectors) = vectors.as_ref() {
            return Ok(vectors.clone());
        }
        let empty = || Error::NotFound("the collection has no records yet".into());
        let collection = control.collection().ok_or_else(empty)?;
        let space = collection.space().map_err(|error| Error::damaged(error.to_string()))?;
        let tuning = self.context.tuning.publish.clone();
        let publisher = Publisher::new(context.clone(), cache.clone(), &collection, tuning)?;
        let new = Vectors { collection, space, publisher, served: Mutex::default() };
        Ok(vectors.insert(Arc::new(new)).clone())
    }

    /// A region's log together with what is published of it, whether or not the region exists.
    pub fn served(&self, control: &Control, name: &str) -> Result<Arc<Served>> {
        let vectors = self.vectors(control)?;
        let new = || Arc::new(Served::new(self.context.clone(), &vectors, name, self.region(name)));
        Ok(vectors.served.lock().entry(name.into()).or_insert_with(new).clone())
    }
}
