//! A restore that accepts loss gives up a slot that can't be read, and keeps those behind it.

use super::repairs::{Harm, harm};
use super::*;

/// The feed of `north`, read one capture at a time.
async fn feed_by_ones(node: &Member) -> Vec<String> {
    let (mut all, mut after) = (Vec::new(), String::new());
    loop {
        let page = node.get(&format!("/v1/regions/north/captures?limit=1&after={after}")).await;
        if page["captures"] == json!([]) {
            return all;
        }
        all.extend(ids(&page["captures"]));
        after = page["next"].as_str().unwrap().into();
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_writes_of_unreadable_slots_are_lost_and_a_tablet_sends_its_own_again() {
    let writes = ["t/1", "a", "t/2", "t/3", "b", "t/4"];
    for checkpoint_slots in [3, 64] {
        let sound = Cluster::new(Tuning { checkpoint_slots, ..Tuning::default() });
        let node = sound.start_idle().await;
        node.upsert("north", &["published"]).await;
        let (tablet, mut slots) = (Tablet::enroll(&node, "t", "north").await, Vec::new());
        node.region("north").await;
        for id in writes {
            match id.strip_prefix("t/") {
                Some(seq) => tablet.capture(&node, seq.parse().unwrap()).await,
                None => _ = node.upsert("north", &[id]).await,
            }
            slots.extend(sound.stored("regions/north/slots").await.into_keys().last());
        }
        wait(1).await;
        sound.kill(&node);

        let cases = [0..1, 1..2, 2..4, 4..5, 5..6].into_iter();
        for (lost, how) in cases
            .flat_map(|it| [Harm::Flip, Harm::Halving, Harm::Loss].map(|how| (it.clone(), how)))
        {
            let (cluster, case) =
                (sound.backup(), format!("{how:?} of {lost:?}, {checkpoint_slots}"));
            for slot in &slots[lost.clone()] {
                harm(&cluster, slot, how).await;
            }
            let node = cluster.start_idle().await;
            assert_eq!(node.ask("POST /v1/restore", json!({})).await.0, 409);
            let faults =
                node.ok("POST /v1/restore", json!({"accept_loss": true})).await["faults"].take();
            // A lost last slot leaves no trace.
            for slot in
                slots[lost.clone()].iter().filter(|_| !matches!((lost.end, how), (6, Harm::Loss)))
            {
                let number: u64 = slot.rsplit('/').next().unwrap().parse().unwrap();
                assert!(
                    faults.to_string().contains(&format!("its slot {number},")),
                    "{case}: {faults}"
                );
            }

            let node = cluster.start_idle().await;
            assert_eq!(node.get("/v1/verify").await["faults"], json!([]), "{case}");
            let mut kept = [&writes[..lost.start], &writes[lost.end..]].concat();
            let records = super::random::records(&node).await;
            assert_eq!(records.len(), kept.len() + 1, "{case}");
            assert!(kept.iter().all(|id| records.contains_key(*id)), "{case}: {records:?}");
            kept.retain(|id| id.starts_with("t/"));
            assert_eq!(feed_by_ones(&node).await, kept, "{case}");
            for seq in 1..=4 {
                tablet.capture(&node, seq).await;
            }
            let mut fed = feed_by_ones(&node).await;
            fed.sort();
            assert_eq!(fed, ["t/1", "t/2", "t/3", "t/4"], "{case}");
        }
    }
}
