//! Every route, with who may call it and which node answers it.

mod admin;
mod bulk;
mod files;
mod peer;
mod sync;

use std::sync::Arc;

use axum::Router;
use axum::extract::{MatchedPath, Request, State};
use axum::http::Method;
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::Response;
use axum::routing::MethodRouter;
use cellsync_admin::Role;
use cellsync_store::limits::bounds;
use url::Url;

use super::auth::{self, Need};
use super::files::Files;
use super::intake::{self, Intake};
use super::jobs::{self, Jobs};
use super::model::MODEL;
use super::replies::{self, ReplyRoom};
use super::{Answer, RegionName, is_query, refuse, relay, seats};
use crate::admission::Budget;
use crate::node::Cloud;

type Route = MethodRouter<Arc<Cloud>>;
/// Each path, and after a `?` the query parameters that it takes.
type Table = Vec<(&'static str, Route)>;

const READ: Need = Need::Role(Role::ReadOnly);
const REVIEW: Need = Need::Role(Role::Reviewer);
const ADMIN: Need = Need::Role(Role::Admin);

pub(super) fn all(cloud: &Arc<Cloud>, files: Files) -> Router<Arc<Cloud>> {
    let serve = RouteBuilder(cloud, Budget::new(bounds::REPLIES), Intake::new(cloud.clone()));
    let tables = [admin::table, bulk::table, sync::table, peer::table];
    let routes =
        tables.into_iter().flat_map(|table| table(&serve)).chain(files::table(&serve, files));
    routes.fold(Router::new(), |all, (entry, route)| {
        let (path, parameters) = entry.split_once('?').unwrap_or((entry, ""));
        let has_key = path.starts_with("/v1/") || path == "/metrics";
        let route =
            if has_key { serve.with_key(route.route_layer(from_fn(check_body))) } else { route };
        // An upload is let in chunk by chunk instead.
        let route = match path.starts_with("/sync/") && !path.ends_with("/upload") {
            true => route.route_layer(from_fn_with_state(cloud.clone(), seats::door)),
            false => route,
        };
        match path.starts_with("/v1/") {
            true => all.route(path, route.route_layer(from_fn_with_state(parameters, check_query))),
            false => all.route(path, route),
        }
    })
}

/// A read needs any key to be taken in. Its route may yet ask for more.
async fn take_in_with_key(
    State(intake): State<Intake>,
    request: Request,
    next: Next,
) -> Answer<Response> {
    let path = request.extensions().get().map_or("", MatchedPath::as_str);
    let need = match *request.method() {
        Method::POST if is_query(path) => READ,
        Method::POST if is_review(path) => REVIEW,
        ref method if method.is_safe() => READ,
        _ => ADMIN,
    };
    intake::take_in(State((intake, need)), request, next).await
}

/// Whether a reviewer may POST to this route.
fn is_review(path: &str) -> bool {
    ["/promote", "/captures/ack", "/share"].iter().any(|end| path.ends_with(end))
}

/// HTTP clients resolve the dot segments of a path, in which an id may have any. So a request that
/// would reach the writer as another one is served here.
async fn relay_unchanged(
    state: State<(Arc<Cloud>, Need)>,
    region: RegionName,
    request: Request,
    next: Next,
) -> Answer<Response> {
    let path = request.uri().path();
    match Url::parse(&format!("http://node{path}")).is_ok_and(|url| url.path() == path) {
        true => relay::relay(state, region, request, next).await,
        false => Ok(next.run(request).await),
    }
}

async fn check_query(State(known): State<&str>, request: Request, next: Next) -> Response {
    let known = match (request.method().is_safe(), known) {
        (true, _) => known.into(),
        (false, "") => MODEL.into(),
        (false, _) => format!("{known}&{MODEL}"),
    };
    match cellsync_server::check_query(request.uri(), &known) {
        Ok(()) => next.run(request).await,
        Err(error) => refuse(request, error).await,
    }
}

/// Refuses fields in the body of a call that takes none. A DELETE that names ids in one would
/// otherwise delete their whole region.
async fn check_body(request: Request, next: Next) -> Answer<Response> {
    let (parts, mut body) = request.into_parts();
    let path = parts.extensions.get().map_or("", MatchedPath::as_str);
    let is_bare = ["/v1/retrain", "/v1/regions/{region}/recode"].contains(&path);
    if ![Method::POST, Method::PUT].contains(&parts.method) || is_bare {
        body = cellsync_server::check_no_fields(body).await?.into();
    }
    Ok(next.run(Request::from_parts(parts, body)).await)
}

/// Wraps a handler in the steps that come before it.
struct RouteBuilder<'a>(&'a Arc<Cloud>, Arc<Budget>, Intake);

impl RouteBuilder<'_> {
    /// On the node that receives the request.
    fn here(&self, need: Need, route: Route) -> Route {
        route.route_layer(from_fn_with_state((self.0.clone(), need), auth::guard))
    }

    /// The first step of a key holder's request.
    fn with_key(&self, route: Route) -> Route {
        route.route_layer(from_fn_with_state(self.2.clone(), take_in_with_key))
    }

    /// The first step of a device's request, unless that is an upload.
    fn taking_in(&self, route: Route) -> Route {
        route.route_layer(from_fn_with_state((self.2.clone(), Need::Token), intake::take_in))
    }

    /// On the region's writer, if that can be reached.
    fn at_writer(&self, need: Need, route: Route) -> Route {
        self.here(need, route)
            .route_layer(from_fn_with_state((self.0.clone(), need), relay_unchanged))
    }

    /// A write to a region, which takes effect once however often it is sent.
    fn once(&self, route: Route) -> Route {
        self.at_writer(ADMIN, route)
    }

    /// A command that may take longer than a balancer lets a connection be idle.
    fn long(&self, route: Route) -> Route {
        self.long_for(ADMIN, route)
    }

    fn long_for(&self, need: Need, route: Route) -> Route {
        let state = (self.0.clone(), need, Jobs::default());
        route.route_layer(from_fn_with_state(state, jobs::run_as_job))
    }

    /// A long command that concerns the whole cloud.
    fn cloud_wide(&self, route: Route) -> Route {
        let relay = from_fn_with_state(self.0.clone(), jobs::relay_to_one_node);
        self.long(self.here(ADMIN, route).route_layer(relay))
    }

    /// A read whose reply may be large. Those of one `kind` can't crowd out the others.
    fn large(&self, kind: &'static str, route: Route) -> Route {
        let room = ReplyRoom { budget: self.1.clone(), route: kind, account: Default::default() };
        route.route_layer(from_fn_with_state(room, replies::count))
    }
}
