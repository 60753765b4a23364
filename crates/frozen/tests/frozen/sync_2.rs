//! A tablet that speaks format 2 against today's cloud. The recordings stand in for the tablet.

use cellsync_cloud::Tuning;
use cellsync_frozen::story::{CONFIRMED, PENDING, lent};
use cellsync_protocol::v2::upload_stream::Heartbeat;
use cellsync_protocol::v2::{self, Poll, PollReply, Standing, UploadHead, UploadReply, Witness};
use cellsync_protocol::{Deferred, Kind, open};

use super::{BUILD, LENT, RELEASE};
use crate::*;

/// What a reply says. Format 2 may gain fields, so recorded bytes themselves can't be compared.
#[derive(Default)]
struct Meaning {
    /// The messages as today's build writes them, less what depends on clocks and chance.
    messages: Vec<Vec<u8>>,
    witnesses: Vec<Witness>,
}

impl Meaning {
    fn of(body: &[u8]) -> Meaning {
        let mut meaning = Meaning::default();
        messages(body).for_each(|message| meaning.add(message));
        assert!(!meaning.messages.is_empty());
        meaning
    }

    fn add(&mut self, message: &[u8]) {
        if Kind::Heartbeat.is_kind_of(message) {
            v2::open::<Heartbeat>(message).unwrap();
        } else if Kind::Deferred.is_kind_of(message) {
            let answer: Deferred = open(message).unwrap();
            assert_eq!(answer.status, 200);
            self.add(&answer.body);
        } else if Kind::PollReplyV2.is_kind_of(message) {
            let mut reply: PollReply = v2::open(message).unwrap();
            self.take_variable_parts(&mut reply.standing);
            reply.next_round_ms = reply.next_round_ms.and(Some(0));
            self.messages.push(v2::seal(&reply));
        } else if Kind::UploadReplyV2.is_kind_of(message) {
            let mut reply: UploadReply = v2::open(message).unwrap();
            self.take_variable_parts(&mut reply.standing);
            self.messages.push(v2::seal(&reply));
        } else if Kind::ReceiptsV2.is_kind_of(message) {
            let mut page: v2::ReceiptPage = v2::open(message).unwrap();
            for receipt in &mut page.receipts {
                // That release skips this field.
                if let ("0.4.0", v2::Receipt::Winner { check, .. }) = (BUILD, receipt) {
                    *check = None;
                }
            }
            self.messages.push(v2::seal(&page));
        } else {
            self.messages.push(message.to_vec());
        }
    }

    fn take_variable_parts(&mut self, standing: &mut Standing) {
        self.witnesses.append(&mut standing.witnesses);
        (standing.store_ms, standing.node_ms, standing.latest_slot_ms) = (0, None, None);
        standing.dated_after_ms = None;
        // Both recorded releases skip this field.
        standing.has_arrived = None;
    }
}

/// The story's cloud, once it has given each recorded request a reply that means what it did then.
async fn replayed(story: Release, tuning: Tuning) -> Cloud {
    let cloud = Cloud::start(read_files(&story.path("store")).unwrap(), tuning, 8).await.unwrap();
    replay(story, &cloud).await;
    cloud
}

pub(super) async fn replay(story: Release, cloud: &Cloud) {
    // Each slot has a random nonce, so a witness from the recorded run would close this cloud.
    // A tablet returns the witnesses that it was given, and so must the replay.
    let (mut given_then, mut given_now) = (Vec::new(), Vec::<Witness>::new());
    let start = tokio::time::Instant::now();
    for exchange in story.recording() {
        tokio::time::sleep_until(start + exchange.sent_after).await;
        let mut request = exchange.request().unwrap();
        if exchange.path.ends_with("/poll") || exchange.path.ends_with("/upload") {
            let renewed = |message| with_witnesses(message, &given_then, &given_now);
            *request.body_mut() = messages(&exchange.request_body).flat_map(renewed).collect();
            assert_eq!(request.body().len(), exchange.request_body.len(), "{}", exchange.path);
        }
        let reply = cloud.send(request).await.unwrap();
        assert_eq!(reply.status(), exchange.status, "{}: {reply:?}", exchange.path);
        assert_eq!(reply.headers()["content-type"], exchange.reply_headers["content-type"]);
        if exchange.path.contains("/files") {
            assert_eq!(reply.body(), &exchange.reply_body, "{}", exchange.path);
            continue;
        }
        let (then, now) = (Meaning::of(&exchange.reply_body), Meaning::of(reply.body()));
        assert_eq!(now.messages, then.messages, "{}", exchange.path);
        assert_eq!(now.witnesses.len(), then.witnesses.len(), "{}", exchange.path);
        given_then.extend(then.witnesses);
        given_now.extend(now.witnesses);
    }
}

/// A request's `message`, with the witnesses that were given `now` in place of those of `then`.
fn with_witnesses(message: &[u8], then: &[Witness], now: &[Witness]) -> Vec<u8> {
    let renew = |witnesses: &mut [Witness]| {
        for witness in witnesses {
            if let Some(at) = then.iter().position(|given| given == witness) {
                witness.clone_from(&now[at]);
            }
        }
    };
    if let Ok(mut poll) = v2::open::<Poll>(message) {
        renew(&mut poll.witnesses);
        v2::seal(&poll)
    } else if let Ok(mut head) = v2::open::<UploadHead>(message)
        && !head.witnesses.is_empty()
    {
        renew(&mut head.witnesses);
        v2::seal(&head)
    } else {
        message.to_vec()
    }
}

#[test]
fn the_recordings_have_every_kind_of_message_that_0_3_0_added() {
    let kinds = recorded_kinds(&[RELEASE.recording(), LENT.recording()].concat());
    let added = (Kind::PollV2 as u8..=Kind::Heartbeat as u8).collect();
    assert!(kinds.is_superset(&added), "{kinds:?}");
}

#[tokio::test(start_paused = true)]
async fn an_old_tablet_syncs_with_todays_cloud() {
    let cloud = replayed(RELEASE, Tuning::default()).await;
    assert_eq!(feed(&cloud).await, Vec::from_iter(CONFIRMED.chain(PENDING)));
}

#[tokio::test(start_paused = true)]
async fn an_old_tablet_streams_its_backlog_to_todays_cloud() {
    let cloud = replayed(LENT, lent::tuning()).await;
    assert_eq!(feed_of(&cloud, "south").await, Vec::from_iter(lent::SHARED.chain(lent::BACKLOG)));
    assert_eq!(exported(&cloud, "south").await, lent::south_after_sync());
}
