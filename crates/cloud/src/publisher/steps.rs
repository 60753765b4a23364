//! Deciding what a device does next.
//!
//! A region's packs are merged on demand. So that devices share the large ones, a step ends where
//! the region's *odometer*, the size of all its packs so far, passes a round number, or
//! *milestone*. Only a device's first step, up to the next milestone, is its own.

use std::collections::BTreeMap;

use bytes::Bytes;
use cellsync_protocol::{Digest, Held, Manifest, Next, Pack, Poll, Route, Step, open, seal};
use object_store::path::Path;

use super::edition::{Edition, Link};
use super::storage::decode;
use super::{Publication, ledger};
use crate::store::stored;
use crate::{Error, Result};

/// How much of the list of links one step looks ahead.
const LINK_BYTES: usize = 1 << 20;

/// A link, and the version that it leads on from.
pub(super) type Hop = (u64, Link);

impl Publication {
    /// What a device should do, when the log is at version `head`.
    pub async fn next(&self, device: &str, poll: &Poll, head: u64) -> Result<Next> {
        let claimed = poll.holds.map_or(0, |held| held.version).max(poll.receipts_through);
        self.reading(head.max(claimed), |edition| async move {
            let is_behind = edition.manifest.version < head;
            Ok(match self.decide(&edition, device, poll).await? {
                // What is yet to be published may be a restore, or the region's first records.
                Next::InStep | Next::Forked if is_behind => Next::Wait,
                Next::Step(_) if is_behind && edition.manifest.version == 0 => Next::Wait,
                next => next,
            })
        })
        .await
    }

    /// About how many bytes lie between each of these rising versions and the edition in memory.
    pub async fn backlogs(&self, versions: &[u64]) -> Result<Vec<u64>> {
        let keys = &Vec::from_iter(versions.iter().map(|&version| u128::from(version)));
        self.reading(0, |edition| async move {
            let links = BTreeMap::from_iter(edition.trees.links.get_many(&self.blobs, keys).await?);
            let backlog = |&version: &u64| match links.get(&version.into()) {
                Some(link) if version >= edition.bridged_from => {
                    Ok(edition.odometer - decode::<Link>(link)?.odometer.0)
                }
                _ if version < edition.manifest.version => Ok(edition.record_bytes),
                _ => Ok(0),
            };
            versions.iter().map(backlog).collect()
        })
        .await
    }

    async fn decide(&self, edition: &Edition, device: &str, poll: &Poll) -> Result<Next> {
        let newest = &edition.manifest;
        let held_version = poll.holds.map_or(0, |held| held.version);
        let claimed = held_version.max(poll.receipts_through);
        let is_ours = match poll.holds {
            Some(held) => self.has_published(edition, held).await?,
            None => true,
        };
        // No manifest vouches for receipts beyond it, so they may be of a lost history. And an index
        // may go back to that history after its receipts have left it.
        let lost_receipts = held_version < claimed && claimed < edition.restored_at;
        let lost_index =
            !is_ours && held_version < edition.restored_at && claimed <= newest.version;
        let restored = lost_receipts || lost_index;
        if !restored && (!is_ours || claimed > newest.version) {
            return Ok(Next::Forked);
        }

        let (target, route) = match poll.holds {
            Some(held) if !restored && poll.damaged => {
                (self.kept_manifest(edition, held.version).await?, Route::Compare)
            }
            Some(held) if !restored && held.version == newest.version => {
                (newest.clone(), Route::Stay)
            }
            Some(held) if !restored && held.version >= edition.bridged_from => {
                match self.bridge(edition, held.version).await {
                    Err(error @ Error::Damaged(_)) => {
                        tracing::error!(region = self.name, %error, "a device must do without packs");
                        (newest.clone(), Route::Compare)
                    }
                    step => step?,
                }
            }
            _ => (newest.clone(), Route::Compare),
        };
        let after = if restored { 0 } else { poll.receipts_through };
        let receipts =
            ledger::read(&self.blobs, &edition.trees.ledger, device, after, target.version);
        let receipts_after = (!receipts.await?.is_empty()).then_some(after);
        if route == Route::Stay && receipts_after.is_none() {
            return Ok(Next::InStep);
        }
        Ok(Next::Step(Step { target, route, receipts_after, restored }))
    }

    async fn has_published(&self, edition: &Edition, held: Held) -> Result<bool> {
        if held == edition.manifest.held() || held == Manifest::default().held() {
            return Ok(true);
        }
        let digest = edition.trees.digests.get(&self.blobs, held.version.into()).await?;
        Ok(digest.map(|digest| decode::<Digest>(&digest)).transpose()? == Some(held.digest))
    }

    /// The manifest of `version` if that can still be downloaded, and else the newest.
    async fn kept_manifest(&self, edition: &Edition, version: u64) -> Result<Manifest> {
        match self.edition_at(edition, version).await {
            // Memory may still have an edition that the store has let go.
            Ok(old) if old.number >= self.chain.floor().await? => Ok(old.manifest),
            Ok(_) | Err(Error::Gone(_)) => Ok(self.refresh().await?.manifest.clone()),
            Err(error) => Err(error),
        }
    }

