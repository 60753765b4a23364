//! Random writes, backups and restores of any of those backups, held to a simple model.

use std::collections::BTreeMap;

use cellsync_cloud::ImportPart;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::model::{Model, Moment, Op};
use super::*;

const KEYS: u64 = 6;

/// One cloud through its restores, and the tablet that writes to it.
struct History {
    cluster: Cluster,
    node: Member,
    model: Model,
    tablet: Tablet,
    random: ChaCha8Rng,
    now: Moment,
    /// Whether it writes to a snapshot that has yet to be restored.
    is_early: bool,
    frames: BTreeMap<Moment, Vec<u8>>,
    /// Those of every store that it has had.
    versions: Vec<(Moment, u64)>,
    backups: Vec<(Cluster, Model)>,
}

impl History {
    async fn new(seed: u64) -> History {
        let tuning = Tuning { recent_requests: 2, checkpoint_slots: 8, ..Tuning::default() };
        let commit_bytes = if seed.is_multiple_of(2) { 1 } else { tuning.commit_bytes };
        let cluster = Cluster::new(Tuning { commit_bytes, ..tuning });
        let node = cluster.start_idle().await;
        for region in ["north", "south"] {
            node.ok(&format!("PUT /v1/regions/{region}"), json!({})).await;
        }
        let tablet = Tablet::enroll(&node, "t", "north").await;
        let (random, now) = (SeedableRng::seed_from_u64(seed), 0);
        let (model, frames, versions, backups) = Default::default();
        History {
            cluster,
            node,
            model,
            tablet,
            random,
            now,
            is_early: false,
            frames,
            versions,
            backups,
        }
    }

    fn note(&mut self, op: Op) {
        self.model.0.insert(self.now, op);
        self.now += 1;
    }

    async fn note_version(&mut self) {
        let version = self.node.region("north").await.0;
        let is_it = |op: &Op| matches!(op, Op::Version(known) if *known == version);
        if !self.model.0.values().any(is_it) {
            self.versions.push((self.now, version));
            self.note(Op::Version(version));
        }
        wait(1).await;
    }

    async fn write(&mut self) {
        let (node, state, now) = (self.node.clone(), self.model.state(), self.now);
        let key = self.random.random_range(0..KEYS).to_string();
        let (id, mode) = (format!("t/{key}"), ["share", "hold"][self.random.random_range(0..2)]);
        match self.random.random_range(0..60) {
            kind @ 0..16 => {
                // A tablet that is ahead of the store frees a key before it uses it again.
                if self.is_early {
                    self.upload(delete(&key), Op::TabletDelete(id.clone())).await;
                }
                let capture = add_with(&key, &self.now.to_string());
                match (kind, state.mode) {
                    (0..4, _) => self.upload(delete(&key), Op::TabletDelete(id)).await,
                    (_, "share") => self.upload(capture, Op::Capture(id)).await,
                    _ => self.upload(capture, Op::Hold(id)).await,
                }
            }
            16..24 => {
                node.ok(CHANGE, json!({"delete": [id]})).await;
                self.note(Op::Delete(id));
            }
            24..32 => self.upsert(id).await,
            32..35 => {
                let mut part = ImportPart::new();
                part.push(&id, &now.to_string(), &vector(&now.to_string()));
                let staged = node.send_bytes("POST /v1/regions/north/parts", part.finish()).await;
                let part = serde_json::from_slice::<Value>(staged.body()).unwrap()["part"].take();
                let import = json!({"parts": [part], "overwrite": true});
                node.ok("POST /v1/regions/north/import", import).await;
                self.note(Op::Upsert(id, now));
            }
            35..39 if state.records.contains_key(&id) => {
                node.ok(CHANGE, json!({"patch": [{"id": id, "payload": now}]})).await;
                self.note(Op::Patch(id));
            }
            35..44 => {
                node.promote_newest([&id]).await;
                if let Some(&payload) = state.held.get(&id) {
                    self.note(Op::Promote(id, payload));
                }
            }
            44..51 => self.roll_back().await,
            51..55 => {
                node.ok("PUT /v1/regions/north", json!({"captures": mode})).await;
                self.note(Op::Mode(mode));
            }
            55..57 => {
                node.ok("PUT /v1/collection", json!({"captures": mode})).await;
                if self.is_early || state.default_mode != mode {
                    self.note(Op::DefaultMode(mode));
                }
            }
            57..59 => self.assign(if state.assigned == "north" { "south" } else { "north" }).await,
            _ => {
                let cursor = node.get("/v1/regions/north/captures").await["next"].take();
                node.ok("POST /v1/regions/north/captures/ack", json!({"cursor": cursor})).await;
                self.assign("south").await;
                node.ok("DELETE /v1/regions/north", Value::Null).await;
                self.note(Op::DeleteRegion);
                self.note(Op::Mode(state.default_mode));
                match self.random.random_bool(0.5) {
                    true => self.upsert(id).await,
                    false => drop(node.ok("PUT /v1/regions/north", json!({})).await),
                }
            }
        }
        self.note_version().await;
    }

