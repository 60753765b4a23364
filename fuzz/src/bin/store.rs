//! Every object of a store: log slots, checkpoints, floors, editions, blobs and epochs.
#![no_main]

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use cellsync_fuzz::cloud::{Cloud, KEY};
use cellsync_fuzz::{Edit, edited, runtime};
use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};

const READS: [&str; 6] = ["", "/records/a", "/records/7", "/records/0", "/export", "/bundle"];

/// A store, and what each of the reads gives.
static SOUND: LazyLock<(InMemory, Vec<Option<Bytes>>)> = LazyLock::new(|| {
    runtime().block_on(async {
        let store = Arc::new(InMemory::new());
        let cloud = Cloud::start(store.clone()).await.unwrap();
        cloud.populate().await;
        let answers = read(&cloud).await;
        assert!(answers.iter().all(Option::is_some));
        (store.fork(), answers)
    })
});

/// Each answer, unless the node failed.
async fn read(cloud: &Cloud) -> Vec<Option<Bytes>> {
    let mut answers = Vec::new();
    for path in READS {
        let (status, body) = cloud.call(KEY, "GET", &format!("/v1/regions/r{path}"), vec![]).await;
        answers.push((!status.is_server_error()).then_some(body));
    }
    answers
}

async fn run(store: InMemory, target: u8, edits: &[Edit]) {
    let objects: Vec<_> = store.list(None).try_collect().await.unwrap();
    let path = &objects[usize::from(target) % objects.len()].location;
    let bytes = store.get(path).await.unwrap().bytes().await.unwrap();
    store.put(path, edited(&bytes, edits).into()).await.unwrap();

    let Ok(cloud) = Cloud::start(Arc::new(store)).await else { return };
    for (answer, sound) in read(&cloud).await.iter().zip(&SOUND.1) {
        assert!(answer.is_none() || answer == sound, "damage to {path} gives {answer:?}");
    }
    cloud.call(KEY, "GET", "/v1/verify", vec![]).await;
    cloud.call(KEY, "POST", "/v1/retrain", vec![]).await;
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Edit>)| {
    let store = SOUND.0.fork();
    runtime().block_on(run(store, input.0, &input.1));
});
