//! Deciding what a device does next.
//!
//! A region's packs are merged on demand. So that devices share the large ones, a step ends where
//! the region's *pack offset*, the size of all its packs so far, passes a round number, or
//! *milestone*. Only a device's first step, up to the next milestone, is its own.

use std::collections::BTreeMap;
use std::ops::Range;

use cellsync_codec::Key;
use cellsync_protocol::{Digest, Held, Manifest, Next, Route, Step, v2};
use cellsync_store::{Error, Result};

use super::merged_packs::Span;
use super::snapshot::{Link, Rollback, Snapshot};
use super::storage::decode;
use super::{Publication, receipts, receipts_v1};

/// How many blocks of the list of links one step looks ahead.
const LINK_BLOCKS: usize = 16;

/// A link, and the version that it leads on from.
type Hop = (u64, Link);

/// What a poll says that its device has. The fields are those of [`v2::Poll`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Holdings {
    holds: Option<Held>,
    damaged: bool,
    receipts_through: u64,
    receipts_of: Option<Held>,
    is_of_this_log: bool,
}

impl Holdings {
    /// For a device whose version is known to be one of this region's log. If that was never
    /// published, the store has lost its snapshot, and the device starts from the newest.
    pub fn of_this_log(self) -> Holdings {
        Holdings { is_of_this_log: true, ..self }
    }
}

impl From<&v2::Poll> for Holdings {
    fn from(&v2::Poll { holds, damaged, receipts_through, receipts_of, .. }: &v2::Poll) -> Self {
        Holdings { holds, damaged, receipts_through, receipts_of, is_of_this_log: false }
    }
}

impl Publication {
    /// What a device should do, when the log is at version `head`.
    pub async fn next(&self, device: &str, poll: impl Into<Holdings>, head: u64) -> Result<Next> {
        self.next_towards(device, poll, head, None).await
    }

    /// The same for a device that may have a `goal`: a version at which a step by packs should end.
    pub async fn next_towards(
        &self,
        device: &str,
        poll: impl Into<Holdings>,
        head: u64,
        goal: Option<u64>,
    ) -> Result<Next> {
        let poll = poll.into();
        let claimed = poll.holds.map_or(0, |held| held.version).max(poll.receipts_through);
        self.reading(head.max(claimed), |snapshot| async move {
            let is_behind = snapshot.manifest.version < head;
            Ok(match self.decide(&snapshot, device, poll, goal).await? {
                // What is yet to be published may be a restore, or the region's first records.
                Next::InStep | Next::Forked if is_behind => Next::Wait,
                Next::Step(_) if is_behind && snapshot.manifest.version == 0 => Next::Wait,
                next => next,
            })
        })
        .await
    }

    /// About how many bytes lie between each of these rising versions and the snapshot in memory.
    pub async fn backlogs(&self, versions: &[u64]) -> Result<Vec<u64>> {
        let keys = &Vec::from_iter(versions.iter().map(|&version| u128::from(version)));
        self.reading(0, |snapshot| async move {
            let links =
                BTreeMap::from_iter(snapshot.trees.links.get_many(&self.blobs, keys).await?);
            let backlog = |&version: &u64| match links.get(&version.into()) {
                Some(link) if version >= snapshot.bridged_from => {
                    let by_packs = snapshot.pack_offset - decode::<Link>(link)?.pack_offset.0;
                    Ok(by_packs.min(self.comparing_bytes(&snapshot, u64::MAX)))
                }
                _ if version < snapshot.manifest.version => Ok(snapshot.record_bytes),
                _ => Ok(0),
            };
            versions.iter().map(backlog).collect()
        })
        .await
    }

