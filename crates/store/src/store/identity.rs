//! Telling the store that a node started on from whatever takes its place.
//!
//! A folder whose volume is unmounted, or a bucket that is gone, says "no such object" to every
//! read. That looks just like a new store, so a node asks for one object that it knows is there.

use object_store::path::Path;

use super::Store;
use crate::{Error, Result};

/// Random bytes that the first node stores, and that never change.
pub const IDENTITY: &str = "identity";

/// There is none if the object is damaged.
pub(super) type Identity = Option<[u8; 16]>;

impl Store {
    /// Binds this node to the store that it has now. A store with no identity gets `proposal`.
    pub async fn bind(&self, proposal: [u8; 16]) -> Result<()> {
        let path = Path::from(IDENTITY);
        let identity = match self.get_or_create(&path, || Ok(proposal)).await {
            // With a new one in its place, the nodes that run would take this for another store.
            Err(Error::Damaged(_)) => self.check_is_own(&path).await.map(|()| None),
            identity => identity.map(Some),
        }?;
        self.identity.get_or_init(|| identity);
        Ok(())
    }

    /// The identity that this node is bound to.
    pub fn identity(&self) -> Identity {
        self.identity.get().copied().flatten()
    }

    /// Fails if an object that can't be read lies where there is no cloud yet, and so is no node's.
    pub async fn check_is_own(&self, unreadable: &Path) -> Result<()> {
        match self.is_empty(&"control".into()).await? {
            true => Err(Error::Conflict(format!(
                "the store has a file named {unreadable} that no node wrote: give --store a folder \
                 or prefix of its own"
            ))),
            false => Ok(()),
        }
    }

    /// Fails if the identity is damaged. A backup has none.
    pub async fn verify_identity(&self) -> Result<()> {
        self.get_value::<[u8; 16]>(&Path::from(IDENTITY)).await.map(drop)
    }

    /// Fails unless the store is the one that the node was bound to, if it was.
    pub async fn check_identity(&self) -> Result<()> {
        let Some(known) = self.identity.get() else { return Ok(()) };
        match self.get_value(&Path::from(IDENTITY)).await {
            Ok(Some(identity)) if Some(identity) == *known => Ok(()),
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
