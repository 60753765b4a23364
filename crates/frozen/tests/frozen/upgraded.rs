//! A converted folder that has yet to ask about the adds which an earlier release had dropped.

use cellsync::Device;
use cellsync_frozen::Recorder;
use cellsync_frozen::story::upgraded::ORIGIN;
use cellsync_frozen::story::*;
use cellsync_protocol::v2::{self, DoubtsReply};

use super::UPGRADED;
use crate::*;

#[tokio::test(start_paused = true)]
async fn a_converted_folders_doubts_are_settled_and_no_capture_is_sent_twice() {
    let (dir, cloud) = (UPGRADED.copy_of("tablet"), Release(ORIGIN).cloud("store").await);
    assert_eq!(Device::verify(&dir).unwrap(), [""; 0]);
    let link = Arc::new(Recorder::to(cloud.clone()));
    let tablet = Release(ORIGIN).tablet(&dir, link.clone());
    sync(&tablet).await;
    assert!(link.exchanges().iter().any(|exchange| exchange.path.ends_with("/doubts")));
    assert_eq!(feed(&cloud).await, Vec::from_iter(CONFIRMED.chain(PENDING)));
    assert_holds(&tablet, &after_sync());
}

#[tokio::test(start_paused = true)]
async fn an_old_tablets_doubts_get_the_same_answers() {
    let (cloud, recording) = (Release(ORIGIN).cloud("store").await, UPGRADED.recording());
    assert!(!recording.is_empty());
    for exchange in recording {
        let reply = cloud.send(exchange.request().unwrap()).await.unwrap();
        let [now, then] =
            [reply.body(), &exchange.reply_body].map(|it| v2::open::<DoubtsReply>(it));
        assert_eq!(now.unwrap(), then.unwrap());
    }
}
