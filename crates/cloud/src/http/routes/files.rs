//! The routes of files: the office's, and then the tablets'.

use axum::Extension;
use axum::middleware::from_fn_with_state;
use axum::routing::{get, post};

use super::{ADMIN, Need, READ, REVIEW, Route, RouteBuilder, Table};
use crate::http::files::{self, Files};

pub(super) fn table(serve: &RouteBuilder, store: Files) -> Table {
    let read = |route| serve.large("files", serve.here(READ, route));
    let tablets = |route| serve.taking_in(serve.here(Need::Token, route));
    let admit = from_fn_with_state(serve.0.clone(), files::admit_upload);
    // The writer knows whether the region shares, without reading its log.
    let upload = serve.naming_writer(tablets(post(files::upload)).route_layer(admit));
    let table: [(_, Route); _] = [
        ("/v1/regions/{region}/files", serve.here(ADMIN, post(files::put))),
        ("/v1/regions/{region}/files?after&limit", read(get(files::list))),
        ("/v1/regions/{region}/files/{file}", read(get(files::get))),
        ("/v1/regions/{region}/files/share", serve.here(REVIEW, post(files::share))),
        ("/v1/regions/{region}/files/delete", serve.here(ADMIN, post(files::delete))),
        ("/sync/v1/regions/{region}/files", serve.naming_writer(tablets(get(files::welcome)))),
        ("/sync/v1/regions/{region}/files/{file}", tablets(get(files::piece))),
        ("/sync/v1/regions/{region}/files/{file}", upload),
    ];
    table.map(|(path, route)| (path, route.route_layer(Extension(store.clone())))).into()
}
