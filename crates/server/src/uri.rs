//! The parameters in a request's path and query, with errors in JSON.

use axum::extract::FromRequestParts;
use axum::http::Uri;
use axum::http::request::Parts;
use serde::de::DeserializeOwned;

use crate::ApiError;

/// The parameters in a request's path.
#[derive(Clone, Debug)]
pub struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        Ok(Path(axum::extract::Path::from_request_parts(parts, state).await?.0))
    }
}

/// A request's query parameters.
#[derive(Clone, Debug)]
pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        Ok(Query(axum::extract::Query::try_from_uri(&parts.uri)?.0))
    }
}

/// Refuses any query parameter but those in `known`, whose names are joined by `&`. A misspelt
/// one would otherwise be ignored in silence.
pub fn check_query(uri: &Uri, known: &str) -> Result<(), ApiError> {
    let given = axum::extract::Query::<Vec<(String, String)>>::try_from_uri(uri)?.0;
    let is_known = |name: &str| known.split_terminator('&').any(|known| known == name);
    let Some((unknown, _)) = given.iter().find(|(name, _)| !is_known(name)) else { return Ok(()) };
    let takes = if known.is_empty() { "none".into() } else { known.replace('&', ", ") };
    Err(ApiError::invalid(format!(
        "unknown query parameter `{unknown:.64}`: this call takes {takes}"
    )))
}
