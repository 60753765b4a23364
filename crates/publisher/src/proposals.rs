//! Keeping an epoch that a key has asked for from landing after that key's revocation.
//!
//! Each slot of the log of epochs is an epoch, so a revocation can't fill the next with padding.
//! Such an epoch is therefore first *proposed*, in an object that is won by creating it. A revocation
//! either creates that object first, empty, or finds the epoch there and appends it before it returns.
//!
//! ```text
//! epochs/proposed/N-KEY
//! ```

use bytes::Bytes;
use cellsync_region::KeyId;
use cellsync_region::caller::{Caller, revoked};
use cellsync_store::log::{Body, Tip};
use cellsync_store::{Result, leading_number, numbered};
use object_store::path::Path;

use super::epochs::NewestEpoch;
use super::{Epoch, Publisher};

const FOLDER: &str = "epochs/proposed";

/// An epoch and its centres. There is none if the key's revocation came first.
type Proposal = Option<(Epoch, Vec<u8>)>;

impl Publisher {
    /// Appends `epoch` after `last`, unless another is there first or its caller is revoked.
    pub(super) async fn propose(
        &self,
        last: &Tip<NewestEpoch>,
        epoch: Epoch,
        centres: Vec<u8>,
    ) -> Result<()> {
        let Some(key) = Caller::confirm_current_key().await? else {
            return self.append(last, Some((epoch, centres))).await;
        };
        let (store, path) = (&self.shared.context.store, path(last, key));
        let proposal = store.get_or_create(&path, || Ok(Some((epoch.clone(), centres.clone()))));
        self.append(last, Some(proposal.await?.ok_or_else(revoked)?)).await
    }

    /// Makes any epoch that a revoked `key` has asked for land now or never.
    pub async fn overtake_proposal(&self, key: KeyId) -> Result<()> {
        let last = self.shared.epochs.refresh().await?;
        let store = &self.shared.context.store;
        self.append(&last, store.get_or_create(&path(&last, key), || Ok(None)).await?).await
    }

    /// Removes the proposals for the epochs up to `newest`, whose slots are taken.
    pub(super) async fn collect_proposals(&self, newest: u64) -> Result<()> {
        let store = &self.shared.context.store;
        let is_settled = |path: &Path| leading_number(path).is_some_and(|number| number <= newest);
        let settled = store.list_where(&FOLDER.into(), is_settled).await?;
        store.delete_all(settled.into_iter().map(|object| object.location).collect()).await
    }

    async fn append(&self, last: &Tip<NewestEpoch>, proposal: Proposal) -> Result<()> {
        let Some((epoch, centres)) = proposal else { return Ok(()) };
        let mut body = Body::default();
        body.push([Bytes::from(centres)]);
        self.shared.epochs.append(last, epoch, body).await.map(drop)
    }
}

fn path(last: &Tip<NewestEpoch>, key: KeyId) -> Path {
    format!("{}-{key}", numbered(&FOLDER.into(), last.slot + 1)).into()
}
