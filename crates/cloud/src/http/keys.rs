//! Making and revoking the admin API's keys.

use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::HeaderMap;
use cellsync_protocol::Digest;
use cellsync_server::{ApiError, Json, MAX_BODY_BYTES, bearer, parse, read_body};
use serde_json::{Value, json};

use super::auth::{Access, key_hash, role};
use super::relay::idempotency_key;
use super::{Answer, Shared};
use crate::Error;
use crate::api::{KeyInfo, KeyRequest, Keys, NewKey};
use crate::control::{Control, Edit};
use crate::node::Cloud;

/// The secret that a request issues. It follows from the caller's key and `Idempotency-Key`, so a
/// request that is sent again gets the same secret although the cloud stores none. Without the
/// salt, whoever has a leaked key and guesses that header could work out the key that replaced it.
pub(super) async fn secret_for(
    cloud: &Cloud,
    headers: &HeaderMap,
    body: &[u8],
) -> Answer<[u8; 32]> {
    let (context, key) = (&cloud.context, idempotency_key(cloud, headers));
    let salt = context.store.get_or_create(&"salt".into(), || Ok(context.host.random())).await?;
    let request = Digest::of_value(&(bearer(headers)?, key.as_bytes(), Digest::of(body)));
    Ok(blake3::keyed_hash(&salt, &request.0).into())
}

fn key_id(hash: Digest) -> String {
    hash.to_string()[..12].into()
}

/// The hashes of the keys that this node has heard of.
fn hashes(cloud: &Cloud, control: &Control) -> Vec<Digest> {
    let mut hashes: Vec<Digest> = control.keys.keys().copied().chain([cloud.startup_key]).collect();
    hashes.sort();
    hashes.dedup();
    hashes
}

pub(super) async fn list(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    headers: HeaderMap,
) -> Answer<Json<Keys>> {
    let (control, own) = (access.control(), key_hash(&headers)?);
    let info = |hash| {
        Some(KeyInfo { id: key_id(hash), role: role(&cloud, control, hash)?, current: hash == own })
    };
    Ok(Json(Keys { keys: hashes(&cloud, control).into_iter().filter_map(info).collect() }))
}

pub(super) async fn create(
    State(cloud): Shared,
    headers: HeaderMap,
    body: Body,
) -> Answer<Json<NewKey>> {
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let KeyRequest { role } = parse(&body)?;
    let key = blake3::Hash::from(secret_for(&cloud, &headers, &body).await?).to_string();
    let hash = Digest::of(key.as_bytes());
    let add = |control: &Control| {
        Ok((!control.keys.contains_key(&hash)).then(|| vec![Edit::Key(hash, Some(role))]))
    };
    cloud.control.update(add).await?;
    tracing::info!(id = key_id(hash), ?role, "made a key");
    Ok(Json(NewKey { id: key_id(hash), key }))
}

pub(super) async fn revoke(
    State(cloud): Shared,
    path: Result<Path<String>, PathRejection>,
    headers: HeaderMap,
) -> Answer<Json<Value>> {
    let (Path(id), own) = (path?, key_hash(&headers)?);
    if id == key_id(own) {
        return Err(ApiError::conflict(
            "a key can't revoke itself: make another, and ask with that",
        ));
    }
    let revoke = |control: &Control| {
        // Two keys that revoked each other at once would leave none.
        if role(&cloud, control, own).is_none() {
            return Err(Error::Conflict("the key that asks has just been revoked".into()));
        }
        let hash = hashes(&cloud, control).into_iter().find(|&hash| key_id(hash) == id);
        let hash = hash.ok_or_else(|| Error::NotFound(format!("no key has the id {id:?}")))?;
        Ok(Some(vec![Edit::Key(hash, None)]))
    };
    cloud.control.update(revoke).await?;
    tracing::info!(id, "revoked a key");
    Ok(Json(json!({})))
}
