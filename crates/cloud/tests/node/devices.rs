//! Moving and wiping tablets, and what the status says of them.

use axum::http::Response;
use bytes::Bytes;
use cellsync_cloud::Tuning;
use cellsync_protocol::v2::{Health, Poll, seal};
use cellsync_protocol::{Token, WipeOrder, routes};
use serde_json::{Value, json};

use crate::rig::*;
use crate::sync::step;

/// Syncs, and polls once more to say so.
async fn catch_up(tablet: &Tablet, node: &Member) {
    let health = Health { free_bytes: 1 << 30, ..Health::default() };
    let mut poll = Poll { health, ..Poll::default() };
    step(tablet, node, &mut poll).await;
    tablet.poll(node, &poll).await.unwrap();
    wait(1).await;
}

async fn poll_with(tablet: &Tablet, node: &Member, header: &str, value: &str) -> Response<Bytes> {
    let request = node.with_key(&tablet.token).request(&format!("POST {}", routes::poll("north")));
    node.send(request.header(header, value).body(seal(&Poll::default()).into()).unwrap()).await
}

pub async fn is_ordered_to_wipe(tablet: &Tablet, node: &Member) -> bool {
    let line = format!("POST {}", routes::poll("north"));
    let answer = node.with_key(&tablet.token).send_bytes(&line, seal(&Poll::default())).await;
    cellsync_protocol::open::<WipeOrder>(answer.body()).is_ok()
}

async fn replace(node: &Member, old: &Tablet) -> Tablet {
    let body = json!({"devices": [{"name": "t", "replace": true}]});
    let token = node.ok("POST /v1/devices", body).await["tokens"][0].as_str().unwrap().into();
    Tablet { token, ..old.clone() }
}

/// The condition and reason of the device `t`, on which its own line and the status agree.
async fn condition(node: &Member) -> String {
    let line = node.get("/v1/devices/t").await;
    assert_eq!(node.get("/v1/status").await["devices"][0], line);
    format!("{}: {}", line["condition"].as_str().unwrap(), line["reason"].as_str().unwrap())
}

#[tokio::test(start_paused = true)]
async fn a_tablet_is_moved_only_to_regions_that_exist_or_are_its_own() {
    let node = Cluster::lone().await;
    node.upsert("big", &["a"]).await;
    node.hold("gone").await;
    node.ok("DELETE /v1/regions/gone", Value::Null).await;
    let tablet = Tablet::enroll(&node, "t", "unwritten").await;
    for regions in [json!(["Big"]), json!(["big", "Big"]), json!(["gone"])] {
        let replacement = json!({"devices": [{"name": "t", "regions": regions, "replace": true}]});
        assert_eq!(node.ask("PUT /v1/devices/t", json!({"regions": regions})).await.0, 404);
        assert_eq!(node.ask("POST /v1/devices", replacement).await.0, 404);
    }
    assert_eq!(tablet.poll(&node, &Poll::default()).await.unwrap().standing.regions, ["unwritten"]);
    node.ok("PUT /v1/devices/t", json!({"regions": ["big", "unwritten"]})).await;

    node.ok("DELETE /v1/devices/t", Value::Null).await;
    let again = json!({"devices": [{"name": "t", "regions": ["Big"]}]});
    assert_eq!(node.ask("POST /v1/devices", again).await.0, 404);
}

#[tokio::test(start_paused = true)]
async fn a_tablet_is_in_step_only_while_its_token_works_and_it_has_the_newest_version() {
    let cluster = Cluster::new(Tuning::default());
    let (polled, asked) = (cluster.start().await, cluster.start().await);
    polled.upsert("north", &["a"]).await;
    let old = Tablet::enroll(&polled, "t", "north").await;
    catch_up(&old, &polled).await;
    assert_eq!(condition(&asked).await, "in_step: ");
    for n in 0..8 {
        polled.upsert("north", &[&n.to_string()]).await;
    }
    wait(30).await;
    assert!(condition(&asked).await.starts_with("behind: 8 versions behind in north"));

    catch_up(&old, &polled).await;
    let new = replace(&polled, &old).await;
    assert!(condition(&asked).await.starts_with("refused: its token was replaced"));
    assert_eq!(old.poll(&polled, &Poll::default()).await, Err(401));
    assert_eq!(condition(&asked).await, "refused: polls with the token that was replaced");
    let page = asked.send_bytes("GET /fleet?condition=refused", ()).await.into_body();
    assert!(str::from_utf8(&page).unwrap().contains("polls with the token that was replaced"));

    catch_up(&new, &polled).await;
    assert_eq!(old.poll(&polled, &Poll::default()).await, Err(401));
    assert_eq!(condition(&asked).await, "in_step: ");
}