    async fn decide(
        &self,
        snapshot: &Snapshot,
        device: &str,
        poll: Holdings,
        goal: Option<u64>,
    ) -> Result<Next> {
        let newest = &snapshot.manifest;
        let held_version = poll.holds.map_or(0, |held| held.version);
        let claimed = held_version.max(poll.receipts_through);
        let is_ours = match poll.holds {
            Some(held) => self.has_published(snapshot, held).await?,
            None => true,
        };
        let are_receipts_ours = match poll.receipts_of {
            Some(held) => self.has_published(snapshot, held).await?,
            None => true,
        };
        // Only the manifest that came with them vouches for receipts, so those of a device that has
        // dropped its index, or taken a bundle, may be of a lost history. And an index may go back
        // to that history after its receipts have left it.
        let are_outdated = Some(poll.receipts_through) < snapshot.unshared_at;
        let lost_receipts = (poll.receipts_through != held_version || are_outdated)
            && (1..snapshot.restored_at).contains(&poll.receipts_through);
        let lost_index =
            !is_ours && held_version < snapshot.restored_at && claimed <= newest.version;
        let lost_snapshot =
            poll.is_of_this_log && !(is_ours && are_receipts_ours) && claimed <= newest.version;
        let restored = lost_receipts || lost_index || lost_snapshot;
        if !restored && (!is_ours || !are_receipts_ours || claimed > newest.version) {
            return Ok(Next::Forked);
        }
        let restored = restored || self.has_undone_receipts(snapshot, device, poll).await?;

        let (target, route) = match poll.holds {
            Some(held) if !restored && poll.damaged => {
                (self.kept_manifest(held.version).await?, Route::Compare)
            }
            Some(held) if !restored && held.version == newest.version => {
                (newest.clone(), Route::Stay)
            }
            // The packs before a restore lead through versions that meant other records at first.
            Some(held)
                if !restored && held.version >= snapshot.bridged_from.max(snapshot.restored_at) =>
            {
                let goal = goal.filter(|goal| (held.version + 1..newest.version).contains(goal));
                match self.bridge(snapshot, held.version..goal.unwrap_or(newest.version)).await {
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
        let (blobs, trees) = (&self.blobs, &snapshot.trees);
        let _room = self.room_for_receipts(snapshot, device, after..target.version, 0).await?;
        let (has_receipts, receipts_v1) = tokio::try_join!(
            biased;
            receipts::has_entries(blobs, &trees.receipts, Key::of(device), after, target.version),
            receipts_v1::due(blobs, &trees.receipts_v1, device, after, target.version),
        )?;
        let receipts_after = (has_receipts || !receipts_v1.is_empty()).then_some(after);
        if route == Route::Stay && receipts_after.is_none() {
            return Ok(Next::InStep);
        }
        Ok(Next::Step(Step { target, route, receipts_after, restored, first: None }))
    }

    /// Whether a rollback has changed receipts of format 1 that a device may have read.
    async fn has_undone_receipts(
        &self,
        snapshot: &Snapshot,
        device: &str,
        poll: Holdings,
    ) -> Result<bool> {
        let (after, newest) = (poll.receipts_through, snapshot.manifest.version);
        if !(1..newest).contains(&after) {
            return Ok(false);
        }
        let _room = self.room_for_receipts(snapshot, device, after..newest, 0).await?;
        let due = receipts_v1::due(&self.blobs, &snapshot.trees.receipts_v1, device, after, newest);
        Ok(receipts_v1::must_be_reread(&due.await?))
    }

    /// Whether this history has published `version`, and with that manifest if one is given. A restore
    /// jumps over the numbers of the lost history, and a store that has gone back repeats them.
    pub async fn has_version(&self, version: u64, manifest: Option<Digest>) -> Result<bool> {
        self.reading(version, |snapshot| async move {
            let published = self.digest_of(&snapshot, version).await?;
            Ok(published.is_some_and(|digest| manifest.is_none_or(|named| named == digest)))
        })
        .await
    }

    async fn digest_of(&self, snapshot: &Snapshot, version: u64) -> Result<Option<Digest>> {
        let mut known = [snapshot.manifest.held(), Manifest::default().held()].into_iter();
        if let Some(held) = known.find(|held| held.version == version) {
            return Ok(Some(held.digest));
        }
        let digest = snapshot.trees.digests.get(&self.blobs, version.into()).await?;
        digest.map(|digest| decode(&digest)).transpose()
    }

    async fn has_published(&self, snapshot: &Snapshot, held: Held) -> Result<bool> {
        Ok(self.digest_of(snapshot, held.version).await? == Some(held.digest))
    }

    /// The manifest of `version` if that can still be downloaded, and else the newest.
    async fn kept_manifest(&self, version: u64) -> Result<Manifest> {
        match self.manifest(version).await {
            Err(Error::Gone(_)) => Ok(self.refresh().await?.manifest.clone()),
            manifest => manifest,
        }
    }

    /// The first step of a `way` whose start packs lead on from.
    async fn bridge(&self, snapshot: &Snapshot, way: Range<u64>) -> Result<(Manifest, Route)> {
        let state = (snapshot.manifest.digest(), snapshot.epoch_ends.len());
        let name = (&self.name, way.clone(), state);
        let plan = async { Ok((self.next_span(snapshot, way).await?, size_of::<Span>())) };
        if let Some(span) = self.shared.cache.get_or_load(&name, plan).await?
            && let Some(route) = self.offer_pack(snapshot, &span).await?
        {
            return Ok((span.target.clone(), route));
        }
        Ok((snapshot.manifest.clone(), Route::Compare))
    }

    /// The versions of the first step of a `way`, unless comparing cells costs less.
    async fn next_span(&self, snapshot: &Snapshot, way: Range<u64>) -> Result<Option<Span>> {
        let version = way.start;
        let mut scan =
            snapshot.trees.links.scan(version.into(), LINK_BLOCKS * self.shared.tuning.block_bytes);
        let links = scan.next(&self.blobs).await?.unwrap_or_default();
        let hops = links.iter().map(|(from, link)| Ok((*from as u64, decode(link)?)));
        let mut hops: Vec<Hop> = hops.collect::<Result<_>>()?;
        hops.truncate(hops.iter().take_while(|hop| hop.1.has_pack()).count());
        let is_linked = hops.first().is_some_and(|hop| hop.0 == version);
        if !is_linked || self.is_comparing_cheaper(snapshot, &hops[0]) {
            return Ok(None);
        }
        let count = self.step_len(snapshot, &hops[..hops.partition_point(|hop| hop.0 < way.end)]);
        let (last, Link { target, pack_offset, begins_epoch, .. }) = hops[count - 1].clone();
        let bytes = pack_offset.1 - hops[0].1.pack_offset.0;
        Ok(Some(Span { from: version, last, count, bytes, target, begins_epoch }))
    }

    /// Whether a device at the start of `hop` gets to the newest version with fewer bytes so.
    fn is_comparing_cheaper(&self, snapshot: &Snapshot, hop: &Hop) -> bool {
        let (tuning, start) = (&self.shared.tuning, hop.1.pack_offset.0);
        let known_codes = snapshot.known_codes.saturating_sub(hop.1.known_codes);
        let mut cancelled = 0;
        for Rollback { pack_offset, savings, .. } in
            snapshot.rollbacks.iter().filter(|rollback| rollback.from >= hop.0)
        {
            // The device may have taken some of what the rollback undoes.
            let (taken, ahead) = (start.saturating_sub(savings.restored_from), pack_offset - start);
            cancelled += savings.undone.min(ahead) + savings.restored.saturating_sub(taken);
        }
        let whole = snapshot.pack_offset - start;
        let by_packs = whole - known_codes;
        // Packs are shared between devices, so comparing must save more than a little.
        let differing = whole.saturating_sub(cancelled) + tuning.milestone_bytes();
        by_packs > self.comparing_bytes(snapshot, differing)
    }

    /// Comparing fetches a list of members, and the `differing` bytes of records: about the region at most.
    fn comparing_bytes(&self, snapshot: &Snapshot, differing: u64) -> u64 {
        let most = snapshot.record_bytes + self.shared.tuning.step_bytes;
        8 * snapshot.manifest.count + differing.min(most)
    }

    /// How many of `hops` make the next step.
    fn step_len(&self, snapshot: &Snapshot, hops: &[Hop]) -> usize {
        let tuning = &self.shared.tuning;
        let start = hops[0].1.pack_offset.0;
        if hops[0].1.begins_epoch {
            let can_jump = snapshot.epoch_ends.iter().any(|&(end, _)| end == hops[0].0);
            let in_reach =
                |hop: &&Hop| can_jump && hop.1.pack_offset.1 - start <= tuning.pack_bytes as u64;
            let reached = hops.iter().take_while(in_reach).count();
            return hops[..reached].iter().rposition(|hop| hop.1.begins_epoch).unwrap_or(0) + 1;
        }
        let in_epoch = hops.iter().take_while(|hop| !hop.1.begins_epoch).count();
        let (end, milestone) = (hops[in_epoch - 1].1.pack_offset.1, tuning.milestone_bytes());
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
        hops[..in_epoch].partition_point(|hop| hop.1.pack_offset.0 < goal)
    }
}
