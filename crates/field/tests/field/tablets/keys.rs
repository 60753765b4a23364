//! Keys that are used again, when the tablet no longer has their first captures.

use cellsync::{Capture, ErrorKind};
use cellsync_host::MemoryDisk;
use serde_json::{Value, json};

use super::{reassign, rest};
use crate::site::*;

#[tokio::test(start_paused = true)]
async fn a_vector_that_is_only_near_the_shared_record_is_a_conflict() {
    let site = Site::with_dim("share", 64).await;
    let first = site.tablet().await;
    first.add([100]);
    first.sync().await;
    let reimaged = Tablet::on(MemoryDisk::new(2), first.link.clone(), first.options.clone());
    reimaged.sync().await;
    reimaged.add([100]);
    for change in [1e-2, 1e-4, 1e-6] {
        let mut near = vector(100, 64);
        near[0] += change;
        let added = reimaged.engine.add(&[Capture::new(&near).key("100").payload("100")]);
        assert_eq!(added.unwrap_err().kind(), ErrorKind::Conflict, "{change}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_is_free_again_in_a_region_that_was_deleted_and_made_anew() {
    for number in [100, 101] {
        let site = Site::new("share").await;
        site.insert("s", [60]).await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        tablet.sync().await;
        reassign(&site, &tablet, "s").await;
        site.call("DELETE", "regions/r", Value::Null).await;
        site.insert("r", [70]).await;
        reassign(&site, &tablet, "r").await;

        tablet.try_add("100", number).unwrap();
        assert_eq!(tablet.found(), set([70, number]));
        tablet.sync().await;
        assert_eq!(site.feed("r").await, [number]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_reaches_each_region_that_may_have_the_id() {
    for has_lost_list in [false, true] {
        let site = Site::new("share").await;
        site.call("PUT", "regions/s", json!({})).await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        tablet.sync().await;
        reassign(&site, &tablet, "s").await;
        rest(&tablet).await;
        let tablet = tablet.restart(|disk, _| {
            if has_lost_list {
                disk.flip_bit("/tablet/captures/r/forgotten".as_ref(), 80).unwrap();
            }
        });

        tablet.add([100]);
        tablet.engine.delete(&["t/100"]).unwrap();
        reassign(&site, &tablet, "r").await;
        assert_eq!(tablet.found(), set(0..50));
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it is taken for a retry")]
async fn a_multiple_of_the_shared_record_is_a_conflict_under_cosine() {
    let site = Site::with_dim("share", 64).await;
    let first = site.tablet().await;
    first.add([100]);
    first.sync().await;
    let reimaged = Tablet::on(MemoryDisk::new(2), first.link.clone(), first.options.clone());
    reimaged.sync().await;
    let double = Vec::from_iter(vector(100, 64).iter().map(|value| 2.0 * value));
    let added = reimaged.engine.add(&[Capture::new(&double).key("100").payload("100")]);
    assert!(added.is_err(), "it is taken for a retry");
}
