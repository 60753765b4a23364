//! How a request to the admin API ended.

use anyhow::{Result, bail};
use bytes::Bytes;
use http::StatusCode;
use serde::de::DeserializeOwned;

pub(crate) enum Reply<T> {
    Done(T),
    /// A 4xx, so nothing has changed.
    Refused(StatusCode, String),
    Unknown(String),
}

impl<T> Reply<T> {
    /// The answer, if faults allowed one. They never excuse a refusal, except for load.
    pub fn or_none(self) -> Result<Option<T>> {
        match self {
            Reply::Done(answer) => Ok(Some(answer)),
            Reply::Unknown(_) | Reply::Refused(StatusCode::TOO_MANY_REQUESTS, _) => Ok(None),
            Reply::Refused(status, why) => bail!("a good request was refused with {status}: {why}"),
        }
    }

    /// The answer of a cloud that has no faults.
    pub fn required(self) -> Result<T> {
        match self {
            Reply::Done(answer) => Ok(answer),
            Reply::Refused(_, why) | Reply::Unknown(why) => bail!("a healthy cloud failed: {why}"),
        }
    }
}

impl Reply<Bytes> {
    pub fn parsed<T: DeserializeOwned>(self) -> Reply<T> {
        match self {
            Reply::Done(body) => {
                serde_json::from_slice(if body.is_empty() { b"null" } else { &body }).map_or_else(
                    |error| Reply::Refused(StatusCode::OK, error.to_string()),
                    Reply::Done,
                )
            }
            Reply::Refused(status, why) => Reply::Refused(status, why),
            Reply::Unknown(why) => Reply::Unknown(why),
        }
    }
}
