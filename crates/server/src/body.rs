//! Reading a request's body within stated limits.

use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::http::StatusCode;
use futures::StreamExt;
use tokio::time::timeout;

use crate::ApiError;

/// The longest JSON body. It has room for 1,000 records of the greatest dimension and payload.
pub const MAX_BODY_BYTES: usize = 128 << 20;
/// The most records or ids in one request.
pub const MAX_RECORDS: usize = 10_000;

const STALL: Duration = Duration::from_secs(60);
const DISCARD_FOR: Duration = Duration::from_secs(5);

/// Refuses a request that carries more than [`MAX_RECORDS`].
pub fn check_count(records: usize) -> Result<(), ApiError> {
    if records <= MAX_RECORDS {
        return Ok(());
    }
    Err(ApiError::too_large(format!(
        "the request has {records} records, but may have {MAX_RECORDS} at most"
    )))
}

/// Reads a whole body of at most `limit` bytes.
pub async fn read_body(body: Body, limit: usize) -> Result<Bytes, ApiError> {
    let declared = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
    let mut chunks = body.into_data_stream();
    let mut whole = Vec::new();
    while declared.max(whole.len()) <= limit {
        let stalled = |_| ApiError::new(StatusCode::REQUEST_TIMEOUT, "stalled", "the body stalled");
        let Some(chunk) = timeout(STALL, chunks.next()).await.map_err(stalled)? else {
            return Ok(whole.into());
        };
        let chunk = chunk.map_err(|e| ApiError::invalid(format!("the body is cut off: {e}")))?;
        if chunk.len() == declared {
            return Ok(chunk);
        }
        whole.extend_from_slice(&chunk);
    }
    discard(Body::from_stream(chunks)).await;
    Err(ApiError::too_large(format!("the request's body is too large: {limit} bytes at most")))
}

/// Reads past a refused body, for a while. A client that is still sending when the connection
/// closes sees a reset, and never the reason.
pub async fn discard(body: Body) {
    let mut chunks = body.into_data_stream();
    let _ = timeout(DISCARD_FOR, async { while let Some(Ok(_)) = chunks.next().await {} }).await;
}
