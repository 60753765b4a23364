//! Keys that are used again, when the tablet no longer has their first captures.

use cellsync::{Capture, ErrorKind, Search};
use cellsync_host::{Disk, MemoryDisk};
use serde_json::{Value, json};

use super::unreadable::{OUTAGES, Outage, files, sync_past};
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
    for rests in [false, true] {
        let site = Site::new("share").await;
        site.call("PUT", "regions/s", json!({})).await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        tablet.sync().await;
        reassign(&site, &tablet, "s").await;
        if rests {
            rest(&tablet).await;
        }
        let tablet = tablet.restart(|_, _| {});

        tablet.add([100]);
        tablet.engine.delete(&["t/100"]).unwrap();
        reassign(&site, &tablet, "r").await;
        assert_eq!(tablet.found(), set(0..50));
    }
}

#[tokio::test(start_paused = true)]
async fn a_multiple_of_the_shared_record_is_a_conflict_under_cosine() {
    let site = Site::with_dim("share", 64).await;
    let first = site.tablet().await;
    first.add([100]);
    first.sync().await;
    let reimaged = Tablet::on(MemoryDisk::new(2), first.link.clone(), first.options.clone());
    reimaged.sync().await;
    let original = vector(100, 64);
    let multiples = [2.0, 0.5, 1024.0].map(|by| Vec::from_iter(original.iter().map(|x| by * x)));
    // Rounding makes the same point of some of these too.
    let nudged = (0..64).map(|at| {
        let mut nudged = original.clone();
        nudged[at] = nudged[at].next_up();
        nudged
    });
    for other in nudged.chain(multiples) {
        let added = reimaged.engine.add(&[Capture::new(&other).key("100").payload("100")]);
        assert_eq!(added.unwrap_err().kind(), ErrorKind::Conflict);
    }
    reimaged.add([100]);
    assert_eq!(reimaged.engine.status().pending, 0);
}

#[tokio::test(start_paused = true)]
async fn a_near_vector_with_the_fingerprint_of_the_shared_record_is_a_conflict() {
    let site = Site::new("share").await;
    let first = site.tablet().await;
    first.add([100]);
    first.sync().await;
    let reimaged = Tablet::on(MemoryDisk::new(2), first.link.clone(), first.options.clone());
    reimaged.sync().await;
    let original = vector(100, 8);
    for step in 1..1 << 20 {
        let mut near = original.clone();
        near[0] += (step >> 10) as f32 * 1e-6;
        near[1] += (step & 1023) as f32 * 1e-6;
        let added = reimaged.engine.add(&[Capture::new(&near).key("100").payload("100")]);
        assert!(added.is_err(), "it is taken for a retry");
    }
}

