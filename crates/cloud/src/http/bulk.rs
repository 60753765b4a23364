//! Whole regions in and out: imports, bundles and exports.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, Request, State};
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use cellsync_protocol::{Digest, Resource};
use cellsync_replica::{self as replica, Bundle, Sink, Source};
use cellsync_server::{ApiError, Json, MAX_BODY_BYTES, parse, read_body};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc;

use super::auth::Access;
use super::regions::existing;
use super::relay::{admit, ticket};
use super::{Answer, RegionName, Shared, refuse};
use crate::api::{Import, Imported, Record, Staged};
use crate::control::Control;
use crate::node::Served;
use crate::region::history::Given;
use crate::{Error, ImportPart};

fn part_digest(name: &str) -> Answer<Digest> {
    name.parse().map_err(|_| ApiError::invalid("a part's name is 32 hexadecimal digits"))
}

pub(super) async fn staged(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    path: Result<Path<(String, String)>, PathRejection>,
) -> Answer<Json<Staged>> {
    let digest = part_digest(&path?.1)?;
    let part = cloud.served(access.control(), &region)?.staged(digest).await?;
    let part = part.ok_or_else(|| ApiError::not_found("no part with that digest is staged"))?;
    Ok(Json(Staged { part: part.to_string() }))
}

pub(super) async fn stage(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    request: Request,
) -> Answer<Response> {
    let _share = match admit(&cloud, &region, ImportPart::MAX_BYTES) {
        Ok(share) => share,
        Err(error) => return Ok(refuse(request, error).await),
    };
    let body = read_body(request.into_body(), ImportPart::MAX_BYTES).await?;
    let mut control = access.control().clone();
    if control.collection().is_none() {
        let draft = cloud.draft(&control, Some(ImportPart::dim(&body)?)).expect("it has a dim");
        ImportPart::check(&body, &draft.space().map_err(ApiError::invalid)?)?;
        let fix = |control: &Control| Ok(control.fix(&draft)?.map(|fix| vec![fix]));
        control = cloud.control.update(fix).await?.state.clone();
    }
    let digest = cloud.served(&control, &region)?.stage(body).await?;
    Ok(Json(Staged { part: digest.to_string() }).into_response())
}

pub(super) async fn import(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
    headers: HeaderMap,
    body: Body,
) -> Answer<Json<Imported>> {
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let Import { parts, overwrite } = parse(&body)?;
    let most = ImportPart::MAX_PARTS;
    if !(1..=most).contains(&parts.len()) {
        return Err(ApiError::invalid(format!("an import has 1 to {most} parts")));
    }
    let parts = parts.iter().map(|part| part_digest(part)).collect::<Answer<_>>()?;
    let ticket = ticket(&cloud, &headers, &body);
    Ok(Json(cloud.import(access.control(), &region, ticket, parts, overwrite).await?))
}

pub(super) async fn export(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
) -> Answer<Response> {
    let headers = [(CONTENT_TYPE, "application/jsonl")];
    let Some(served) = existing(&cloud, access.control(), &region)? else {
        return Ok(headers.into_response());
    };
    served.catch_up().await?;
    let lines = served.publication.clone().export().and_then(move |records| {
        let host = cloud.context.host.clone();
        async move { host.offload(|| json_lines(records)).await }
    });
    Ok((headers, Body::from_stream(lines)).into_response())
}

fn json_lines(records: Vec<Given>) -> crate::Result<Bytes> {
    let mut lines = Vec::new();
    for record in records {
        serde_json::to_writer(&mut lines, &Record::from(record))
            .map_err(|error| Error::Damaged(format!("a stored payload is not JSON: {error}")))?;
        lines.push(b'\n');
    }
    Ok(lines.into())
}

pub(super) async fn bundle(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    RegionName(region): RegionName,
) -> Answer<Response> {
    let empty = || ApiError::conflict("the collection has no records yet");
    let served = existing(&cloud, access.control(), &region)?.ok_or_else(empty)?;
    let manifest = served.catch_up().await?.1.manifest;
    let (sender, mut chunks) = mpsc::channel(1);
    cloud.context.spawn(async move {
        let pipe = Pipe { served, sender, written: Default::default() };
        let collection = &pipe.served.replay.collection;
        let written = Bundle::write(&mut &pipe, collection, &region, &manifest, &pipe).await;
        if let Err(error) = async { written.and(pipe.flush().await) }.await {
            // The client sees the body break off.
            _ = pipe.sender.send(Err(error)).await;
        }
    });
    let body = Body::from_stream(stream::poll_fn(move |context| chunks.poll_recv(context)).fuse());
    Ok(([(CONTENT_TYPE, "application/octet-stream")], body).into_response())
}

/// Both ends of [`Bundle::write`]. Before each read it waits for the client to take what was
/// written, so that a slow client holds up the work and doesn't fill the memory.
struct Pipe {
    served: Arc<Served>,
    sender: mpsc::Sender<replica::Result<Bytes>>,
    written: parking_lot::Mutex<Vec<u8>>,
}

impl Pipe {
    async fn flush(&self) -> replica::Result<()> {
        let written = std::mem::take(&mut *self.written.lock());
        self.sender.send(Ok(written.into())).await.map_err(|_| replica::Error::Gone)
    }
}

impl std::io::Write for &Pipe {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.written.lock().write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

#[async_trait::async_trait]
impl Source for Pipe {
    async fn read(
        &self,
        resource: &Resource,
        offset: u64,
        sink: &mut Sink<'_>,
    ) -> replica::Result<()> {
        self.flush().await?;
        self.served.publication.read(resource, offset, sink).await
    }
}
