//! Upkeep that only makes search quick leaves the disk's last room to captures.

use crate::site::Site;

#[tokio::test(start_paused = true)]
async fn a_rebuild_waits_for_room_and_adds_go_on() {
    let site = Site::with_dim("hold", 64).await;
    site.insert("r", 1000..9000).await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    tablet.finish_upkeep();
    site.insert("r", 9000..12_000).await;
    tablet.sync().await;
    for room in [60_000, 120_000, 240_000] {
        let tablet = tablet.copy(room);
        tablet.disk.set_capacity(Some(tablet.disk.used_bytes() + room));
        (0..300).for_each(|_| _ = tablet.engine.maintain());
        tablet.add(100..110);
        assert_eq!(tablet.engine.status().last_error, None, "{room}");

        tablet.disk.set_capacity(None);
        tablet.finish_upkeep();
        assert!(tablet.engine.status().estimated_recall.is_some());
    }
}