#[tokio::test(start_paused = true)]
async fn a_promoted_or_expired_capture_leaves_its_key_free_in_a_region_that_was_made_anew() {
    for (mode, rests) in [("hold", false), ("hold", true), ("share", true)] {
        let site = Site::new(mode).await;
        site.insert("s", [60]).await;
        let tablet = site.tablet().await;
        tablet.add([100]);
        tablet.sync().await;
        site.call("POST", "regions/r/promote", json!({"ids": ["t/100"]})).await;
        tablet.sync().await;
        reassign(&site, &tablet, "s").await;
        let cursor = site.call("GET", "regions/r/captures", Value::Null).await["next"].take();
        site.call("POST", "regions/r/captures/ack", json!({"cursor": cursor})).await;
        site.call("DELETE", "regions/r", Value::Null).await;
        if rests {
            rest(&tablet).await;
        }
        site.insert("r", [70]).await;
        reassign(&site, &tablet, "r").await;

        let tablet = tablet.restart(|disk, _| disk.lose_power());
        tablet.add([100]);
        tablet.sync().await;
        assert_eq!((tablet.found(), site.feed("r").await), (set([70, 100]), vec![100]), "{mode}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_reaches_every_former_region_also_while_its_log_is_out_of_reach() {
    for (outage, rests) in OUTAGES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let site = Site::new("share").await;
        let tablet = site.tablet().await;
        for next in ["s", "u"] {
            site.call("PUT", &format!("regions/{next}"), json!({"captures": "share"})).await;
            tablet.add([100]);
            reassign(&site, &tablet, next).await;
        }
        tablet.engine.flush().unwrap();
        let (segment, _) = files(&tablet.disk, "log").swap_remove(0);
        let tablet = tablet.restart(|disk, _| outage.begin(disk, &segment));
        if rests {
            rest(&tablet).await;
        }
        tablet.engine.delete(&["t/100"]).unwrap();
        sync_past(&tablet).await;
        for (region, count) in [("r", 50), ("s", 0)] {
            let described = site.call("GET", &format!("regions/{region}"), Value::Null).await;
            assert_eq!(described["count"], count, "{region}, {outage:?}, {rests}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_capture_beside_its_exact_copies_has_none_of_them_sent_again() {
    let site = Site::with_dim("share", 256).await;
    let (tablet, reader) = (site.tablet().await, site.token("reader", &["r"]).await);
    let options = cellsync::Options::synced("https://node", reader);
    let reader = Tablet::on(MemoryDisk::new(2), tablet.link.clone(), options);
    let mut received = Vec::new();
    for keys in [0..300, 300..301, 301..302] {
        keys.for_each(|key| _ = tablet.try_add(&key.to_string(), 100).unwrap());
        tablet.sync().await;
        received.push(reader.sync().await.received_bytes);
    }
    assert!(received[2] - received[0] < 4000, "{received:?}");
}

#[tokio::test(start_paused = true)]
async fn a_capture_ends_when_another_copy_of_its_tablet_shares_its_key() {
    let site = Site::new("share").await;
    let first = site.tablet().await;
    first.add([100]);
    first.sync().await;
    let spare = Tablet::on(MemoryDisk::new(2), first.link.clone(), first.options.clone());
    spare.try_add("100", 101).unwrap();
    spare.sync().await;
    first.sync().await;
    let vector_on = |tablet: &Tablet| tablet.engine.get("t/100").unwrap().unwrap().vector;
    assert_eq!((vector_on(&first), vector_on(&spare)), (None, Some(vector(101, 8))));

    assert_eq!(first.try_add("100", 100).unwrap_err().kind(), ErrorKind::Conflict);
    first.sync().await;
    assert_eq!(site.feed("r").await, [100, 101]);
}

#[tokio::test(start_paused = true)]
#[expect(clippy::disallowed_methods, reason = "only another thread sees an add under way")]
async fn a_large_add_over_promoted_captures_is_refused_and_leaves_no_search_without_them() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    let keys = Vec::from_iter((100..400).map(|number| number.to_string()));
    tablet.add(100..400);
    tablet.sync().await;
    site.upsert("r", (100..400).map(|number| (format!("t/{number}"), number))).await;
    tablet.sync().await;

    let vectors = Vec::from_iter((400..700).map(|number| vector(number, 8)));
    let payloads = Vec::from_iter((400..700).map(|number| number.to_string()));
    let captures =
        (0..300).map(|at| Capture::new(&vectors[at]).key(&keys[at]).payload(&payloads[at]));
    let (captures, engine) = (Vec::from_iter(captures), &tablet.engine);
    std::thread::scope(|scope| {
        let adding = scope
            .spawn(|| assert_eq!(engine.add(&captures).unwrap_err().kind(), ErrorKind::Conflict));
        while !adding.is_finished() {
            let found = engine.search(Search::new(&vectors[0], 1000)).unwrap();
            assert_eq!((found.hits.len(), found.complete), (350, true));
        }
    });

    // Such keys are free once they are deleted. No search then finds fewer than the one before it.
    engine.delete(&Vec::from_iter(keys.iter().map(|key| format!("t/{key}")))).unwrap();
    std::thread::scope(|scope| {
        let (adding, mut before) = (scope.spawn(|| engine.add(&captures).unwrap()), set(0..50));
        while !adding.is_finished() {
            let found = tablet.found_in(cellsync::Scope::All);
            assert!(found.is_superset(&before) && found.is_disjoint(&set(100..400)));
            assert!(engine.search(Search::new(&vectors[0], 1)).unwrap().complete);
            before = found;
        }
    });
    assert_eq!(tablet.found(), set((0..50).chain(400..700)));
}

#[tokio::test(start_paused = true)]
async fn held_captures_go_with_their_region_though_the_tablet_never_leaves_it() {
    for is_absent in [false, true] {
        let site = Site::new("hold").await;
        let tablet = site.tablet().await;
        tablet.add(100..102);
        tablet.sync().await;
        let feed = site.call("GET", "regions/r/captures", Value::Null).await;
        site.call("POST", "regions/r/captures/ack", json!({"cursor": feed["next"]})).await;
        site.call("DELETE", "devices/t", Value::Null).await;
        site.call("DELETE", "regions/r", Value::Null).await;
        site.call("PUT", "regions/r", json!({"captures": "hold"})).await;
        let (token, (segment, _)) =
            (site.token("t", &["r"]).await, files(&tablet.disk, "log").remove(0));
        let tablet = tablet.restart(|disk, options| {
            options.token = Some(token);
            if is_absent {
                Outage::Away.begin(disk, &segment);
            }
        });
        sync_past(&tablet).await;
        if is_absent {
            Outage::Away.end(&tablet.disk, &segment);
            tablet.sync().await;
        }
        assert_eq!(tablet.found(), set([]));
        tablet.add([100]);
        tablet.try_add("101", 102).unwrap();
        tablet.sync().await;
        assert_eq!((tablet.found(), site.feed("r").await), (set([100, 102]), vec![100, 102]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_retry_restores_a_first_try_that_cannot_be_read_and_another_add_is_told_to_try_again() {
    for (mode, outage) in ["share", "hold"].into_iter().flat_map(|m| OUTAGES.map(|o| (m, o))) {
        for returns in [false, true] {
            let site = Site::new(mode).await;
            let tablet = site.tablet().await;
            tablet.add([100]);
            tablet.engine.flush().unwrap();
            let (segment, _) = files(&tablet.disk, "log").remove(0);
            let tablet = tablet.restart(|disk, _| outage.begin(disk, &segment));
            assert_eq!(tablet.try_add("100", 101).unwrap_err().kind(), ErrorKind::Storage);
            tablet.add([100]);
            assert_eq!((tablet.found(), tablet.engine.status().pending), (set([100]), 1));
            let tablet = tablet.restart(|disk, _| {
                if returns {
                    outage.end(disk, &segment);
                }
            });
            assert_eq!(tablet.try_add("100", 101).unwrap_err().kind(), ErrorKind::Conflict);
            assert_eq!(tablet.try_sync(MINUTE).await.unwrap().pending, 0);
            assert_eq!(site.feed("r").await, [100], "{mode}, {outage:?}, {returns}");
            assert_eq!(tablet.found(), set((0..50).chain([100])));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_promoted_capture_keeps_its_key_before_and_after_its_original_expires() {
    let site = Site::new("hold").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    site.call("POST", "regions/r/promote", json!({"ids": ["t/100"]})).await;
    for _ in 0..2 {
        tablet.sync().await;
        tablet.add([100]);
        let other = vector(101, 8);
        let added = tablet.engine.add(&[Capture::new(&other).key("100").payload("100")]);
        assert_eq!(added.unwrap_err().kind(), ErrorKind::Conflict);
        rest(&tablet).await;
    }
    assert_eq!((tablet.sync().await.pending, site.feed("r").await), (0, vec![100]));
}

#[tokio::test(start_paused = true)]
async fn a_retry_is_told_to_try_again_while_its_shared_record_has_yet_to_be_downloaded_again() {
    let site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.add([100]);
    tablet.sync().await;
    let tablet = tablet.restart(|disk, _| disk.remove_dir_all("/tablet/index".as_ref()).unwrap());
    assert_eq!(tablet.try_add("100", 100).unwrap_err().kind(), ErrorKind::Storage);
    assert_eq!(tablet.try_add("100", 101).unwrap_err().kind(), ErrorKind::Conflict);
    tablet.sync().await;
    tablet.add([100]);
    tablet.sync().await;
    assert_eq!(site.feed("r").await, [100]);
}

#[tokio::test(start_paused = true)]
async fn an_add_is_no_retry_of_one_whose_key_only_has_the_same_hash() {
    let site = Site::with_dim("hold", 64).await;
    let (tablet, values) = (site.tablet().await, vector(100, 64));
    let twins =
        ["k-agcaofiakccijnpk", "k-olfjacmjmnmkepdh"].map(|key| Capture::new(&values).key(key));
    assert_eq!(tablet.engine.add(&twins).unwrap_err().kind(), ErrorKind::Conflict);
    tablet.engine.add(&twins[..1]).unwrap();
    assert_eq!(tablet.engine.add(&twins[1..]).unwrap_err().kind(), ErrorKind::Conflict);
}

const TWINS: [&str; 2] = ["t/k-agcaofiakccijnpk", "t/k-olfjacmjmnmkepdh"];

/// A tablet that holds a capture of the first twin.
async fn with_first_twin(site: &Site) -> Tablet {
    let tablet = site.tablet().await;
    tablet.engine.add(&[Capture::new(&vector(100, site.dim)).key(&TWINS[0][2..])]).unwrap();
    tablet.sync().await;
    tablet
}

#[tokio::test(start_paused = true)]
async fn a_delete_ends_no_capture_whose_key_only_has_the_same_hash() {
    let site = Site::new("hold").await;
    let tablet = with_first_twin(&site).await;
    let count = tablet.engine.status().count;
    for ids in [&TWINS[1..], &TWINS] {
        assert_eq!(tablet.engine.delete(ids).unwrap_err().kind(), ErrorKind::Invalid);
    }
    assert_eq!(tablet.engine.status().count, count);
    TWINS.iter().for_each(|id| tablet.engine.delete(&[id]).unwrap());
    assert_eq!(tablet.engine.status().count, count - 1);
}

#[tokio::test(start_paused = true)]
async fn the_back_offices_delete_ends_no_held_capture_whose_key_only_has_the_same_hash() {
    let site = Site::new("hold").await;
    let tablet = with_first_twin(&site).await;
    let count = tablet.engine.status().count;
    site.delete(&TWINS[1..]).await;
    assert_eq!(tablet.sync().await.count, count, "the capture has ended");
    let tablet = tablet.restart(|_, _| {});
    assert_eq!(tablet.sync().await.count, count);

    // The later receipt of the other id doesn't supersede the capture's own.
    site.delete(&TWINS[..1]).await;
    site.delete(&TWINS[1..]).await;
    assert_eq!(tablet.sync().await.count, count - 1);
}

#[tokio::test(start_paused = true)]
async fn a_held_capture_and_a_record_whose_keys_have_the_same_hash_are_both_found() {
    let site = Site::new("hold").await;
    let mut tablet = with_first_twin(&site).await;
    site.upsert("r", [(TWINS[1].into(), 200)]).await;
    let count = tablet.engine.status().count + 1;
    for _ in 0..2 {
        let status = tablet.sync().await;
        assert_eq!((status.count, status.overruled_writes), (count, 0));
        let vectors = TWINS.map(|id| tablet.engine.get(id).unwrap().unwrap().vector);
        assert_eq!(vectors, [Some(vector(100, site.dim)), None]);
        assert_eq!(tablet.engine.delete(&TWINS[1..]).unwrap_err().kind(), ErrorKind::Invalid);
        tablet = tablet.restart(|_, _| {});
    }
    tablet.engine.delete(&TWINS[..1]).unwrap();
    assert_eq!(tablet.sync().await.count, count - 1);
    let again = tablet.engine.add(&[Capture::new(&vector(100, site.dim)).key(&TWINS[0][2..])]);
    assert_eq!(again.unwrap_err().kind(), ErrorKind::Conflict);
}
