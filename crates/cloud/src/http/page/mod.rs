//! The fleet page. It is rendered here, a hundred devices at a time, and runs no script.

mod view;

use axum::Extension;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{Html, IntoResponse, Response};
use axum_extra::headers::authorization::Basic;
use axum_extra::headers::{Authorization, HeaderMapExt};
use cellsync_admin::Condition;
use serde::{Deserialize, Serialize};

use super::auth::Access;
use super::{Answer, Shared};

const POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'; img-src data:; \
                      form-action 'self'; frame-ancestors 'none'";

/// Which devices the page lists.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Choice {
    condition: Option<Condition>,
    region: Option<String>,
    /// Part of a device's name.
    #[serde(skip_serializing_if = "String::is_empty")]
    name: String,
    page: usize,
}

/// A browser sends a key only as a password. No other route takes one that way, so no other site
/// can make the browser act with it.
pub(super) async fn take_password(mut request: Request, next: Next) -> Response {
    let password = request.headers().typed_get::<Authorization<Basic>>();
    if let Some(bearer) = password.and_then(|basic| Authorization::bearer(basic.password()).ok()) {
        request.headers_mut().typed_insert(bearer);
    }
    let mut response = next.run(request).await;
    if response.status() == StatusCode::UNAUTHORIZED {
        let prompt = HeaderValue::from_static("Basic realm=\"cellsync: any name, and a key\"");
        response.headers_mut().insert(WWW_AUTHENTICATE, prompt);
    }
    response
}

pub(super) async fn fleet(
    State(cloud): Shared,
    Extension(access): Extension<Access>,
    choice: Result<Query<Choice>, QueryRejection>,
) -> Answer<Response> {
    let _turn = cloud.context.jobs.pages.turn("status").await;
    let (Query(choice), status) = (choice?, cloud.status(access.control()).await?);
    let now_ms = cloud.context.host.clock.unix_ms();
    let page = cloud.context.host.offload(move || view::page(&status, &choice, now_ms)).await;
    Ok(([(CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-store")], Html(page.0))
        .into_response())
}
