//! The routes by which devices download.

use axum::routing::{get, post};

use super::{Need, Serve, Table};
use crate::http::{download, sync};

pub(super) fn table(serve: &Serve) -> Table {
    let poll = serve.at_writer(Need::Token, post(sync::poll));
    let fetch = serve.here(Need::Token, post(download::fetch));
    vec![
        ("/sync/v1/regions/{region}/poll", serve.naming_writer(poll)),
        ("/sync/v1/regions/{region}/fetch", serve.naming_writer(fetch)),
        ("/sync/v1/regions/{region}/packs/{digest}", serve.here(Need::Token, get(download::pack))),
    ]
}