    /// The next step from `version`, which packs lead on from.
    async fn bridge(&self, edition: &Edition, version: u64) -> Result<(Manifest, Route)> {
        let step_bytes = self.blobs.shared.tuning.step_bytes;
        let mut scan = edition.trees.links.scan(version.into(), LINK_BYTES);
        let links = scan.next(&self.blobs).await?.unwrap_or_default();
        let hops = links.iter().map(|(from, link)| Ok((*from as u64, decode(link)?)));
        let hops: Vec<Hop> = hops.collect::<Result<_>>()?;
        let start = hops.first().filter(|hop| hop.0 == version).map(|hop| hop.1.odometer.0);
        // Comparing never fetches more than the region, and a list of its members.
        let compared_bytes = edition.record_bytes + 8 * edition.manifest.count + step_bytes;
        if start.is_none_or(|start| edition.odometer - start > compared_bytes) {
            return Ok((edition.manifest.clone(), Route::Compare));
        }
        let hops = &hops[..self.step_len(edition, &hops)];
        let target = hops[hops.len() - 1].1.target.clone();
        let route = self.stored_pack(edition, hops).await?;
        Ok((target, route))
    }

    /// How many of `hops` make the next step.
    fn step_len(&self, edition: &Edition, hops: &[Hop]) -> usize {
        let tuning = &self.blobs.shared.tuning;
        let start = hops[0].1.odometer.0;
        if hops[0].1.regroups {
            let can_jump = edition.epoch_ends.iter().any(|&(end, _)| end == hops[0].0);
            let in_reach =
                |hop: &&Hop| can_jump && hop.1.odometer.1 - start <= tuning.pack_bytes as u64;
            let reached = hops.iter().take_while(in_reach).count();
            return hops[..reached].iter().rposition(|hop| hop.1.regroups).unwrap_or(0) + 1;
        }
        let in_epoch = hops.iter().take_while(|hop| !hop.1.regroups).count();
        let (end, milestone) = (hops[in_epoch - 1].1.odometer.1, tuning.milestone_bytes());
        if end - start <= 2 * milestone {
            return in_epoch;
        }
        // The end of an epoch stays where it is, but the head moves on.
        let last_shared = if in_epoch < hops.len() { end } else { end / milestone * milestone };
        let stride = if hops[0].1.is_shared { tuning.step_bytes } else { milestone };
        let goal = if hops[0].1.is_shared && last_shared - start <= stride {
            last_shared
        } else {
            (start + 1).next_multiple_of(stride)
        };
        hops[..in_epoch].partition_point(|hop| hop.1.odometer.0 < goal)
    }

    /// Stores the pack that takes `hops` at once, unless that has been done.
    async fn stored_pack(&self, edition: &Edition, hops: &[Hop]) -> Result<Route> {
        let shared = &self.blobs.shared;
        let (from, (last, link)) = (hops[0].0, &hops[hops.len() - 1]);
        let name = (&self.name, from, link.target.digest());
        let stored = || async {
            let Some(route @ Route::Pack { digest, .. }) = shared.cache.get(&name) else {
                return Ok(None);
            };
            let start = shared.context.store.get_range(&self.pack_path(digest), 0..1).await?;
            Ok::<_, Error>(start.map(|_| route))
        };
        if let Some(route) = stored().await? {
            return Ok(route);
        }
        let _alone = self.merging.lock().await;
        if let Some(route) = stored().await? {
            return Ok(route);
        }

        let _turn = shared.merges.acquire().await;
        let packs =
            edition.trees.packs.read(&self.blobs, vec![from.into()..=(*last).into()]).await?;
        let packs: Vec<Bytes> = packs.into_iter().map(|(_, pack)| pack).collect();
        let pack = match &packs[..] {
            _ if packs.len() != hops.len() => return Err(unusable_packs()),
            [only] => Bytes::copy_from_slice(only),
            _ if link.regroups => self.jump(edition, from, packs).await?,
            _ => shared.offload(move || merge(&packs)).await?,
        };
        let digest = Digest::of(&pack);
        shared.context.store.put(&self.pack_path(digest), pack.clone()).await?;
        let route = Route::Pack { digest, bytes: pack.len() as u64 };
        shared.cache.insert(&name, route, 0);
        shared.cache.insert(&(&self.name, digest), pack.clone(), pack.len());
        Ok(route)
    }

    /// The envelope of a pack that some node has offered.
    pub(super) async fn pack(&self, digest: Digest) -> Result<Bytes> {
        let (shared, path) = (&self.blobs.shared, self.pack_path(digest));
        if let Some(pack) = shared.cache.get(&(&self.name, digest)) {
            return Ok(pack);
        }
        let gone = || Error::Gone(format!("the pack {digest} is no longer kept"));
        let pack = shared.context.store.get(&path).await?.ok_or_else(gone)?;
        if Digest::of(&pack) != digest {
            // The next poll makes it again.
            tracing::error!(error = %stored::damaged(&path, "fails its checksum"), "dropped a pack");
            shared.context.store.delete(&path).await?;
            return Err(gone());
        }
        shared.cache.insert(&(&self.name, digest), pack.clone(), pack.len());
        Ok(pack)
    }

    pub(super) fn packs_folder(&self) -> Path {
        self.folder.clone().join("packs")
    }

    pub(super) fn pack_path(&self, digest: Digest) -> Path {
        self.packs_folder().join(digest.to_string())
    }
}

fn merge(packs: &[Bytes]) -> Result<Bytes> {
    let merged = Pack::merge(&open_all(packs)?).ok_or_else(unusable_packs)?;
    Ok(seal(&merged).into())
}

pub(super) fn open_all(packs: &[Bytes]) -> Result<Vec<Pack<'_>>> {
    packs.iter().map(|pack| open(pack).map_err(|_| unusable_packs())).collect()
}

pub(super) fn unusable_packs() -> Error {
    Error::Damaged("a region's stored packs don't fit together".into())
}
