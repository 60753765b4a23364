//! Every route, with who may call it and which node answers it.

mod admin;
mod bulk;
mod peer;
mod sync;

use std::sync::Arc;

use axum::Router;
use axum::middleware::from_fn_with_state;
use axum::routing::MethodRouter;

use super::auth::{self, Need};
use super::relay;
use crate::api::Role;
use crate::node::Cloud;

type Route = MethodRouter<Arc<Cloud>>;
type Table = Vec<(&'static str, Route)>;

const READ: Need = Need::Role(Role::ReadOnly);
const ADMIN: Need = Need::Role(Role::Admin);

pub(super) fn all(cloud: &Arc<Cloud>) -> Router<Arc<Cloud>> {
    let tables = [admin::table, bulk::table, sync::table, peer::table];
    let routes = tables.into_iter().flat_map(|table| table(&Serve(cloud)));
    routes.fold(Router::new(), |all, (path, route)| all.route(path, route))
}

/// Wraps a handler in the steps that come before it.
struct Serve<'a>(&'a Arc<Cloud>);

impl Serve<'_> {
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
}
