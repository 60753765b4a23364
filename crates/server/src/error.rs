//! The one shape of every failed request: `{"error": {"code", "message"}}`.

use axum::Router;
use axum::extract::Request;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};

use crate::{Json, discard};

/// A failed request. After a 4xx nothing has changed; after a 5xx the outcome is unknown.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    /// The HTTP status.
    pub status: StatusCode,
    /// A stable word for programs.
    pub code: &'static str,
    /// The cause, for people.
    pub message: String,
    /// The `Retry-After` header. A 429 or 503 without one says 1.
    pub retry_after_s: Option<u32>,
}

/// An error's body, as a client reads it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ErrorBody {
    /// What went wrong.
    pub error: ErrorDetail,
}

/// The inside of an [`ErrorBody`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ErrorDetail {
    /// [`ApiError::code`].
    pub code: String,
    /// [`ApiError::message`].
    pub message: String,
}

macro_rules! constructors {
    ($($(#[$doc:meta])* $code:ident => $status:ident,)*) => {$(
        $(#[$doc])*
        pub fn $code(message: impl ToString) -> ApiError {
            ApiError::new(StatusCode::$status, stringify!($code), message)
        }
    )*};
}

impl ApiError {
    /// An error with any status.
    pub fn new(status: StatusCode, code: &'static str, message: impl ToString) -> ApiError {
        ApiError { status, code, message: message.to_string(), retry_after_s: None }
    }

    constructors! {
        /// 400: the request is wrong.
        invalid => BAD_REQUEST,
        /// 401: the key is missing or unknown.
        unauthorized => UNAUTHORIZED,
        /// 403: the key doesn't allow this.
        forbidden => FORBIDDEN,
        /// 404: there is no such thing.
        not_found => NOT_FOUND,
        /// 409: it contradicts what is stored.
        conflict => CONFLICT,
        /// 410: it has been collected.
        gone => GONE,
        /// 413: it is past a size limit.
        too_large => PAYLOAD_TOO_LARGE,
        /// 429: there is too much work just now.
        overloaded => TOO_MANY_REQUESTS,
        /// 500: the server failed.
        internal => INTERNAL_SERVER_ERROR,
        /// 503: something that the server needs is away.
        unavailable => SERVICE_UNAVAILABLE,
        /// 504: the work didn't finish in the time given.
        timeout => GATEWAY_TIMEOUT,
        /// 507: the disk is full.
        disk_full => INSUFFICIENT_STORAGE,
    }

    /// Tells the client when to try again.
    pub fn retry_after(self, seconds: u32) -> ApiError {
        ApiError { retry_after_s: Some(seconds), ..self }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let error = ErrorDetail { code: self.code.into(), message: self.message };
        let mut response = (self.status, Json(ErrorBody { error })).into_response();
        let overload = [StatusCode::TOO_MANY_REQUESTS, StatusCode::SERVICE_UNAVAILABLE];
        if let Some(seconds) = self.retry_after_s.or(overload.contains(&self.status).then_some(1)) {
            response.headers_mut().insert(RETRY_AFTER, seconds.into());
        }
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> ApiError {
        ApiError::invalid(rejection.body_text())
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> ApiError {
        ApiError::invalid(rejection.body_text())
    }
}

/// Makes unknown routes and wrong methods answer with an [`ApiError`]. Call it after the last route.
pub fn with_json_errors<S: Clone + Send + Sync + 'static>(router: Router<S>) -> Router<S> {
    async fn refuse(request: Request, status: StatusCode, code: &'static str) -> ApiError {
        let message = format!("there is no {} {}", request.method(), request.uri().path());
        discard(request.into_body()).await;
        ApiError::new(status, code, message)
    }
    router
        .fallback(|request| refuse(request, StatusCode::NOT_FOUND, "not_found"))
        .method_not_allowed_fallback(|request| {
            refuse(request, StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed")
        })
}