#[tokio::test(start_paused = true)]
async fn only_a_token_that_was_revoked_with_wipe_is_ordered_to() {
    let cluster = Cluster::new(Tuning::tiny());
    let (one, other) = (cluster.start().await, cluster.start().await);
    let lost = Tablet::enroll(&one, "t", "north").await;
    catch_up(&lost, &one).await;
    assert_eq!(one.ask("DELETE /v1/devices/t?wipe=yes", Value::Null).await.0, 400);
    one.ok("DELETE /v1/devices/t", Value::Null).await;
    assert!(!is_ordered_to_wipe(&lost, &other).await);

    wait(1).await;
    one.ok("DELETE /v1/devices/t?wipe=true", Value::Null).await;
    assert_eq!(condition(&one).await, "revoked: will be wiped at its next contact");
    assert!(is_ordered_to_wipe(&lost, &other).await);
    assert_eq!(condition(&one).await, "revoked: was sent the order to wipe");
    assert_eq!(lost.send(&other, Tablet::body(&[1], &[])).await.status(), 401);

    // The order outlasts the name's later tokens, and a start from a checkpoint.
    let mut heir = lost.clone();
    for _ in 0..8 {
        heir = replace(&one, &heir).await;
    }
    let fresh = cluster.start_idle().await;
    assert!(is_ordered_to_wipe(&lost, &fresh).await && !is_ordered_to_wipe(&heir, &fresh).await);
}

#[tokio::test(start_paused = true)]
async fn two_tablets_with_one_token_get_a_warning_until_it_is_replaced() {
    let cluster = Cluster::new(Tuning::default());
    let nodes = [cluster.start().await, cluster.start().await];
    let tablet = Tablet::enroll(&nodes[0], "t", "north").await;
    let warnings = async || nodes[0].get("/v1/status").await["warnings"].to_string();
    for (at, session) in ["a.1", "a.2", "b.3", "a.4"].into_iter().enumerate() {
        assert_eq!(warnings().await, "[]");
        poll_with(&tablet, &nodes[at % 2], routes::SESSION_HEADER, session).await;
    }
    assert!(warnings().await.contains("share the token of t."));
    replace(&nodes[0], &tablet).await;
    assert_eq!(warnings().await, "[]");
}

#[tokio::test(start_paused = true)]
async fn a_wipe_reaches_every_earlier_token_and_the_status_speaks_of_the_last() {
    let cluster = Cluster::new(Tuning::tiny());
    let node = cluster.start().await;
    let mut tablets = vec![Tablet::enroll(&node, "t", "north").await];
    for at in 0..7 {
        tablets.push(replace(&node, &tablets[at]).await);
    }
    let last = tablets.pop().unwrap();
    catch_up(&last, &node).await;
    node.ok("DELETE /v1/devices/t?wipe=true", Value::Null).await;
    let fresh = cluster.start().await;
    for earlier in &tablets {
        assert!(is_ordered_to_wipe(earlier, &fresh).await);
    }
    assert!(condition(&node).await.starts_with("revoked: will be wiped at its next contact; only"));
    for tablet in [&last, &tablets[0]] {
        wait(30).await;
        assert!(is_ordered_to_wipe(tablet, &fresh).await);
        assert_eq!(condition(&node).await, "revoked: was sent the order to wipe");
    }
}

