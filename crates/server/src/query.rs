//! Query parameters. One that a route doesn't know is refused, as it may be a misspelt safeguard.

use axum::extract::FromRequestParts;
use axum::http::Uri;
use axum::http::request::Parts;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::ApiError;

/// A request's query parameters, with JSON errors. Give `T` serde's `deny_unknown_fields`.
#[derive(Clone, Debug)]
pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        Ok(Query(axum::extract::Query::try_from_uri(&parts.uri)?.0))
    }
}

/// Refuses any query parameter, for a route that has none.
pub fn refuse_query(uri: &Uri) -> Result<(), ApiError> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct NoParameters {}

    axum::extract::Query::<NoParameters>::try_from_uri(uri)?;
    Ok(())
}
