//! A device's receipts come in pages, and neither they nor a poll read more than they need.

use std::time::Duration;

use cellsync_protocol::v2::{self, ReceiptPage};
use tokio::time::timeout;

use super::*;

/// A region in which the device `t` has deleted so many unknown `keys` in each of so many `versions`.
async fn region_with_deletes(
    tuning: PublishTuning,
    versions: u64,
    keys: u64,
) -> (World, Publisher) {
    let mut world = World::new(1, tuning);
    let node = world.node();
    for version in 1..=versions {
        world.log((0..keys).map(|key| Change::DeviceDelete(format!("t/{version}-{key}"))));
        for logged in &mut world.model.lock().commits.last_mut().unwrap().changes {
            logged.timestamp = Timestamp::of_device(version, StreamId([1; 12]));
        }
        world.publish(&node).await;
    }
    (world, node)
}

#[tokio::test(start_paused = true)]
async fn short_pages_come_to_what_one_long_page_has() {
    let (_world, node) = region_with_deletes(PublishTuning::tiny(), 60, 20).await;
    let (region, mut paged, mut next) = (node.region(REGION), Vec::new(), Some(0));
    while let Some(after) = next {
        let envelope = region.receipt_page("t", after, 60).await.unwrap();
        assert!(envelope.len() < 3 << 10);
        let ReceiptPage { receipts, more_after, .. } = v2::open(&envelope).unwrap();
        paged.extend(receipts);
        next = more_after;
    }
    let whole = region.receipts("t", 0, 60, usize::MAX).await;
    assert_eq!(paged.len(), 1200);
    assert!(whole.unwrap() == v2::seal(&v2::Receipts { receipts: paged, ..Default::default() }));
}

#[tokio::test(start_paused = true)]
async fn a_poll_reads_few_of_many_receipts_and_their_download_waits_for_memory() {
    let (mut world, _) = region_with_deletes(PublishTuning::default(), 4, 10_000).await;
    let node = world.node();
    let (region, context) = (node.region(REGION), &node.shared.context);
    let next = region.next("t", &v2::Poll::default(), 4).await.unwrap();
    assert!(matches!(next, Next::Step(step) if step.receipts_after == Some(0)));
    assert!(context.metrics.store_read_bytes.get() < 100_000);

    let all_memory = context.jobs.receipts.memory("another", usize::MAX).await;
    let fetch = || region.resource("t", &Resource::ReceiptsV2 { after: 0, through: 4 });
    assert!(timeout(Duration::from_secs(60), fetch()).await.is_err());
    drop(all_memory);
    assert!(fetch().await.unwrap().len() > 500_000);
}
