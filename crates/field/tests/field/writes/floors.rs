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
