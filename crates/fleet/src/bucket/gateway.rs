//! A stand-in that keeps nothing: it drops the light clients' frames, and passes each call on to another.
//!
//! One machine's network can't take a whole fleet's bytes. With a gateway beside each node, a single
//! stand-in still orders every call, and gets only what it would have kept.

use std::sync::Arc;

use anyhow::Result;
use axum::Router;
use axum::extract::State;
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;

use super::contents::Contents;
use super::{Lesson, refusal};
use crate::harness::Endpoint;

/// Marks a body that is [`Contents::to_wire`].
pub const CONTENTS_HEADER: &str = "cellsync-contents";

struct Gateway {
    client: reqwest::Client,
    keeper: Endpoint,
    captures: Lesson,
}

/// A client that reaches only the URLs that it is given.
pub fn client() -> reqwest::Result<reqwest::Client> {
    let client = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
    client.tls_certs_only([]).build()
}

pub fn router(keeper: Endpoint, captures: Lesson) -> Result<Router> {
    let gateway = Arc::new(Gateway { client: client()?, keeper, captures });
    Ok(Router::new().fallback(pass_on).with_state(gateway))
}

async fn pass_on(
    State(gateway): State<Arc<Gateway>>,
    method: Method,
    uri: Uri,
    mut headers: HeaderMap,
    mut body: Bytes,
) -> Response {
    let mut passed = HeaderMap::new();
    for name in [header::RANGE, header::IF_NONE_MATCH] {
        passed.extend(headers.remove(&name).map(|value| (name, value)));
    }
    if method == Method::PUT {
        body = Contents::new(&body, gateway.captures.get()).to_wire().into();
        passed.insert(CONTENTS_HEADER, HeaderValue::from_static("1"));
    }
    let (path, query) = (uri.path().trim_start_matches('/'), uri.query().unwrap_or_default());
    let request = gateway.client.request(method, format!("{}/{path}?{query}", gateway.keeper.url));
    let call = async {
        let mut reply = request.headers(passed).body(body).send().await?;
        let (status, headers) = (reply.status(), std::mem::take(reply.headers_mut()));
        reqwest::Result::Ok((status, headers, reply.bytes().await?).into_response())
    };
    call.await.unwrap_or_else(|_| refusal(StatusCode::BAD_GATEWAY, "InternalError"))
}
