//! Sorting originals into their cells, ready to be encoded.

use cellsync_codec::{Cell, Space};
use rayon::prelude::*;

use super::Draft;
use super::encode::Fresh;
use super::survey::Survey;
use crate::publisher::edition::{IdHash, Original};
use crate::publisher::outline::{POINTS_PER_TASK, Router, points_of};
use crate::publisher::storage::{Entry, Spill, Tree, decode};
use crate::{Error, Result};

/// Records on their way to their cells.
pub struct Arrivals {
    pub spill: Spill,
    pub count: u64,
}

/// Encoded originals by serial number, each with its cell and id.
type Routed = Vec<(Entry, Cell, IdHash)>;

impl Draft {
    /// Routes a few originals.
    pub(super) async fn route(&self, originals: Vec<Entry>) -> Result<Arrivals> {
        let (shared, arrivals) = (&self.blobs.shared, self.no_arrivals());
        let (space, router) = (shared.space.clone(), self.router().await?);
        shared.offload(move || arrivals.add(route(&space, &router, originals, None)?)).await
    }

    /// Routes a tree of originals, and shows them to any survey. If they are `written` now, devices
    /// get receipts for that. One batch is read while another is routed and a third is spilled.
    pub(super) async fn route_all(&mut self, originals: Tree, written: bool) -> Result<Arrivals> {
        let (blobs, router) = (self.blobs.clone(), self.router().await?);
        let (shared, mut arrivals) = (&blobs.shared, self.no_arrivals());
        let mut scan = originals.scan(0, shared.tuning.batch_bytes / 2);
        let (mut routed, mut next) = (Routed::new(), scan.next(&blobs).await?);
        while let Some(originals) = next {
            for (_, original) in originals.iter().filter(|_| written) {
                self.postings.touched(decode::<Original>(original)?.id, self.version);
            }
            let (space, router, mut survey) =
                (shared.space.clone(), router.clone(), self.survey.take());
            let routing = move || {
                Ok::<_, Error>((route(&space, &router, originals, survey.as_mut())?, survey))
            };
            (arrivals, (routed, self.survey), next) = tokio::try_join!(
                biased;
                shared.offload(move || arrivals.add(routed)),
                shared.offload(routing),
                scan.next(&blobs),
            )?;
        }
        shared.offload(move || arrivals.add(routed)).await
    }

    pub(super) async fn router(&self) -> Result<Router> {
        Router::load(&self.blobs, &self.edition).await
    }

    fn no_arrivals(&self) -> Arrivals {
        Arrivals { spill: Spill::new(self.blobs.shared.clone()), count: 0 }
    }
}

impl Arrivals {
    fn add(mut self, routed: Routed) -> Result<Arrivals> {
        self.count += routed.len() as u64;
        for ((serial, original), cell, id) in routed {
            self.spill.push(cell, &Fresh { id, serial: serial as u64, original: &original })?;
        }
        Ok(self)
    }
}

/// It uses all cores.
fn route(
    space: &Space,
    router: &Router,
    originals: Vec<Entry>,
    survey: Option<&mut Survey>,
) -> Result<Routed> {
    let task = |some: &[Entry]| {
        let points = points_of(space, some)?;
        let place = |((_, original), cell): (&Entry, Cell)| {
            Ok((cell, IdHash::of(decode::<Original>(original)?.id)))
        };
        let places = some.iter().zip(router.cells(space.width(), &points)).map(place);
        let nearest = survey.as_ref().map(|survey| survey.search(space, &points, some));
        Ok((places.collect::<Result<Vec<_>>>()?, nearest))
    };
    let tasks = originals.par_chunks(POINTS_PER_TASK).map(task);
    let (places, nearest): (Vec<_>, Vec<_>) = tasks.collect::<Result<_>>()?;
    if let Some(survey) = survey {
        nearest.into_iter().flatten().for_each(|more| survey.add(more));
    }
    let places = originals.into_iter().zip(places.into_iter().flatten());
    Ok(places.map(|(entry, (cell, id))| (entry, cell, id)).collect())
}
