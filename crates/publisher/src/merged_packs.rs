//! The packs that devices download, each made on demand of the packs of a few versions.

use bytes::Bytes;
use cellsync_protocol::{Digest, Manifest, Pack, Route};
use cellsync_store::{Error, Result, stored};
use object_store::path::Path;

use super::Publication;
use super::jump::compose;
use super::snapshot::Snapshot;
use super::stored_pack::{combined, unusable_packs};

/// For this long a node supposes that a pack which it has seen in the store is still there. If not,
/// the device is told so when it downloads, and polls again.
const TRUSTED_FOR_MS: u64 = 30_000;
/// How many turns the largest merge takes.
const MOST_TURNS: u64 = 8;

/// The versions that one step covers.
#[derive(Clone)]
pub(super) struct Span {
    pub from: u64,
    /// The version that its last pack leads on from.
    pub last: u64,
    /// How many packs it has, and their size.
    pub count: usize,
    pub bytes: u64,
    pub target: Manifest,
    pub begins_epoch: bool,
}

impl Publication {
    /// Makes sure that the store has one pack for `span`. All who ask at once share the work. There is
    /// none if the store refuses writes, as another node may be asked for the pack.
    pub(super) async fn offer_pack(
        &self,
        snapshot: &Snapshot,
        span: &Span,
    ) -> Result<Option<Route>> {
        let (cache, context) = (&self.shared.cache, &self.shared.context);
        let name = (&self.name, span.from, span.target.digest());
        let check_or_store = async {
            if let Some(route @ Route::Pack { digest, .. }) = cache.get(&name)
                && context.store.get_range(&self.pack_path(digest), 0..1).await?.is_some()
            {
                return Ok((route, 0));
            }
            let route = self.store_pack(snapshot, span).await?;
            cache.insert(&name, route, 0);
            Ok((route, 0))
        };
        let period = context.uptime().as_millis() as u64 / TRUSTED_FOR_MS;
        match cache.get_or_load(&(name, period), check_or_store).await {
            Err(Error::Store(_) | Error::Unavailable(_)) if context.store.refuses_writes() => {
                Ok(None)
            }
            route => route.map(Some),
        }
    }

    async fn store_pack(&self, snapshot: &Snapshot, span: &Span) -> Result<Route> {
        let shared = &self.shared;
        // Each poll would merge in vain.
        if shared.context.store.refuses_writes() {
            return Err(Error::Unavailable("the store refuses writes".into()));
        }
        let is_jump = span.begins_epoch && span.count > 1;
        let turns = (MOST_TURNS * span.bytes).div_ceil(shared.tuning.step_bytes);
        let turns = if is_jump { MOST_TURNS } else { turns.clamp(1, MOST_TURNS) };
        let merges = &shared.context.jobs.merges;
        let _turns = merges.reserve(&self.name, turns > 1, turns as usize).await;

        let versions = vec![span.from.into()..=span.last.into()];
        let packs = snapshot.trees.packs.read(&self.blobs, versions).await?;
        let packs: Vec<Bytes> = packs.into_iter().map(|(_, pack)| pack).collect();
        if packs.len() != span.count {
            return Err(unusable_packs());
        }
        let held = if is_jump { Some(self.epoch_end(snapshot, span.from).await?) } else { None };
        let make = move || {
            let pack = combined(&packs, |mut packs| match held {
                Some(held) => compose(held, &packs),
                None if packs.len() == 1 => packs.pop(),
                None => Pack::merge(&packs),
            })?;
            Ok::<_, Error>((Digest::of(&pack), pack))
        };
        let (digest, pack) = shared.offload(make).await?;
        shared.context.store.put(&self.pack_path(digest), pack.clone()).await?;
        shared.cache.insert(&(&self.name, digest), pack.clone(), pack.len());
        Ok(Route::Pack { digest, bytes: pack.len() as u64 })
    }

    /// The envelope of a pack that some node has offered.
    pub(super) async fn pack(&self, digest: Digest) -> Result<Bytes> {
        let (store, path) = (&self.shared.context.store, self.pack_path(digest));
        let load = async {
            let gone = || Error::gone(format!("the pack {digest} is no longer kept"));
            let pack = store.get(&path).await?.ok_or_else(gone)?;
            if Digest::of(&pack) != digest {
                // A later poll makes it again.
                tracing::error!(error = %stored::damaged(&path, "fails its checksum"), "dropped a pack");
                store.delete(&path).await?;
                return Err(gone());
            }
            Ok((pack.clone(), pack.len()))
        };
        self.shared.cache.get_or_load(&(&self.name, digest), load).await
    }

    pub(super) fn packs_folder(&self) -> Path {
        self.folder.clone().join("packs")
    }

    pub(super) fn pack_path(&self, digest: Digest) -> Path {
        self.packs_folder().join(digest.to_string())
    }
}
