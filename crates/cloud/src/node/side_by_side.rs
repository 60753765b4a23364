//! Working through all regions side by side: many small ones at once, or a few large ones.
//!
//! A small region's time goes into waiting for the store. A large one takes over 100 MB of memory,
//! and keeps dozens of calls under way by itself.

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use super::Cloud;
use crate::Result;
use crate::control::Control;

/// How many of the smallest regions are worked on at once. Each takes one place.
const PLACES: u64 = 128;
/// A region takes another place for so many slots, and for so many records or captures.
const SLOTS_PER_PLACE: u64 = 32;
const RECORDS_PER_PLACE: u64 = 5000;

impl Cloud {
    /// Runs one job for each named region, and returns their outcomes in order. The regions' sizes
    /// in this store decide how many run at once.
    pub(super) async fn side_by_side<T>(
        &self,
        control: &Control,
        jobs: Vec<(String, impl Future<Output = Result<T>>)>,
    ) -> Result<Vec<T>> {
        let places = &Semaphore::new(PLACES as usize);
        let most = PLACES / self.context.tuning.large_regions_at_once;
        let mut turns = Vec::new();
        for (name, job) in jobs {
            turns.push(Box::pin(async move {
                // The job itself reports what is wrong with its region.
                let needed = self.places_for(control, &name).await.unwrap_or(most).min(most);
                let _places = places.acquire_many(needed as u32).await;
                job.await
            }));
        }
        all_at_once(turns).await
    }

    async fn places_for(&self, control: &Control, name: &str) -> Result<u64> {
        let head = self.region(name).seen().await?;
        let mut records = head.state.captures;
        if control.collection().is_some() {
            records += self.served(control, name)?.publication.published(0).await?.manifest.count;
        }
        Ok(1 + head.slot / SLOTS_PER_PLACE + records / RECORDS_PER_PLACE)
    }
}

/// Runs jobs that make only a few calls of the store, however large their regions are.
pub(super) async fn all_at_once<T>(jobs: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    stream::iter(jobs).buffered(PLACES as usize).try_collect().await
}
