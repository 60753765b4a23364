//! Sorting originals into their cells, ready to be encoded.

use cellsync_codec::{Cell, Space};
use cellsync_store::{Error, Result};
use rayon::prelude::*;

use super::Draft;
use super::encode::Fresh;
use super::ground_truth::GroundTruth;
use super::last_writer::ImportedCaptures;
use crate::Shared;
use crate::metadata::{POINTS_PER_TASK, Router, points_of};
use crate::snapshot::{IdHash, Original};
use crate::storage::{Entry, Spill, Tree, decode};

/// Records on their way to their cells.
pub struct Arrivals {
    pub spill: Spill,
    pub count: u64,
    /// Whether those that have a code keep it unless they prove hard.
    pub are_doubted: bool,
}

/// Encoded originals by serial number, each with its cell and id.
type Routed = Vec<(Entry, Cell, IdHash)>;

impl Draft<'_> {
    /// Routes a few originals.
    pub(super) async fn route(&self, originals: Vec<Entry>) -> Result<Arrivals> {
        let (shared, arrivals) = (&self.shared, self.no_arrivals());
        let (space, router) = (shared.space.clone(), self.router().await?);
        let routed = shared.offload(move || route(&space, &router, originals, None)).await?;
        arrivals.add(shared, routed).await
    }

    /// Routes a tree of originals, and shows them to any ground truth. If they are an import's rows,
    /// `imported` gets those of devices. One batch is read while another is routed and a third is spilled.
    pub(super) async fn route_all(
        &mut self,
        originals: Tree,
        mut imported: Option<&mut ImportedCaptures<'_>>,
    ) -> Result<Arrivals> {
        let (blobs, router) = (self.blobs.clone(), self.router().await?);
        let (shared, mut arrivals) = (self.shared.clone(), self.no_arrivals());
        let mut scan = originals.scan(0, shared.tuning.batch_bytes / 2);
        let (mut routed, mut next) = (Routed::new(), scan.next(&blobs).await?);
        while let Some(originals) = next {
            if let Some(captures) = &mut imported {
                originals.iter().try_for_each(|(_, row)| self.note_imported(row, captures))?;
            }
            let (space, router, mut truth) =
                (shared.space.clone(), router.clone(), self.truth.take());
            let routing =
                move || Ok::<_, Error>((route(&space, &router, originals, truth.as_mut())?, truth));
            (arrivals, (routed, self.truth), next) = tokio::try_join!(
                biased;
                arrivals.add(&shared, routed),
                shared.offload(routing),
                scan.next(&blobs),
            )?;
        }
        arrivals.add(&shared, routed).await
    }

    /// Any cell will do for a record, so without centroids all go to the first until the next epoch.
    pub(super) async fn router(&self) -> Result<Router> {
        if self.snapshot.centroids.is_some_and(|extent| self.blobs.damage.is_lost(&extent)) {
            return Ok(Router(None));
        }
        Router::load(&self.shared.space, &self.blobs, &self.snapshot).await
    }

    pub(super) fn no_arrivals(&self) -> Arrivals {
        Arrivals { spill: self.new_spill(), count: 0, are_doubted: false }
    }
}

impl Arrivals {
    pub(super) async fn add(self, shared: &Shared, routed: Routed) -> Result<Arrivals> {
        let (mut spill, count) = (self.spill, self.count + routed.len() as u64);
        let push = move || {
            for ((serial, original), cell, id) in routed {
                spill.push(cell, &Fresh { id, serial: serial as u64, original: &original });
            }
            spill
        };
        Ok(Arrivals { spill: shared.offload(push).await.flush_if_large().await?, count, ..self })
    }
}

/// It uses all cores.
fn route(
    space: &Space,
    router: &Router,
    originals: Vec<Entry>,
    truth: Option<&mut GroundTruth>,
) -> Result<Routed> {
    let task = |some: &[Entry]| {
        let points = points_of(space, some)?;
        let place = |((_, original), cell): (&Entry, Cell)| {
            Ok((cell, IdHash::of(decode::<Original>(original)?.id)))
        };
        let places = some.iter().zip(router.cells(space.width(), &points)).map(place);
        let nearest = truth.as_ref().map(|truth| truth.search(space, &points, some));
        Ok((places.collect::<Result<Vec<_>>>()?, nearest))
    };
    let tasks = originals.par_chunks(POINTS_PER_TASK).map(task);
    let (places, nearest): (Vec<_>, Vec<_>) = tasks.collect::<Result<_>>()?;
    if let Some(truth) = truth {
        nearest.into_iter().flatten().for_each(|more| truth.add(more));
    }
    let places = originals.into_iter().zip(places.into_iter().flatten());
    Ok(places.map(|(entry, (cell, id))| (entry, cell, id)).collect())
}
