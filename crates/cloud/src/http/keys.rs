//! Making and revoking the admin API's keys.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use cellsync_admin::{Action, KeyInfo, KeyRequest, Keys, NewKey};
use cellsync_protocol::Digest;
use cellsync_region::KeyId;
use cellsync_server::{Json, MAX_BODY_BYTES, Path, bearer, parse, read_body};
use cellsync_store::SALT;
use serde_json::{Value, json};

use super::auth::{Access, key_hash};
use super::relay::{Repeats, idempotency_key};
use super::{Answer, Shared};
use crate::Error;
use crate::control::{Control, Edit};
use crate::node::{Cloud, Revokee};
use crate::requests::Scope;

/// The secret that a request issues. It follows from the caller's key and `Idempotency-Key`, so a
/// request that is sent again gets the same secret although the cloud stores none. Without the
/// salt, whoever has a leaked key and guesses that header could work out the key that replaced it.
pub(super) async fn secret_for(
    cloud: &Cloud,
    headers: &HeaderMap,
    body: &[u8],
) -> Answer<[u8; 32]> {
    let (context, key) = (&cloud.context, idempotency_key(cloud, headers));
    let salt = context.store.get_or_create(&SALT.into(), || Ok(context.host.random())).await?;
    let request = Digest::of_value(&(bearer(headers)?, key.as_bytes(), Digest::of(body)));
    Ok(blake3::keyed_hash(&salt, &request.0).into())
}

/// The refusal of a repeat that works out another secret, as in a backup, which has another salt.
pub(super) fn secret_lost() -> Error {
    Error::AnswerLost("its secret can't be given again".into())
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
        let (id, role) = (KeyId::of_hash(hash), control.role(hash, cloud.startup_key)?);
        let name = control.key_name(id).cloned();
        Some(KeyInfo { id: id.to_string(), name, role, current: hash == own })
    };
    Ok(Json(Keys { keys: hashes(&cloud, control).into_iter().filter_map(info).collect() }))
}

pub(super) async fn create(
    State(cloud): Shared,
    headers: HeaderMap,
    repeats: Repeats,
    body: Body,
) -> Answer<Json<NewKey>> {
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let asked: KeyRequest = parse(&body)?;
    let key = blake3::Hash::from(secret_for(&cloud, &headers, &body).await?).to_string();
    let hash = Digest::of(key.as_bytes());
    let create = async |attempt| {
        let control = cloud.edit_once(attempt, |control| control.create_key(hash, &asked)).await?;
        control.keys.contains_key(&hash).then_some(()).ok_or_else(secret_lost)
    };
    cloud.once_unkept(repeats.of(Action::CreateKey, Scope::Control, &body), create).await?;
    let id = KeyId::of_hash(hash).to_string();
    tracing::info!(id, role = ?asked.role, "made a key");
    Ok(Json(NewKey { id, key }))
}

pub(super) async fn revoke(
    State(cloud): Shared,
    Path(id_or_name): Path<String>,
    headers: HeaderMap,
    repeats: Repeats,
) -> Answer<Json<Value>> {
    let own = key_hash(&headers)?;
    let revoke = |control: &Control| {
        // Two keys that revoked each other at once would leave none.
        if control.role(own, cloud.startup_key).is_none() {
            return Err(Error::Conflict("the key that asks has just been revoked".into()));
        }
        let has_id = |hash: &Digest| KeyId::of_hash(*hash).to_string() == id_or_name;
        let hash = hashes(&cloud, control).into_iter().find(has_id);
        let meant = hash.map_or_else(|| control.keys_named(&id_or_name), |hash| vec![hash]);
        // With none left, an earlier revocation may yet have failed to shut out the key's writes.
        if meant.is_empty() && !control.has_key_name(&id_or_name) {
            // It may be the key itself, given by mistake, so the message doesn't repeat it.
            return Err(Error::NotFound("no key has that id or name".into()));
        }
        if meant.contains(&own) {
            return Err(Error::Conflict(
                "a key can't revoke itself: make another, and ask with that".into(),
            ));
        }
        let working = meant.into_iter().filter(|hash| control.keys.get(hash) != Some(&None));
        Ok(working.map(|hash| Edit::Key(hash, None)).collect())
    };
    let name = id_or_name.parse::<KeyId>().is_err().then(|| id_or_name.clone());
    let once = repeats.of(Action::RevokeKey, Scope::Control, &[]);
    let control = cloud
        .once_unkept(once, |attempt| cloud.revoke(attempt, Revokee::Key { name }, revoke))
        .await?;
    cloud.shut_out_key(&control, &id_or_name).await?;
    tracing::info!(key = id_or_name, "revoked a key");
    Ok(Json(json!({})))
}
