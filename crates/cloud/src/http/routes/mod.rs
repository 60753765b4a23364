//! Every route, with who may call it and which node answers it.

mod admin;
mod bulk;
mod peer;
mod sync;

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use axum::routing::MethodRouter;

use super::auth::{self, Need};
use super::jobs::{self, Jobs};
use super::replies::{self, ReplyRoom};
use super::{refuse, relay};
use crate::admission::Budget;
use crate::api::Role;
use crate::node::Cloud;

type Route = MethodRouter<Arc<Cloud>>;
/// Each path, and after a `?` the query parameters that it takes.
type Table = Vec<(&'static str, Route)>;

const READ: Need = Need::Role(Role::ReadOnly);
const ADMIN: Need = Need::Role(Role::Admin);

pub(super) fn all(cloud: &Arc<Cloud>) -> Router<Arc<Cloud>> {
    let serve = RouteBuilder(cloud, Budget::new(replies::CAPACITY_BYTES));
    let tables = [admin::table, bulk::table, sync::table, peer::table];
    let routes = tables.into_iter().flat_map(|table| table(&serve));
    routes.fold(Router::new(), |all, (entry, route)| {
        let (path, parameters) = entry.split_once('?').unwrap_or((entry, ""));
        match path.starts_with("/v1/") {
            true => all.route(path, route.route_layer(from_fn_with_state(parameters, check_query))),
            false => all.route(path, route),
        }
    })
}

async fn check_query(State(known): State<&str>, request: Request, next: Next) -> Response {
    match cellsync_server::check_query(request.uri(), known) {
        Ok(()) => next.run(request).await,
        Err(error) => refuse(request, error).await,
    }
}

/// Wraps a handler in the steps that come before it.
struct RouteBuilder<'a>(&'a Arc<Cloud>, Arc<Budget>);

impl RouteBuilder<'_> {
    /// On the node that receives the request.
    fn here(&self, need: Need, route: Route) -> Route {
        route.route_layer(from_fn_with_state((self.0.clone(), need), auth::guard))
    }

    /// On the region's writer, if that can be reached.
    fn at_writer(&self, need: Need, route: Route) -> Route {
        self.here(need, route).route_layer(from_fn_with_state((self.0.clone(), need), relay::relay))
    }

    /// A write to a region, which takes effect once however often it is sent.
    fn once(&self, route: Route) -> Route {
        self.at_writer(ADMIN, route).route_layer(from_fn_with_state(self.0.clone(), relay::stamp))
    }

    /// A command that may take longer than a balancer lets a connection be idle.
    fn long(&self, route: Route) -> Route {
        route.route_layer(from_fn_with_state((self.0.clone(), Jobs::default()), jobs::run_as_job))
    }

    /// A long command that concerns the whole cloud.
    fn cloud_wide(&self, route: Route) -> Route {
        let relay = from_fn_with_state(self.0.clone(), jobs::relay_to_one_node);
        self.long(self.here(ADMIN, route).route_layer(relay))
    }

    /// A read whose reply may be large. Those of one `kind` can't crowd out the others.
    fn large(&self, kind: &'static str, route: Route) -> Route {
        let room = ReplyRoom { budget: self.1.clone(), route: kind };
        route.route_layer(from_fn_with_state(room, replies::count))
    }
}
