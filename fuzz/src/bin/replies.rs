//! What a whole device takes in: its token, a bundle, the replies of a sync and its replica's files.
#![no_main]

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::Router;
use axum::http::{Request, Response};
use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bytes::Bytes;
use cellsync::{Body, Capture, Engine, Options, Search, SyncOptions, Transport};
use cellsync_fuzz::cloud::{Cloud, answer};
use cellsync_fuzz::{Edit, edit_file, resealed, runtime, vector};
use cellsync_host::{Host, MemoryDisk};
use cellsync_protocol::sealed_len;
use cellsync_replica::Bundle;
use futures::StreamExt;
use object_store::memory::InMemory;
use serde_json::json;

/// More than the messages of a run.
const MESSAGES: u8 = 48;

/// A store, a token and a bundle.
static SOUND: LazyLock<(InMemory, String, Bytes)> = LazyLock::new(|| {
    runtime().block_on(async {
        let store = Arc::new(InMemory::new());
        let cloud = Cloud::start(store.clone()).await.unwrap();
        let token = cloud.populate().await;
        let bundle = cloud.admin("GET", "regions/r/bundle", "").await;
        cloud.admin("POST", "regions/r/changes", json!({"delete": ["1"]})).await;
        cloud.admin("GET", "regions/r", "").await;
        (store.fork(), token, bundle)
    })
});

/// Edits one message of all that pass.
#[derive(Debug)]
struct Meddler {
    node: Router,
    messages_to_go: AtomicU8,
    edits: Vec<Edit>,
}

impl Meddler {
    fn pass(&self, mut bytes: &[u8]) -> Vec<u8> {
        let mut passed = Vec::new();
        while let Some((message, rest)) =
            sealed_len(bytes).ok().and_then(|len| bytes.split_at_checked(len))
        {
            let is_due = self.messages_to_go.fetch_sub(1, Relaxed) == 0;
            passed.extend(resealed(message, if is_due { &self.edits } else { &[] }));
            bytes = rest;
        }
        [&passed, bytes].concat()
    }
}

#[async_trait::async_trait]
impl Transport for Meddler {
    async fn send(&self, request: Request<Bytes>) -> io::Result<Response<Body>> {
        // With no time passing, a sync that goes round in circles would never time out.
        tokio::time::sleep(Duration::from_millis(100)).await;
        let reply = answer(&self.node, request.map(Into::into)).await;
        Ok(reply.map(|body| futures::stream::iter([Ok(self.pass(&body).into())]).boxed()))
    }
}

async fn exercise(engine: &Engine, number: usize) {
    _ = engine.add(&[Capture::new(&vector(number))]);
    _ = engine.sync(SyncOptions::within(Duration::from_secs(5))).await;
    engine.search(Search::new(&vec![1.; engine.collection().dim], 100)).unwrap();
}

async fn run(target: u8, edits: Vec<Edit>) {
    let (store, token, bundle) = &*SOUND;
    let cloud = Cloud::start(Arc::new(store.fork())).await.unwrap();
    let link =
        Arc::new(Meddler { node: cloud.router.clone(), messages_to_go: target.into(), edits });
    let token = URL_SAFE_NO_PAD.encode(link.pass(&URL_SAFE_NO_PAD.decode(token).unwrap()));
    let (disk, options) = (MemoryDisk::new(0), Options::synced("https://node", token));
    let open = |seed| {
        Engine::open(Host::simulated(disk.clone(), seed), link.clone(), Path::new("/d"), &options)
    };

    let Ok(engine) = open(1) else { return };
    if let Ok(bundle) = Bundle::open(link.pass(bundle).into()) {
        _ = engine.seed(&bundle).await;
    }
    exercise(&engine, 100).await;
    disk.restart();
    if target >= MESSAGES {
        edit_file(&disk, target, &link.edits);
    }
    if let Ok(engine) = open(2) {
        exercise(&engine, 101).await;
    }
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Edit>)| {
    LazyLock::force(&SOUND);
    runtime().block_on(run(input.0 % (2 * MESSAGES), input.1));
});
