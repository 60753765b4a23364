//! The routes by which devices download.

use axum::middleware::from_fn_with_state;
use axum::routing::{get, post};

use super::{Need, RouteBuilder, Table};
use crate::http::{devices, download, hold, relay, sync, too_old};

pub(super) fn table(serve: &RouteBuilder) -> Table {
    let cloud = || serve.0.clone();
    let poll = serve
        .here(Need::Token, post(sync::poll))
        .route_layer(from_fn_with_state((cloud(), Default::default()), hold::hold))
        .route_layer(from_fn_with_state((cloud(), Need::Token), relay::relay))
        .route_layer(from_fn_with_state(cloud(), sync::require_history))
        .route_layer(from_fn_with_state(cloud(), too_old::refuse_poll))
        .route_layer(from_fn_with_state(cloud(), devices::watch_poll))
        .route_layer(from_fn_with_state(cloud(), hold::keep_alive));
    let download = |route| serve.taking_in(serve.here(Need::Token, route));
    vec![
        ("/sync/v1/regions/{region}/poll", serve.naming_writer(serve.taking_in(poll))),
        ("/sync/v1/regions/{region}/fetch", serve.naming_writer(download(post(download::fetch)))),
        ("/sync/v1/regions/{region}/doubts", download(post(crate::http::lookup::settle_doubts))),
        ("/sync/v1/regions/{region}/packs/{digest}", download(get(download::pack))),
        ("/sync/v1/regions/{region}/records/{name}", download(get(download::records))),
    ]
}
