//! The routes by which devices upload, and those that nodes call on each other.

use axum::middleware::from_fn_with_state;
use axum::routing::{get, post};

use super::{Need, Route, RouteBuilder, Table};
use crate::cluster::PING_PATH;
use crate::http::{defer, operate, regions, relay, search, upload};
use crate::node::health::UNSAVED_PATH;
use crate::node::status::REGIONS_STATUS_PATH;

pub(super) fn table(serve: &RouteBuilder) -> Table {
    let upload = serve
        .naming_writer(post(upload::upload))
        .route_layer(from_fn_with_state(serve.0.clone(), defer::defer));
    vec![
        ("/sync/v1/regions/{region}/upload", upload),
        ("/peer/v2/regions/{region}/upload", post(upload::serve_writer_call)),
        ("/peer/v2/regions/{region}/streams", post(upload::serve_writer_call)),
        ("/peer/v2/search", serve.here(Need::Peer, post(search::serve_share))),
        (REGIONS_STATUS_PATH, serve.here(Need::Peer, post(operate::regions_status))),
        (UNSAVED_PATH, get(operate::unsaved_health)),
        (PING_PATH, get(operate::ping)),
        ("/peer/v1/regions/{region}/publish", serve.here(Need::Peer, post(regions::publish))),
    ]
}

impl RouteBuilder<'_> {
    /// The answer tells a device which node writes its region.
    pub(super) fn naming_writer(&self, route: Route) -> Route {
        route.route_layer(from_fn_with_state(self.0.clone(), relay::name_writer))
    }
}
