//! The routes of operators and the back office.

use axum::middleware::from_fn;
use axum::routing::{delete, get, post, put};

use super::{ADMIN, READ, REVIEW, RouteBuilder, Table};
use crate::http::{
    conflicts, devices, feed, keys, listing, lookup, operate, page, regions, search,
};

pub(super) fn table(serve: &RouteBuilder) -> Table {
    let captures = serve.here(READ, get(feed::captures));
    let search = serve.at_writer(READ, post(regions::search));
    let lookup = serve.at_writer(READ, post(lookup::look_up));
    let list = serve.at_writer(READ, post(listing::list));
    let count = serve.at_writer(READ, post(listing::count));
    let promote = serve.at_writer(REVIEW, post(feed::promote));
    let conflicts = serve.here(READ, get(conflicts::list));
    let fleet = serve.with_key(serve.large("status", serve.here(READ, get(page::fleet))));
    vec![
        ("/healthz", get(operate::health)),
        ("/fleet", fleet.route_layer(from_fn(page::take_password))),
        ("/metrics?fleet", get(operate::metrics)),
        ("/v1/status", serve.large("status", serve.here(READ, get(operate::status)))),
        ("/v1/audit?after&limit", serve.large("audit", serve.here(ADMIN, get(operate::audit)))),
        ("/v1/collection", serve.here(READ, get(operate::collection))),
        ("/v1/collection", serve.here(ADMIN, put(operate::put_collection))),
        ("/v1/retrain", serve.cloud_wide(post(operate::retrain))),
        ("/v1/restore", serve.cloud_wide(post(operate::restore))),
        ("/v1/verify", serve.cloud_wide(get(operate::verify))),
        ("/v1/regions/{region}", serve.at_writer(READ, get(regions::info))),
        ("/v1/regions/{region}", serve.here(ADMIN, put(regions::put))),
        ("/v1/regions/{region}", serve.once(delete(regions::delete))),
        ("/v1/regions/{region}/promote", serve.long_for(REVIEW, promote)),
        ("/v1/regions/{region}/captures/ack", serve.here(REVIEW, post(feed::acknowledge))),
        ("/v1/regions/{region}/captures/lookup?encoding", serve.large("lookup", lookup)),
        ("/v1/regions/{region}/conflicts?after", serve.large("lookup", conflicts)),
        ("/v1/regions/{region}/changes", serve.once(post(regions::change))),
        ("/v1/regions/{region}/captures?after&skip&limit&encoding", serve.large("feed", captures)),
        ("/v1/regions/{region}/records/{*id}", serve.at_writer(READ, get(regions::record))),
        ("/v1/regions/{region}/search", serve.large("search", search)),
        ("/v1/regions/{region}/list", serve.large("list", list)),
        ("/v1/regions/{region}/count", serve.large("list", count)),
        ("/v1/search", serve.large("search", serve.here(READ, post(search::search)))),
        ("/v1/devices", serve.here(ADMIN, post(devices::enroll))),
        ("/v1/devices/{name}", serve.here(READ, get(devices::status))),
        ("/v1/devices/{name}", serve.here(ADMIN, put(devices::reassign))),
        ("/v1/devices/{name}?wipe", serve.here(ADMIN, delete(devices::revoke))),
        ("/v1/keys", serve.here(ADMIN, get(keys::list).post(keys::create))),
        ("/v1/keys/{key_id}", serve.here(ADMIN, delete(keys::revoke))),
    ]
}
