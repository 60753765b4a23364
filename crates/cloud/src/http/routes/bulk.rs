//! The routes that move whole regions.

use axum::routing::{get, post};

use super::{ADMIN, READ, RouteBuilder, Table};
use crate::http::{bulk, streams};

pub(super) fn table(serve: &RouteBuilder) -> Table {
    let preview = serve.at_writer(ADMIN, post(bulk::preview));
    vec![
        ("/v1/regions/{region}/parts", serve.here(ADMIN, post(bulk::stage))),
        ("/v1/regions/{region}/parts/{digest}", serve.here(ADMIN, get(bulk::staged))),
        ("/v1/regions/{region}/import", serve.long(serve.once(post(bulk::import)))),
        ("/v1/regions/{region}/import/preview", serve.long(preview)),
        ("/v1/regions/{region}/recode", serve.long(serve.once(post(bulk::recode)))),
        ("/v1/regions/{region}/rollback", serve.long(serve.once(post(bulk::rollback)))),
        ("/v1/regions/{region}/bundle?version&offset", serve.here(READ, get(streams::bundle))),
        ("/v1/regions/{region}/export?vectors", serve.here(READ, get(streams::export))),
    ]
}
