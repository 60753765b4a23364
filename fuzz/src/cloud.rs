//! A cloud of one node, in memory.

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::http::{Request, Response, StatusCode};
use bytes::Bytes;
use cellsync_cloud::{ImportPart, NoPeers, Node, NodeParts, Tuning};
use cellsync_host::{Host, MemoryDisk};
use object_store::memory::InMemory;
use serde_json::{Value, json};
use tower::ServiceExt;

use crate::{DIM, vector};

/// The admin key.
pub const KEY: &str = "the-admin-key-of-a-fuzz-run";

/// The node is killed when this is dropped.
pub struct Cloud {
    node: Node,
    /// Its HTTP interface.
    pub router: Router,
}

impl Cloud {
    /// Starts a node on `store`.
    pub async fn start(store: Arc<InMemory>) -> cellsync_cloud::Result<Cloud> {
        let parts = NodeParts {
            store,
            host: Host::simulated(MemoryDisk::new(0), 0),
            cache: "/cache".into(),
            url: "https://node".into(),
            admin_key: KEY.parse().unwrap(),
            peers: Arc::new(NoPeers),
            first_captures: cellsync_cloud::api::CaptureMode::Share,
            tuning: Tuning::tiny(),
        };
        Node::start(parts).await.map(|node| Cloud { router: node.router(), node })
    }

    /// Makes a request. A path that no client could send counts as refused.
    pub async fn call(
        &self,
        key: &str,
        method: &str,
        path: &str,
        body: Vec<u8>,
    ) -> (StatusCode, Bytes) {
        let request = Request::builder().method(method).uri(path);
        let request = request.header("authorization", format!("Bearer {key}")).body(body.into());
        let Ok(request) = request else { return (StatusCode::BAD_REQUEST, Bytes::new()) };
        let reply = answer(&self.router, request).await;
        (reply.status(), reply.into_body())
    }

    /// Makes an admin request that must succeed.
    pub async fn admin(&self, method: &str, path: &str, body: impl ToString) -> Bytes {
        let (status, body) =
            self.call(KEY, method, &format!("/v1/{path}"), body.to_string().into()).await;
        assert!(status.is_success(), "{path}: {body:?}");
        body
    }

    /// Gives the region `r` a history of an import, a retrain and a change. Returns the token of its
    /// device `t`.
    pub async fn populate(&self) -> String {
        self.admin("PUT", "collection", json!({"dim": DIM})).await;
        let enrolment = json!({"devices": [{"name": "t", "regions": ["r"]}]});
        let tokens: Value =
            serde_json::from_slice(&self.admin("POST", "devices", enrolment).await).unwrap();
        let mut part = ImportPart::new();
        (0..60).for_each(|number| part.push(&number.to_string(), "{}", &vector(number)));
        let (_, staged) = self.call(KEY, "POST", "/v1/regions/r/parts", part.finish()).await;
        let staged: Value = serde_json::from_slice(&staged).unwrap();
        self.admin("POST", "regions/r/import", json!({"parts": [staged["part"]]})).await;
        self.admin("POST", "retrain", "").await;
        let change = json!({"upsert": [{"id": "a", "vector": vector(60)}], "delete": ["0"]});
        self.admin("POST", "regions/r/changes", change).await;
        tokens["tokens"][0].as_str().unwrap().into()
    }
}

impl Drop for Cloud {
    fn drop(&mut self) {
        self.node.kill();
    }
}

/// A node's whole answer. One that breaks off counts as the node's failure.
pub async fn answer(router: &Router, request: Request<Body>) -> Response<Bytes> {
    let (mut head, body) = router.clone().oneshot(request).await.unwrap().into_parts();
    let body = axum::body::to_bytes(body, usize::MAX).await;
    if body.is_err() {
        head.status = StatusCode::INTERNAL_SERVER_ERROR;
    }
    Response::from_parts(head, body.unwrap_or_default())
}
