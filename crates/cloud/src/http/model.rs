//! A request may name its embedding model, so that one which reaches the wrong cloud is refused.

use axum::http::Uri;
use cellsync_server::ApiError;

use super::Answer;
use crate::control::Control;

/// A query parameter of all but GETs. A node of 0.4.0 refuses it, where it would ignore a header.
pub(super) const MODEL: &str = "model";

/// Refuses a request that names a model, unless the collection names the same.
pub(super) fn check(control: &Control, uri: &Uri) -> Answer<()> {
    let parameters = url::form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    for (_, asked) in parameters.filter(|(name, _)| name == MODEL) {
        let own = match control.settings().model {
            Some(own) if own == asked => continue,
            Some(own) => format!("has {own:?}"),
            None => "names none".into(),
        };
        return Err(ApiError::conflict(format!(
            "the request is for the model {asked:.256?}, but the collection {own}"
        )));
    }
    Ok(())
}
