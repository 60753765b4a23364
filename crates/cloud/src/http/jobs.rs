//! Long commands, which take effect once and outlast a balancer's idle timeout.
//!
//! Such a request runs as a job, apart from its connection, and a repeat of it joins that job. A
//! client that sends `Prefer: respond-async` gets 202 while the job runs, and repeats its request
//! until it gets the answer, so its connection is never idle for long.
//!
//! Jobs are kept in memory only. Each command is passed on to one node, so that repeats meet there,
//! and is itself safe to start again if that node dies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use cellsync_admin::{IDEMPOTENCY_KEY, PREFER, RESPOND_ASYNC};
use cellsync_protocol::Digest;
use cellsync_server::{ApiError, Json, read_body};
use cellsync_store::context::stopped;
use futures::FutureExt;
use futures::future::{self, BoxFuture};
use parking_lot::Mutex;
use serde_json::json;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::auth::{Access, Need};
use super::intake::BodyRoom;
use super::relay::{self, SoleCopy, name_request};
use super::{Answer, Shared, refuse, request_id};
use crate::node::{CLOUD_WIDE, Cloud};

/// How long a request waits for its job before it gets 202.
const HOLD: Duration = Duration::from_millis(500);
/// How long a job's success is kept for a client that has lost its connection.
const KEEP_SUCCESS: Duration = Duration::from_secs(600);
/// A failure is kept only until the client asks again, because a later attempt may well succeed.
const KEEP_FAILURE: Duration = Duration::from_secs(10);
const MAX_JOBS: usize = 1024;
/// Past this, a route's oldest answers go early. A repeat of one of those runs as a job again.
const MAX_KEPT_BYTES: usize = 32 << 20;
/// It has room for an import's list of parts.
const MAX_BODY_BYTES: usize = 8 << 20;

type Outcome = Answer<axum::http::Response<Bytes>>;
type Job = future::Shared<BoxFuture<'static, Outcome>>;

/// The jobs of one route, each with the time that it began, by the id of their request.
#[derive(Clone, Default)]
pub(super) struct Jobs(Arc<Mutex<BTreeMap<Digest, (Instant, Job)>>>);

/// The id of the request that a job runs for. Handlers take it as an extension.
#[derive(Clone, Copy)]
pub(super) struct JobId(pub Digest);

/// Starts the request's job or joins it, and waits for as long as the client prefers.
pub(super) async fn run_as_job(
    State((cloud, need, jobs)): State<(Arc<Cloud>, Need, Jobs)>,
    request: Request,
    next: Next,
) -> Answer<Response> {
    if let Err(error) = Access::fresh(&cloud, need, request.headers()).await {
        return Ok(refuse(request, error).await);
    }
    let (mut parts, body) = request.into_parts();
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let prefers = parts.headers.remove(PREFER);
    // Without a key of its own, a repeat of the request would start another job.
    let is_async = parts.headers.contains_key(IDEMPOTENCY_KEY)
        && prefers.is_some_and(|value| value.to_str().is_ok_and(|v| v.contains(RESPOND_ASYNC)));
    name_request(&cloud, &mut parts);
    let id = request_id(&cloud, &parts.headers, &parts.uri, &body);
    parts.extensions.insert(JobId(id));

    let room = parts.extensions.remove::<BodyRoom>();
    let work = next.run(Request::from_parts(parts, body.into())).inspect(|_| drop(room));
    let job = jobs.join_or_start(&cloud, id, work)?;
    let outcome = match is_async {
        true => timeout(HOLD, job.clone()).await,
        false => Ok(job.clone().await),
    };
    let Ok(outcome) = outcome else {
        return Ok((StatusCode::ACCEPTED, Json(json!({"state": "running"}))).into_response());
    };
    if !is_success(&outcome) {
        jobs.forget(id, &job);
    }
    Ok(outcome?.map(Body::from))
}

/// Has one and the same node run a command that concerns the whole cloud, if that can be reached.
pub(super) async fn relay_to_one_node(
    State(cloud): Shared,
    request: Request,
    next: Next,
) -> Answer<Response> {
    let (mut parts, body) = request.into_parts();
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let forwarded = relay::forward(&cloud, CLOUD_WIDE, &parts, || body.clone()).await;
    if forwarded.in_doubt {
        parts.extensions.remove::<SoleCopy>();
    }
    Ok(match forwarded.answer {
        Some(answer) => answer.map(Body::from),
        None => next.run(Request::from_parts(parts, body.into())).await,
    })
}

impl Jobs {
    fn join_or_start(
        &self,
        cloud: &Cloud,
        id: Digest,
        work: impl Future<Output = Response> + Send + 'static,
    ) -> Answer<Job> {
        let mut jobs = self.0.lock();
        if let Some((_, job)) = jobs.get(&id) {
            return Ok(job.clone());
        }
        if jobs.len() >= MAX_JOBS {
            jobs.retain(|_, (_, job)| job.peek().is_none());
        }
        if jobs.len() >= MAX_JOBS {
            return Err(ApiError::overloaded(format!("{MAX_JOBS} such commands are running")));
        }
        let (sender, outcome) = oneshot::channel();
        let job = outcome.map(|sent| sent.unwrap_or_else(|_| Err(stopped().into())));
        let job = job.boxed().shared();
        jobs.insert(id, (Instant::now(), job.clone()));
        cloud.context.spawn(async move {
            let (parts, body) = work.await.into_parts();
            let body = to_bytes(body, usize::MAX).await.map_err(ApiError::internal);
            _ = sender.send(body.map(|body| axum::http::Response::from_parts(parts, body)));
        });
        let (jobs, kept) = (self.clone(), job.clone());
        cloud.context.spawn(async move {
            let time = if is_success(&kept.clone().await) { KEEP_SUCCESS } else { KEEP_FAILURE };
            // Only the table keeps the answer alive.
            let weak = { kept }.downgrade();
            jobs.forget_oldest_answers();
            sleep(time).await;
            if let Some(job) = weak.and_then(|weak| weak.upgrade()) {
                jobs.forget(id, &job);
            }
        });
        Ok(job)
    }

    fn forget_oldest_answers(&self) {
        let mut jobs = self.0.lock();
        let mut answers = Vec::from_iter(jobs.iter().filter_map(|(id, (began, job))| {
            Some((*began, *id, job.peek()?.as_ref().ok()?.body().len()))
        }));
        answers.sort_unstable();
        let mut kept_bytes = 0;
        for (_, id, bytes) in answers.into_iter().rev() {
            kept_bytes += bytes;
            if kept_bytes > MAX_KEPT_BYTES {
                jobs.remove(&id);
            }
        }
    }

    /// Removes `job`, but not a later one for the same request.
    fn forget(&self, id: Digest, job: &Job) {
        let mut jobs = self.0.lock();
        if jobs.get(&id).is_some_and(|(_, known)| known.ptr_eq(job)) {
            jobs.remove(&id);
        }
    }
}

fn is_success(outcome: &Outcome) -> bool {
    outcome.as_ref().is_ok_and(|answer| answer.status().is_success())
}
