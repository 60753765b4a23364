//! The header by which tablets of 0.2.0 name their features, and learn that the cloud has them.

use axum::extract::Request;
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use cellsync_protocol::routes::FEATURES_HEADER;
use cellsync_protocol::v1::Features;
use cellsync_server::ApiError;

use super::Answer;

pub(super) async fn name_features(request: Request, next: Next) -> Response {
    let is_asked = request.headers().contains_key(FEATURES_HEADER);
    let names = is_asked.then(|| [(FEATURES_HEADER, Features::ALL.to_string())]);
    (names, next.run(request).await).into_response()
}

/// Refuses the poll of a tablet of 0.1.0, which names no features and can't read today's packs.
pub(super) fn check_release(headers: &HeaderMap) -> Answer<()> {
    if headers.contains_key(FEATURES_HEADER) {
        return Ok(());
    }
    let message = format!(
        "this cloud sends no records to a tablet of cellsync 0.1.0: upgrade the tablet, or stop a \
         proxy from removing the header {FEATURES_HEADER}"
    );
    Err(ApiError::new(StatusCode::CONFLICT, "tablet_too_old", message))
}
