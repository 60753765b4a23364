//! Random writes, sent in random pieces and orders, against what their timestamps alone say.

use std::collections::BTreeMap;

use cellsync_cloud::Tuning;
use cellsync_protocol::v2::{Timestamp, Write};
use futures::future::join_all;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::device::*;
use crate::rig::{Cluster, Member};

const REGIONS: [&str; 2] = ["north", "south"];
const KEYS: [&str; 5] = ["a", "b", "c", "d", "e"];

struct Stream {
    number: u16,
    /// There is none for a stream of deletes that go to every region.
    home: Option<&'static str>,
    writes: Vec<Write>,
}

impl Stream {
    /// Streams with a home mix adds and deletes, as converted ones do. Times often tie across streams.
    fn random(number: u16, rng: &mut ChaCha8Rng) -> Stream {
        let (home, mut time) = (REGIONS.get(rng.random_range(0..3)).copied(), 0);
        let write = |_| {
            time += rng.random_range(1..4);
            let key = KEYS[rng.random_range(0..KEYS.len())];
            let payload = Some(json!([number, time]).to_string());
            let is_add = home.is_some() && rng.random_ratio(4, 5);
            Write { key: key.into(), time, payload: payload.filter(|_| is_add) }
        };
        Stream {
            number,
            home,
            writes: (0..if home.is_some() { 10 } else { 5 }).map(write).collect(),
        }
    }

    /// Frames that cover every write once or more, each with the region to send it to.
    fn frames(&self, rng: &mut ChaCha8Rng) -> Vec<(&'static str, Vec<u8>)> {
        let (mut frames, mut covered) = (Vec::new(), 0);
        while covered < self.writes.len() {
            let start = covered - rng.random_range(0..=covered.min(3));
            covered = self.writes.len().min(covered + rng.random_range(1..4));
            let (first, writes) = ((self.number, start as u64 + 1), &self.writes[start..covered]);
            frames.push(match self.home {
                Some(region) => (region, home(first, writes)),
                None => (REGIONS[rng.random_range(0..2)], everywhere(first, writes)),
            });
        }
        frames
    }
}

/// Checks a region's records and its feed against the writes that belong there.
async fn check(node: &Member, region: &str, streams: &[Stream], seed: u64) {
    let (mut winners, mut adds) = (BTreeMap::new(), Vec::new());
    for it in streams.iter().filter(|stream| stream.home.is_none_or(|home| home == region)) {
        for Write { key, time, payload } in &it.writes {
            winners
                .insert((&**key, Timestamp::of_device(*time, stream(it.number))), payload.clone());
            adds.extend(payload.clone());
        }
    }
    for key in KEYS {
        let winner =
            winners.iter().rfind(|((other, _), _)| *other == key).and_then(|it| it.1.as_ref());
        let expected = winner.map_or(Value::Null, |json| serde_json::from_str(json).unwrap());
        assert_eq!(payload(node, region, &format!("t/{key}")).await, expected, "seed {seed}");
    }
    let feed = node.get(&format!("/v1/regions/{region}/captures")).await["captures"].take();
    let mut fed =
        Vec::from_iter(feed.as_array().unwrap().iter().map(|it| it["payload"].to_string()));
    fed.sort();
    adds.sort();
    assert_eq!(fed, adds, "seed {seed}");
}

#[tokio::test(start_paused = true)]
async fn records_and_feeds_do_not_depend_on_the_order_in_which_writes_arrive() {
    for seed in 0..30 {
        // Each set of writes is sent in three ways.
        let mut rng = ChaCha8Rng::seed_from_u64(seed / 3);
        let streams = Vec::from_iter((1..=7).map(|number| Stream::random(number, &mut rng)));
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let retention = Tuning::default().retention;
        let cluster = Cluster::new(Tuning { retention, ..Tuning::tiny() });
        let nodes = [cluster.start().await, cluster.start().await];
        nodes[0].ok("PUT /v1/regions/north", json!({})).await;
        let device = Device::enroll(&nodes[0], "north").await.move_to(&nodes[0], "south").await;

        let mut frames = Vec::from_iter(streams.iter().flat_map(|stream| stream.frames(&mut rng)));
        frames.extend_from_within(..frames.len() / 3);
        frames.shuffle(&mut rng);
        let uploads = Vec::from_iter(frames.chunk_by(|a, b| a.0 == b.0));
        for at_once in uploads.chunks(3) {
            let send = |upload: &&[(&str, Vec<u8>)]| {
                let (device, node) = (device.at(upload[0].0), &nodes[rng.random_range(0..2)]);
                let frames = Vec::from_iter(upload.iter().map(|(_, frame)| frame.clone()));
                async move { device.upload(node, &frames).await }
            };
            join_all(at_once.iter().map(send)).await;
            if rng.random_ratio(1, 4) {
                nodes[0].region(REGIONS[rng.random_range(0..2)]).await;
            }
        }

        let questions = Vec::from_iter(streams.iter().map(|stream| (stream.number, stream.home)));
        let all = Vec::from_iter(streams.iter().map(|it| [(1, it.writes.len() as u64)]));
        assert_eq!(
            logged(&device.ask(&nodes[0], &survey(&questions), &[]).await),
            all,
            "seed {seed}"
        );
        for region in REGIONS {
            check(&nodes[1], region, &streams, seed).await;
        }
        nodes.iter().for_each(|node| cluster.kill(node));
    }
}
