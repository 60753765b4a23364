//! Photos and manuals, between tablets and the office.

mod cache;
mod office;
mod outgoing;
mod priority;
mod small_disks;
mod unsent;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::http::Request;
use bytes::Bytes;
use cellsync::{FileName, Status, SyncOptions};
use object_store::memory::InMemory;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tower::ServiceExt;

use crate::site::*;

fn photo(seed: u64, bytes: usize) -> Vec<u8> {
    let mut photo = vec![0; bytes];
    ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut photo);
    photo
}

fn name_of(bytes: &[u8]) -> String {
    FileName::of(bytes).to_string()
}

fn cached(name: &str) -> PathBuf {
    format!("/tablet/files/cache/{name}").into()
}

fn is_about_files<B>(request: &Request<B>) -> bool {
    request.uri().path().contains("/files")
}

/// A site whose node keeps files, and their store.
async fn site_with_files(captures: &str) -> (Site, Arc<InMemory>) {
    let (site, store) = (Site::new(captures).await, Arc::new(InMemory::new()));
    site.keep_files_in(store.clone(), true);
    (site, store)
}

impl Site {
    async fn ask_as(&self, key: &str, line: &str, body: impl Into<Bytes>) -> (u16, Bytes) {
        let (method, path) = line.split_once(' ').unwrap();
        let request = Request::builder().method(method).uri(path);
        let request = request.header("authorization", format!("Bearer {key}"));
        let request = request.body(axum::body::Body::from(body.into())).unwrap();
        let Ok(reply) = self.router().oneshot(request).await;
        (
            reply.status().as_u16(),
            axum::body::to_bytes(reply.into_body(), usize::MAX).await.unwrap(),
        )
    }

    async fn ask_json(&self, line: &str, body: impl Into<Bytes>) -> Value {
        let (status, answer) = self.ask_as(ADMIN_KEY, line, body).await;
        assert_eq!(status, 200, "{line}: {answer:?}");
        serde_json::from_slice(&answer).unwrap()
    }

    async fn put_file(&self, region: &str, bytes: &[u8]) -> String {
        let line = format!("POST /v1/regions/{region}/files");
        self.ask_json(&line, bytes.to_vec()).await["name"].as_str().unwrap().into()
    }

    async fn file(&self, region: &str, name: &str) -> Option<Vec<u8>> {
        match self.ask_as(ADMIN_KEY, &format!("GET /v1/regions/{region}/files/{name}"), "").await {
            (200, bytes) => Some(bytes.into()),
            (404, _) => None,
            other => panic!("{other:?}"),
        }
    }

    async fn share(&self, region: &str, names: &[&str]) -> Value {
        let line = format!("POST /v1/regions/{region}/files/share");
        self.ask_json(&line, json!({"names": names}).to_string()).await
    }

    /// A tablet beside `t`, with a disk and a link of its own.
    async fn other_tablet(&self, name: &str, regions: &[&str]) -> Tablet {
        let options = cellsync::Options::synced("https://a", self.token(name, regions).await);
        Tablet::on(cellsync_host::MemoryDisk::new(2), self.link(), options)
    }
}

impl Tablet {
    async fn try_sync_files(&self, timeout: Duration) -> cellsync::Result<Status> {
        self.engine.sync_files(SyncOptions::within(timeout)).await
    }

    async fn sync_files(&self) -> Status {
        let status = self.try_sync_files(60 * MINUTE).await.unwrap();
        assert_eq!((status.pending, status.pending_files), (0, 0));
        status
    }

    async fn fetch(&self, name: &str) -> Option<Vec<u8>> {
        self.engine.want_files(&[name]).unwrap();
        self.sync_files().await;
        self.engine.file(name).unwrap()
    }

    fn run_with_files(&self) -> tokio::task::JoinHandle<()> {
        let engine = self.engine.clone();
        tokio::spawn(async move {
            let files = engine.move_files_forever();
            tokio::join!(engine.upload_forever(), engine.download_forever(), files);
        })
    }

    fn file_requests(&self) -> usize {
        self.link.requests.lock().iter().filter(|(_, url)| url.contains("/files")).count()
    }

    /// What the files under `files/FOLDER` take.
    fn bytes_in(&self, folder: &str) -> u64 {
        let (files, folder) = (self.disk.files(), format!("/tablet/files/{folder}"));
        files.iter().filter(|(path, _)| path.starts_with(&folder)).map(|(_, size)| size).sum()
    }
}
