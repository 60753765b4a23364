//! What publishing holds in memory.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;

use super::*;

/// A log that counts its reads.
struct Counted<'a>(&'a Mutex<Model>, AtomicUsize);

#[async_trait::async_trait]
impl History for Counted<'_> {
    async fn floor(&self) -> Result<u64> {
        self.0.floor().await
    }

    async fn after(&self, slot: u64) -> Result<Vec<Commit>> {
        self.1.fetch_add(1, Relaxed);
        self.0.after(slot).await
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_few_regions_read_their_logs_while_they_wait_for_a_turn() {
    let mut world = World::new(1, PublishTuning::tiny());
    let (node, records) = (world.node(), world.records(0..5));
    world.log(records.into_iter().map(Change::Upsert));
    let (log, turns) = (Counted(&world.model, 0.into()), &node.shared.context.jobs.small_publishes);
    let taken = turns.acquire_many(turns.available_permits() as u32).await;
    let publish = async |n: u32| {
        node.region(&n.to_string()).publish(&log, Goal::Version(1)).await.unwrap().manifest.count
    };
    let (counts, reads) = tokio::join!(join_all((0..50).map(publish)), async {
        tokio::time::sleep(Duration::from_secs(10)).await;
        drop(taken);
        log.1.load(Relaxed)
    });
    assert_eq!((counts, reads), (vec![5; 50], 8));
}
