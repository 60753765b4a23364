//! Changes to a whole region: imports and rollbacks.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use cellsync_admin::{
    Action, Import, ImportPart, ImportPreview, Imported, Rollback, Staged, Written,
};
use cellsync_protocol::Digest;
use cellsync_publisher::{check_part, dim_of_part};
use cellsync_server::{ApiError, Json, MAX_BODY_BYTES, Path, parse, read_body};

use super::auth::Access;
use super::relay::Repeats;
use super::{Answer, RegionName, Shared};
use crate::Error;
use crate::control::Control;
use crate::requests::Attempt;

/// What checking an import takes for each of its ids.
const ID_BYTES: usize = 48;

fn part_digest(name: &str) -> Answer<Digest> {
    name.parse().map_err(|_| ApiError::invalid("a part's name is 32 hexadecimal digits"))
}

fn part_digests(names: &[String]) -> Answer<Vec<Digest>> {
    let most = ImportPart::MAX_PARTS;
    if !(1..=most).contains(&names.len()) {
        return Err(ApiError::invalid(format!("an import has 1 to {most} parts")));
    }
    names.iter().map(|name| part_digest(name)).collect()
}

pub(super) async fn staged(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    Path((_, part)): Path<(String, String)>,
) -> Answer<Json<Staged>> {
    let digest = part_digest(&part)?;
    let part = cloud.served(access.control(), &region)?.staged(digest).await?;
    let part = part.ok_or_else(|| ApiError::not_found("no part with that digest is staged"))?;
    Ok(Json(Staged { part: part.to_string() }))
}

pub(super) async fn stage(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    body: Body,
) -> Answer<Json<Staged>> {
    let body = read_body(body, ImportPart::MAX_BYTES).await?;
    let mut control = access.control().clone();
    if control.collection().is_none() {
        let draft = control
            .proposed_collection(cloud.collection_seed(&control).await?, Some(dim_of_part(&body)?))
            .expect("it has a dim");
        check_part(&body, &draft.space().map_err(ApiError::invalid)?)?;
        let fix = |control: &Control| Ok(Vec::from_iter(control.fix(&draft)?));
        control = cloud.edit(None, fix).await?;
    }
    let digest = cloud.served(&control, &region)?.stage(body).await?;
    Ok(Json(Staged { part: digest.to_string() }))
}

pub(super) async fn import(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    repeats: Repeats,
    body: Body,
) -> Answer<Json<Imported>> {
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let Import { parts, overwrite } = parse(&body)?;
    let parts = part_digests(&parts)?;
    let control = access.control();
    // Larger imports are checked one at a time.
    let _room = match (control.collection(), &parts[..]) {
        (Some(collection), [_]) => {
            let most_ids = ImportPart::MAX_BYTES / ((collection.dim + 1) * size_of::<f32>());
            Some(cloud.work.reserve(&access.account(), &region, most_ids * ID_BYTES).await)
        }
        _ => None,
    };
    let import = async |Attempt { ticket, earlier, .. }| match earlier {
        Some(done) => cloud.publish_import(control, &region, &parts, done.version).await,
        None => cloud.import(control, &region, ticket, parts, overwrite).await,
    };
    Ok(Json(cloud.once(repeats.of_records(Action::Import, &region, &body), import).await?))
}

pub(super) async fn preview(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    Json(Import { parts, .. }): Json<Import>,
) -> Answer<Json<ImportPreview>> {
    let (parts, served) = (part_digests(&parts)?, cloud.served(access.control(), &region)?);
    let _turn = cloud.context.jobs.previews.acquire().await;
    Ok(Json(served.preview_import(&parts).await?))
}

pub(super) async fn recode(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    repeats: Repeats,
) -> Answer<Json<cellsync_admin::Recoding>> {
    let control = access.control();
    let recode = async |Attempt { ticket, earlier, .. }| match earlier {
        Some(done) => Ok(done.version),
        None => cloud.recode(control, &region, ticket).await,
    };
    let once = repeats.of_records(Action::Change, &region, b"recode");
    let version = cloud.once(once, recode).await?;
    Ok(Json(cloud.recoding(control, &region, version).await?))
}

pub(super) async fn rollback(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    repeats: Repeats,
    body: Body,
) -> Answer<Json<Written>> {
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let Rollback { version } = parse(&body)?;
    let control = access.control();
    let roll_back = async |Attempt { ticket, earlier, .. }| {
        if let Some(done) = earlier {
            return cloud.publish_rollback(control, &region, version, done.version).await;
        }
        if !control.regions.contains(&region) {
            return Err(Error::no_region(&region));
        }
        if control.collection().is_none() {
            return Err(Error::Conflict("the collection has no records yet".into()));
        }
        cloud.roll_back(control, &region, ticket, version).await
    };
    let once = repeats.of_records(Action::Rollback, &region, &body);
    Ok(Json(Written { version: cloud.once(once, roll_back).await? }))
}
