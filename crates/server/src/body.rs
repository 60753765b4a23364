//! Reading a request's body within stated limits.

use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::http::StatusCode;
use futures::StreamExt;
use tokio::time::timeout;

use crate::lists::too_many;
use crate::{ApiError, Pace};

/// The longest JSON body. It has room for 1,000 records of the greatest dimension and payload.
pub const MAX_BODY_BYTES: usize = 128 << 20;
/// The most records or ids in one request.
pub const MAX_RECORDS: usize = 10_000;

/// How many times what has arrived of a body is set aside for it, within its stated length.
const GROWTH: usize = 16;
const STALL: Duration = Duration::from_secs(60);
const DISCARD_FOR: Duration = Duration::from_secs(5);

/// Refuses a request that carries more than [`MAX_RECORDS`].
pub fn check_count(records: usize) -> Result<(), ApiError> {
    if records <= MAX_RECORDS {
        return Ok(());
    }
    Err(ApiError::too_large(too_many(records, MAX_RECORDS)))
}

/// Reads a whole body of at most `limit` bytes, unless it stalls or trickles.
pub async fn read_body(body: Body, limit: usize) -> Result<Bytes, ApiError> {
    read_body_while(body, limit, |_| Ok(())).await
}

/// The same, but first asks `has_room` before each read, with the bytes that it holds.
pub async fn read_body_while(
    body: Body,
    limit: usize,
    mut has_room: impl FnMut(usize) -> Result<(), ApiError>,
) -> Result<Bytes, ApiError> {
    let declared = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
    let (mut chunks, mut pace) = (body.into_data_stream(), Pace::new(STALL));
    let mut whole = Vec::new();
    let refusal = loop {
        if declared.max(whole.len()) > limit {
            let message = format!("the request's body is too large: {limit} bytes at most");
            break ApiError::too_large(message);
        }
        if let Err(refusal) = has_room(whole.len()) {
            break refusal;
        }
        let stalled = || ApiError::new(StatusCode::REQUEST_TIMEOUT, "stalled", "the body stalled");
        let Some(chunk) = pace.wait_for(chunks.next()).await.ok_or_else(stalled)? else {
            return Ok(whole.into());
        };
        let chunk = chunk.map_err(|e| ApiError::invalid(format!("the body is cut off: {e}")))?;
        if chunk.len() == declared && declared > 0 {
            return Ok(chunk);
        }
        pace.moved(chunk.len());
        // Doubling alone could take twice the length for which there is room.
        let needed = whole.len() + chunk.len();
        if (whole.capacity() + 1..=declared).contains(&needed) {
            whole.reserve_exact(declared.min(GROWTH * needed) - whole.len());
        }
        whole.extend_from_slice(&chunk);
    };
    drop(whole);
    discard(Body::from_stream(chunks)).await;
    Err(refusal)
}

/// Reads past a refused body, for a while. A client that is still sending when the connection
/// closes sees a reset, and never the reason.
pub async fn discard(body: Body) {
    let mut chunks = body.into_data_stream();
    let _ = timeout(DISCARD_FOR, async { while let Some(Ok(_)) = chunks.next().await {} }).await;
}
