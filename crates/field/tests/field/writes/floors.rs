//! After a restore that loses writes, a resent one undoes none of the back office's.

use super::*;

async fn accept_loss(site: &Site) {
    site.call("POST", "restore", json!({"accept_loss": true})).await;
}

async fn review(site: &Site) {
    site.delete(&["t/100"]).await;
    site.upsert("r", [("t/101".into(), 201)]).await;
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_is_enrolled_again_undoes_no_write_from_before_that() {
    let mut site = Site::new("share").await;
    let backup = site.store.fork();
    let tablet = site.tablet().await;
    tablet.add(100..103);
    tablet.sync().await;
    site.go_back_to(backup).await;
    accept_loss(&site).await;
    review(&site).await;

    let token = site.token("t", &["r"]).await;
    let tablet = tablet.restart(|_, options| options.token = Some(token));
    tablet.sync().await;
    assert_eq!(own(&tablet), set([201, 102]));
}

#[tokio::test(start_paused = true)]
async fn the_restore_of_a_newer_backup_keeps_the_floor_of_an_older_ones() {
    let mut site = Site::new("share").await;
    let tablet = site.tablet().await;
    tablet.sync().await;
    let older = site.store.fork();
    site.token("spare", &["r"]).await;
    let newer = site.store.fork();
    tablet.add(100..103);
    tablet.sync().await;
    site.go_back_to(older).await;
    accept_loss(&site).await;
    tokio::time::advance(MINUTE).await;
    let lost = site.store.clone();
    site.go_back_to(newer).await;
    site.restore_after(lost).await;

    review(&site).await;
    tablet.sync().await;
    assert_eq!(own(&tablet), set([201, 102]));
}

#[tokio::test(start_paused = true)]
async fn one_tablets_calendar_raises_no_other_tablets_floor() {
    let mut site = Site::new("share").await;
    let tablet = site.tablet().await;
    let token = Some(site.token("fast", &["r"]).await);
    let options = cellsync::Options { token, ..tablet.options.clone() };
    let fast = with_calendar(Tablet::on(MemoryDisk::new(7), tablet.link.clone(), options), 9000);
    fast.add([99]);
    fast.sync().await;
    tablet.add([101]);
    tablet.sync().await;
    site.go_back_to(site.store.fork()).await;
    accept_loss(&site).await;
    review(&site).await;

    tokio::time::advance(MINUTE).await;
    tablet.engine.delete(&["t/101"]).unwrap();
    assert_eq!((tablet.sync().await.overruled_writes, own(&tablet)), (0, set([])));
}