#[tokio::test(start_paused = true)]
async fn a_wipe_reaches_a_token_that_an_older_release_forgot() {
    let node = Cluster::lone().await;
    let tablet = Tablet::enroll(&node, "t", "north").await;
    // The cloud has no trace of such a token, so any secret stands for one.
    let mut token: Token = tablet.token.parse().unwrap();
    token.secret = [7; 32];
    let forgotten = Tablet { token: token.expose(), ..tablet.clone() };
    token.collection.id += 1;
    let strangers = Tablet { token: token.expose(), ..tablet.clone() };
    assert!(!is_ordered_to_wipe(&forgotten, &node).await);
    node.ok("DELETE /v1/devices/t?wipe=true", Value::Null).await;
    let heir = replace(&node, &tablet).await;
    // One of this release's that it doesn't know was issued after the backup that it now runs on.
    let mut later: Token = heir.token.parse().unwrap();
    later.secret[0] ^= 1;
    let mut of_0_3 = later.clone();
    of_0_3.secret[..28].fill(7);
    let [later, of_0_3] = [later, of_0_3].map(|it| Tablet { token: it.expose(), ..tablet.clone() });
    assert!(!is_ordered_to_wipe(&of_0_3, &node).await);
    assert!(is_ordered_to_wipe(&forgotten, &node).await);
    assert!(
        !is_ordered_to_wipe(&strangers, &node).await && !is_ordered_to_wipe(&later, &node).await
    );
    heir.poll(&node, &Poll::default()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_backups_wipe_spares_the_tablet_that_has_got_its_name_since() {
    for is_from_before_0_2 in [false, true] {
        let lost = Cluster::new(Tuning::default());
        let node = lost.start().await;
        let stolen = Tablet::enroll(&node, "t", "north").await;
        node.ok("DELETE /v1/devices/t?wipe=true", Value::Null).await;
        let restored = lost.backup().start_idle().await;
        let mut token: Token = replace(&node, &stolen).await.token.parse().unwrap();
        if is_from_before_0_2 {
            // Such a token has no mark.
            token.secret = [7; 32];
        }
        let heir = Tablet { token: token.expose(), ..stolen.clone() };
        if !is_from_before_0_2 {
            assert!(!is_ordered_to_wipe(&heir, &restored).await, "it is wiped before the restore");
        }
        restored.ok("POST /v1/restore", json!({"accept_loss": true})).await;
        assert!(!is_ordered_to_wipe(&heir, &restored).await);
        assert!(is_ordered_to_wipe(&stolen, &restored).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_wipe_after_a_lossy_restore_reaches_the_lost_tokens_that_no_wipe_had_preceded() {
    for is_name_in_backup in [true, false] {
        let lost = Cluster::new(Tuning::default());
        let node = lost.start().await;
        let first = Tablet::enroll(&node, if is_name_in_backup { "t" } else { "u" }, "north").await;
        let restored = lost.backup().start_idle().await;
        let stolen = match is_name_in_backup {
            true => replace(&node, &first).await,
            false => Tablet::enroll(&node, "t", "north").await,
        };
        node.ok("DELETE /v1/devices/t?wipe=true", Value::Null).await;
        let heir = replace(&node, &stolen).await;

        restored.ok("POST /v1/restore", json!({"accept_loss": true})).await;
        if !is_name_in_backup {
            Tablet::enroll(&restored, "t", "north").await;
        }
        assert!(!is_ordered_to_wipe(&stolen, &restored).await);
        for _ in 0..2 {
            restored.ok("DELETE /v1/devices/t?wipe=true", Value::Null).await;
        }
        let renewed = replace(&restored, &heir).await;
        assert!(
            is_ordered_to_wipe(&stolen, &restored).await,
            "the stolen tablet keeps its records"
        );
        assert!(!is_ordered_to_wipe(&heir, &restored).await);
        renewed.poll(&restored, &Poll::default()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_wipe_that_changes_nothing_after_a_lossy_restore_says_so() {
    let (lost, wipe) = (Cluster::new(Tuning::default()), "DELETE /v1/devices/t?wipe=true");
    let node = lost.start().await;
    let first = Tablet::enroll(&node, "t", "north").await;
    for _ in 0..2 {
        assert_eq!(node.ok(wipe, Value::Null).await, json!({"wipe": true}));
    }
    let restored = lost.backup().start_idle().await;
    let stolen = replace(&node, &first).await;

    restored.ok("POST /v1/restore", json!({"accept_loss": true})).await;
    let answer = restored.ok(wipe, Value::Null).await;
    assert!(answer["warning"].as_str().is_some_and(|it| it.contains("enrol")), "{answer}");
    replace(&restored, &first).await;
    assert_eq!(restored.ok(wipe, Value::Null).await, json!({"wipe": true}));
    assert!(is_ordered_to_wipe(&stolen, &restored).await);
}

#[tokio::test(start_paused = true)]
async fn a_wipe_reaches_more_tokens_of_one_name_than_the_status_remembers() {
    let node = Cluster::lone().await;
    let mut tablets = vec![Tablet::enroll(&node, "t", "north").await];
    for at in 0..9 {
        tablets.push(replace(&node, &tablets[at]).await);
    }
    node.ok("DELETE /v1/devices/t?wipe=true", Value::Null).await;
    for tablet in &tablets {
        assert!(condition(&node).await.starts_with("revoked: will be wiped at its next contact"));
        wait(1).await;
        assert!(is_ordered_to_wipe(tablet, &node).await);
    }
    assert_eq!(condition(&node).await, "revoked: was sent the order to wipe");
}

#[tokio::test(start_paused = true)]
async fn a_region_that_only_tablets_have_so_far_cannot_be_spelt_in_another_case() {
    let node = Cluster::lone().await;
    node.upsert("other", &["a"]).await;
    let enrol = async |regions: [&str; 2], name: &str| {
        node.ask("POST /v1/devices", json!({"devices": [{"name": name, "regions": regions}]}))
            .await
            .0
    };
    assert_eq!(enrol(["north", "other"], "s").await, 200);
    assert_eq!(enrol(["North", "other"], "t").await, 409);
    assert_eq!(enrol(["south", "South"], "t").await, 409);
    assert_eq!(node.ask("POST /v1/regions/NORTH/changes", upserts(&["a"])).await.0, 409);
    node.upsert("north", &["a"]).await;
}
