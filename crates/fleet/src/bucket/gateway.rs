//! A stand-in that keeps nothing: it drops the light clients' frames, and passes each call on to a *keeper*.
//!
//! One machine's network can't take a whole fleet's bytes, nor its memory the logs. So each node has a
//! gateway, and the regions are spread over several keepers. A name has one keeper, which orders its
//! calls. Uploads also go to all the others, so that each can walk its regions' logs alone.

use std::sync::Arc;

use anyhow::Result;
use axum::Router;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::future::try_join_all;
use percent_encoding::percent_decode_str;
use xxhash_rust::xxh3::xxh3_64;

use super::contents::Contents;
use super::{Lesson, ListBucketResult, ListQuery, refusal, xml};
use crate::harness::Endpoint;

/// Marks a body that is [`Contents::to_wire`].
pub const CONTENTS_HEADER: &str = "cellsync-contents";
/// These have a folder for each region.
const SPREAD: [&str; 2] = ["regions/", "published/"];

struct Gateway {
    client: reqwest::Client,
    keepers: Vec<Endpoint>,
    captures: Lesson,
}

/// A client that reaches only the URLs that it is given.
pub fn client() -> reqwest::Result<reqwest::Client> {
    let client = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
    client.tls_certs_only([]).build()
}

pub fn router(keepers: Vec<Endpoint>, captures: Lesson) -> Result<Router> {
    let gateway = Arc::new(Gateway { client: client()?, keepers, captures });
    let serve = async |State(gateway): State<Arc<Gateway>>, method, uri, headers, body| {
        let reply = gateway.pass_on(method, uri, headers, body).await;
        reply.unwrap_or_else(|_| refusal(StatusCode::BAD_GATEWAY, "InternalError"))
    };
    Ok(Router::new().fallback(serve).with_state(gateway))
}

impl Gateway {
    async fn pass_on(
        &self,
        method: Method,
        uri: Uri,
        mut headers: HeaderMap,
        mut body: Bytes,
    ) -> Result<Response> {
        let mut passed = HeaderMap::new();
        for name in [header::RANGE, header::IF_NONE_MATCH] {
            passed.extend(headers.remove(&name).map(|value| (name, value)));
        }
        if method == Method::PUT {
            body = Contents::new(&body, self.captures.get()).to_wire().into();
            passed.insert(CONTENTS_HEADER, HeaderValue::from_static("1"));
        }
        let (path, query) = (uri.path().trim_start_matches('/'), uri.query().unwrap_or_default());
        let key = path.split_once('/').map(|(_, key)| percent_decode_str(key).decode_utf8_lossy());
        let is_listing = key.is_none() && method == Method::GET;
        let keepers = match &key {
            Some(key) if key.starts_with("uploads/") && !method.is_safe() => &self.keepers,
            Some(key) => self.keeper_of(key),
            None if is_listing => {
                self.keepers_under(&Query::<ListQuery>::try_from_uri(&uri)?.prefix)
            }
            None => &self.keepers,
        };
        let mut calls = Vec::new();
        for Endpoint { url, .. } in keepers {
            let request = self.client.request(method.clone(), format!("{url}/{path}?{query}"));
            // An upload must reach every keeper, even if its node stops waiting.
            let task = tokio::spawn(call(request.headers(passed.clone()).body(body.clone())));
            calls.push(async { anyhow::Ok(task.await??) });
        }
        let mut replies = try_join_all(calls).await?;
        let refused = replies.iter().position(|(status, ..)| !status.is_success());
        if !is_listing || replies.len() == 1 || refused.is_some() {
            return Ok(replies.swap_remove(refused.unwrap_or(0)).into_response());
        }
        let pages = replies.iter().map(|(.., body)| quick_xml::de::from_reader(&body[..]));
        Ok(xml(&join(pages.collect::<Result<_, _>>()?)))
    }

    /// The first keeps all that belongs to no region.
    fn keeper_of(&self, key: &str) -> &[Endpoint] {
        let place = region_of(key).map_or(0, |region| xxh3_64(region.as_bytes()) as usize);
        &self.keepers[place % self.keepers.len()..][..1]
    }

    fn keepers_under(&self, prefix: &str) -> &[Endpoint] {
        let overlaps = |folder: &&str| folder.starts_with(prefix) || prefix.starts_with(folder);
        let spans_regions = region_of(prefix).is_none() && SPREAD.iter().any(overlaps);
        if spans_regions { &self.keepers } else { self.keeper_of(prefix) }
    }
}

fn region_of(key: &str) -> Option<&str> {
    Some(SPREAD.iter().find_map(|folder| key.strip_prefix(folder))?.split_once('/')?.0)
}

async fn call(request: reqwest::RequestBuilder) -> reqwest::Result<(StatusCode, HeaderMap, Bytes)> {
    let mut reply = request.send().await?;
    Ok((reply.status(), std::mem::take(reply.headers_mut()), reply.bytes().await?))
}

/// One page of several keepers' pages, which goes as far as all of them do.
fn join(pages: Vec<ListBucketResult>) -> ListBucketResult {
    let end = pages.iter().filter_map(|page| page.next_continuation_token.clone()).min();
    let is_within = |name: &String| end.as_ref().is_none_or(|end| name <= end);
    let (mut contents, mut common_prefixes) = (Vec::new(), Vec::new());
    for page in pages {
        contents.extend(page.contents.into_iter().filter(|it| is_within(&it.key)));
        common_prefixes.extend(page.common_prefixes.into_iter().filter(|it| is_within(&it.prefix)));
    }
    contents.sort_by(|one, other| one.key.cmp(&other.key));
    contents.dedup_by(|one, other| one.key == other.key);
    common_prefixes.sort();
    common_prefixes.dedup();
    ListBucketResult { contents, common_prefixes, next_continuation_token: end }
}
