//! Retries for commands that work on the store directly.

use std::time::Duration;

use backon::{ExponentialBuilder, Retryable};

use crate::{Error, Result};

/// How often a call that failed is repeated. A bucket's client waits out throttling by itself.
const RETRIES: usize = 3;
const FIRST_PAUSE: Duration = Duration::from_millis(500);

/// Repeats a call of the store, with growing pauses, while that may help.
pub async fn with_retries<T, F>(call: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let backoff = ExponentialBuilder::new().with_min_delay(FIRST_PAUSE).with_max_times(RETRIES);
    call.retry(backoff)
        .when(|error| {
            matches!(error, Error::Store(_) | Error::Unavailable(_) | Error::Contended(_))
        })
        .await
}
