//! The small objects that no log refers to, so that `verify` can't miss them.
//!
//! A repair takes one that the store lacks unless a node may have removed it.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_store::{AUTHORITY, leading_number, numbered, stored};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;

use super::mend::unless_damaged;
use crate::Result;
use crate::node::backup::log_of;
use crate::node::contents::is_note;
use crate::node::side_by_side::all_at_once;
use crate::node::{Cloud, authority};
use crate::requests::claims;

const PARALLEL_NOTES: usize = 64;

impl Cloud {
    /// Returns those that it has taken. It leaves out the regions whose logs have `parted` from the backup's.
    pub(super) async fn take_lost_notes(
        &self,
        backup: &Cloud,
        parted: &BTreeMap<String, u64>,
    ) -> Result<Vec<Path>> {
        let mut names = backup.context.store.list_folders(&"regions".into()).await?;
        names.retain(|name| !parted.contains_key(&log_of(name)));
        let jobs = names.into_iter().map(|name| Box::pin(self.notes_of_region(backup, name)));
        let mut notes = all_at_once(jobs.collect()).await?.concat();
        for period in backup.context.store.list_folders(&"requests".into()).await? {
            if let Some(period) =
                period.parse().ok().filter(|&it| !claims::has_expired(&self.context, it))
            {
                notes.extend(self.lacking(backup, &numbered(&"requests".into(), period)).await?);
            }
        }
        for folder in ["leaving", "resent"] {
            notes.extend(backup.paths_in(&folder.into()).await?);
        }
        notes.extend(self.dates_to_keep(backup).await?);
        notes.retain(is_note);

        let takes = Vec::from_iter(notes.into_iter().map(|path| self.take_note(backup, path)));
        let taken: Vec<_> = stream::iter(takes).buffered(PARALLEL_NOTES).try_collect().await?;
        let mut taken = Vec::from_iter(taken.into_iter().flatten());
        // A damaged authority is among the objects that `verify` blames.
        if self.context.store.get(&AUTHORITY.into()).await?.is_none()
            && let Some(path) = self.take_note(backup, AUTHORITY.into()).await?
        {
            authority::copy_marks(&backup.context.store, &self.context.store).await?;
            taken.push(path);
        }
        if self.context.store.get(&AUTHORITY.into()).await?.is_some() {
            taken.extend(self.take_note(backup, authority::ISSUED.into()).await?);
        }
        Ok(taken)
    }

    /// Those of the `backup` that the region should have.
    async fn notes_of_region(&self, backup: &Cloud, name: String) -> Result<Vec<Path>> {
        let (region, log) = (self.region(&name), Path::from(log_of(&name)));
        let kept = async { Ok(region.log().floor().await?..=region.head().await?.slot) };
        let Some(kept) = unless_damaged(kept.await)? else { return Ok(Vec::new()) };
        let mut notes = self.lacking(backup, &log.clone().join("conflicts")).await?;
        notes.retain(|path| leading_number(path).is_some_and(|slot| kept.contains(&slot)));
        notes.push(log.join("acknowledged"));

        // The index of a part of an import goes with its blob.
        let published = Path::from_iter(["published", &name]);
        for index in backup.paths_in(&published.clone().join("staged")).await? {
            let blob = format!("{published}/blobs/{}-part", index.filename().unwrap_or_default());
            notes.extend(self.context.store.size(&blob.into()).await?.map(|_| index));
        }
        Ok(notes)
    }

    /// A device's oldest dates make way for new ones, so it has lost some only if it has fewer.
    async fn dates_to_keep(&self, backup: &Cloud) -> Result<Vec<Path>> {
        let by_device = |paths: BTreeSet<Path>| {
            let mut dates = BTreeMap::<_, BTreeSet<_>>::new();
            for path in paths {
                dates
                    .entry(path.as_ref().split('/').nth(1).map(String::from))
                    .or_default()
                    .insert(path);
            }
            dates
        };
        let folder = Path::from("dates");
        let (mut own, mut kept) = (by_device(self.paths_in(&folder).await?), Vec::new());
        for (device, theirs) in by_device(backup.paths_in(&folder).await?) {
            let own = own.remove(&device).unwrap_or_default();
            let has_fewer = own.len() < theirs.len();
            kept.extend(theirs.into_iter().filter(|path| has_fewer || own.contains(path)));
        }
        Ok(kept)
    }

    /// The objects under `folder` that only the `backup` has.
    async fn lacking(&self, backup: &Cloud, folder: &Path) -> Result<Vec<Path>> {
        let (theirs, own) = (backup.paths_in(folder).await?, self.paths_in(folder).await?);
        Ok(theirs.difference(&own).cloned().collect())
    }

    /// Takes the `backup`'s note at `path`, if that is sound and the store's is not.
    pub(in crate::node) async fn take_note(
        &self,
        backup: &Cloud,
        path: Path,
    ) -> Result<Option<Path>> {
        let (store, is_sound) =
            (&self.context.store, |it: &[u8]| stored::digest(&path, it).is_ok());
        let own = store.get(&path).await?;
        if own.as_deref().is_some_and(is_sound) {
            return Ok(None);
        }
        let Some(theirs) = backup.context.store.get(&path).await?.filter(|it| is_sound(it)) else {
            return Ok(None);
        };
        match own {
            Some(_) => store.put(&path, theirs).await?,
            // A node may be writing a newer one.
            None => _ = store.create_or_get(&path, theirs).await?,
        }
        Ok(Some(path))
    }
}