    async fn upload(&mut self, write: Write, op: Op) {
        let seq = self.frames.len() as u64 + 1;
        let first = (1 + u8::from(self.is_early), seq);
        let frame = self.tablet.new_frame(&self.node, first, &[write]).await;
        self.tablet.upload(&self.node, &[], std::slice::from_ref(&frame)).await;
        self.frames.insert(self.now, frame);
        self.note(op);
    }

    async fn upsert(&mut self, id: String) {
        let record = json!({"id": id, "vector": vector(&id), "payload": self.now});
        self.node.ok(CHANGE, json!({"upsert": [record]})).await;
        self.note(Op::Upsert(id, self.now));
    }

    async fn assign(&mut self, region: &'static str) {
        self.node.ok("PUT /v1/devices/t", json!({"regions": [region]})).await;
        if self.is_early || self.model.state().assigned != region {
            self.note(Op::Assign(region));
        }
    }

    async fn roll_back(&mut self) {
        let recent = &self.versions[self.versions.len().saturating_sub(30)..];
        let Some(&(to, version)) = recent.choose(&mut self.random) else { return };
        let rollback = json!({"version": version});
        let (status, answer) = self.node.ask("POST /v1/regions/north/rollback", rollback).await;
        assert_eq!(status, if self.model.can_roll_back(to) { 200 } else { 410 }, "{answer}");
        if status == 200 {
            self.note(Op::Rollback(to));
        }
    }

    async fn back_up(&mut self) {
        self.backups.push((self.cluster.backup_by_command(&self.node).await, self.model.clone()));
    }

    /// Goes back to any backup. The restore may be killed.
    async fn restore(&mut self) {
        let (backup, model) = self.backups.choose(&mut self.random).unwrap();
        let (copy, model) = (backup.backup(), model.clone());
        for _ in 0..self.random.random_range(0..3) {
            restore_until_killed(&copy, &self.cluster, self.random.random_range(0..25)).await;
        }
        let node = copy.start_idle().await;
        restore(&node, &self.cluster, false).await.unwrap();
        (self.model, self.cluster, self.node) = (model.restored_after(&self.model), copy, node);
        self.note_version().await;
    }
}

/// Kills the restore once it has made this many writes in turn, and says if it had ended by then.
pub async fn restore_until_killed(cluster: &Cluster, lost: &Cluster, writes: u64) -> bool {
    let node = cluster.start_idle().await;
    *node.link.write_delay.lock() = Duration::from_millis(100);
    let life = Duration::from_millis(100 * writes + 50);
    let has_ended = tokio::time::timeout(life, restore(&node, lost, false)).await.is_ok();
    cluster.kill(&node);
    has_ended
}

pub async fn records(node: &Member) -> BTreeMap<String, Value> {
    let export = node.send_bytes("GET /v1/regions/north/export", ()).await.into_body();
    let lines = str::from_utf8(&export).unwrap().lines();
    let records = lines.map(|line| serde_json::from_str::<Value>(line).unwrap());
    records
        .map(|record| (record["id"].as_str().unwrap().into(), record["payload"].clone()))
        .collect()
}

/// All that a client can learn of a copy of the store.
async fn observe(cluster: &Cluster) -> Value {
    observe_promoting(cluster, async |node, ids| _ = node.promote_newest(ids).await).await
}

async fn observe_promoting(
    cluster: &Cluster,
    promote: impl AsyncFn(&Member, Vec<String>),
) -> Value {
    let node = cluster.backup().start_idle().await;
    let (before, ids) = (records(&node).await, (0..KEYS).map(|key| format!("t/{key}")));
    promote(&node, ids.collect()).await;
    json!({
        "records": before,
        "once promoted": records(&node).await,
        "feed": node.captured("north").await,
        "settings": [
            node.get("/v1/regions/north").await["captures"],
            node.get("/v1/collection").await["captures"],
            node.get("/v1/devices/t").await["regions"],
        ],
    })
}

