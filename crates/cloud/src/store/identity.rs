//! Telling the store that a node started on from whatever takes its place.
//!
//! A folder whose volume is unmounted, or a bucket that is gone, says "no such object" to every
//! read. That looks just like a new store, so a node asks for one object that it knows is there.

use object_store::path::Path;

use super::Store;
use crate::{Error, Result};

/// Random bytes that the first node stores, and that never change.
pub(crate) const IDENTITY: &str = "identity";

pub(super) type Identity = [u8; 16];

impl Store {
    /// Binds this node to the store that it has now. A store with no identity gets `proposal`.
    pub async fn bind(&self, proposal: Identity) -> Result<()> {
        let path = Path::from(IDENTITY);
        let identity = match self.get_or_create(&path, || Ok(proposal)).await {
            Err(Error::Damaged(_)) => self.put_value(&path, &proposal).await.map(|()| proposal),
            identity => identity,
        }?;
        self.identity.get_or_init(|| identity);
        Ok(())
    }

    /// Fails unless the store is the one that the node was bound to, if it was.
    pub async fn check_identity(&self) -> Result<()> {
        let Some(known) = self.identity.get() else { return Ok(()) };
        match self.get_value::<Identity>(&Path::from(IDENTITY)).await {
            Ok(Some(identity)) if identity == *known => Ok(()),
            // Whatever is there, it is not an empty store.
            Err(Error::Damaged(_)) => Ok(()),
            Ok(_) => Err(Error::Unavailable(
                "the store that this node started on has gone: bring it back, or restart the node"
                    .into(),
            )),
            Err(error) => Err(error),
        }
    }
}