async fn restore_five_times(mut history: History, seed: u64) {
    for round in 0..5 {
        for step in 0..14 {
            history.write().await;
            if (round, step) == (0, 4) || history.random.random_bool(0.07) {
                history.back_up().await;
            }
        }
        history.restore().await;
        let (found, expected) = (observe(&history.cluster).await, history.model.state().to_json());
        assert_eq!(found, expected, "seed {seed}, round {round}: {:?}", history.model);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_store_has_its_backup_and_all_that_is_carried_over_whatever_came_before() {
    for seed in 0..40 {
        restore_five_times(History::new(seed).await, seed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_was_sent_some_lost_writes_again_gets_the_rest() {
    for seed in 0..60 {
        let mut history = History::new(seed).await;
        for _ in 0..8 {
            history.write().await;
        }
        let (snapshot, model, taken) =
            (history.cluster.backup(), history.model.clone(), history.now);
        for _ in 0..20 {
            history.write().await;
        }
        let frames = history.frames.range(taken..).map(|(_, frame)| frame.clone());
        let frames = Vec::from_iter(frames.take(history.random.random_range(1..8)));
        history.tablet.upload(&snapshot.start_idle().await, &[], &frames).await;
        for _ in 0..2 {
            restore_until_killed(&snapshot, &history.cluster, history.random.random_range(0..25))
                .await;
        }
        restore(&snapshot.start_idle().await, &history.cluster, false).await.unwrap();
        let model = model.restored_after(&history.model);
        assert_eq!(observe(&snapshot).await, model.state().to_json(), "seed {seed}: {model:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn each_restore_after_a_lost_store_that_has_run_on_carries_over_the_rest() {
    for seed in 0..30 {
        let mut history = History::new(seed).await;
        for _ in 0..8 {
            history.write().await;
        }
        let (copy, mut model) = (history.cluster.backup(), history.model.clone());
        for round in 0..4 {
            for _ in 0..8 {
                history.write().await;
            }
            if history.random.random_bool(0.5) {
                history.roll_back().await;
                history.note_version().await;
            }
            restore_until_killed(&copy, &history.cluster, history.random.random_range(0..25)).await;
            restore(&copy.start_idle().await, &history.cluster, false).await.unwrap();
            model = model.restored_after(&history.model);
            let expected = model.state().to_json();
            assert_eq!(observe(&copy).await, expected, "seed {seed}, round {round}: {model:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_is_killed_after_any_write_comes_to_the_same() {
    for seed in 0..2 {
        let mut history = History::new(seed).await;
        for step in 0..40 {
            history.write().await;
            if step == 15 {
                history.backups.push((history.cluster.backup(), history.model.clone()));
            }
        }
        let (backup, model) = &history.backups[0];
        let expected = model.restored_after(&history.model).state().to_json();
        for writes in 0.. {
            let copy = backup.backup();
            let has_ended = restore_until_killed(&copy, &history.cluster, writes).await;
            restore(&copy.start_idle().await, &history.cluster, false).await.unwrap();
            assert_eq!(observe(&copy).await, expected, "seed {seed}, {writes} writes");
            if has_ended {
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_snapshot_takes_before_it_is_restored_comes_after_all_that_is_carried_over() {
    for seed in 0..200_u64 {
        let mut history = History::new(seed).await;
        for step in 0..24 {
            history.write().await;
            if step == 9 {
                history.backups.push((history.cluster.backup(), history.model.clone()));
            }
        }
        let (backup, model) = history.backups.pop().unwrap();
        // In the model, a rollback to one of the backup's versions would undo the lost deletes too.
        history.versions.clear();
        (history.node, history.is_early) = (backup.start_idle().await, true);
        let lost = std::mem::replace(&mut history.cluster, backup);
        let lost_model = std::mem::replace(&mut history.model, model);
        if seed.is_multiple_of(3) {
            history.node.ok("POST /v1/restore", json!({"accept_loss": true})).await;
        }
        for _ in 0..4 {
            history.write().await;
        }
        restore(&history.node, &lost, false).await.unwrap();
        let model = history.model.restored_after(&lost_model);
        // The feed may end with an older capture of a live one's id.
        let promote = async |node: &Member, ids| _ = node.promote_at_every_cursor(ids).await;
        let (mut found, mut expected) =
            (observe_promoting(&history.cluster, promote).await, model.state().to_json());
        // Its feed is in the order of arrival.
        _ = (found["feed"].take(), expected["feed"].take());
        assert_eq!(found, expected, "seed {seed}: {model:?}");
    }
}
