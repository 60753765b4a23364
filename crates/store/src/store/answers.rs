//! What the store's errors really say: that an object is missing, or that a request may be sent again.

use std::error::Error as _;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use backon::{ExponentialBuilder, Retryable};
use futures::TryStreamExt;
use object_store::client::{HttpError, HttpErrorKind};
use object_store::path::Path;
use object_store::{Error, Result};

use super::Store;

/// How often an object that is listed is asked for, while it gets a 404 with no code.
const READS_OF_LISTED: usize = 3;
const DELETE_PAUSES: ExponentialBuilder =
    ExponentialBuilder::new().with_min_delay(Duration::from_millis(50)).with_max_times(4);

impl Store {
    /// The value of a `read` of `path`, or none if that is sure to be missing. Behind a proxy that
    /// strips S3's codes, a 404 may be the proxy's own, and only a listing is the store's word.
    pub(super) async fn find<T, F>(&self, path: &Path, read: impl Fn() -> F) -> Result<Option<T>>
    where
        F: Future<Output = Result<T>>,
    {
        for _ in 0..READS_OF_LISTED {
            let outcome = read().await;
            let is_unsure = outcome.as_ref().is_err_and(|error| is_bare_404(&error.to_string()));
            let found = self.absences.found(outcome)?;
            if !is_unsure || !Box::pin(self.is_listed(path)).await? {
                return Ok(found);
            }
        }
        Err(Error::Generic {
            store: "S3",
            source: format!("{path} is listed, but gets 404").into(),
        })
    }

    async fn is_listed(&self, path: &Path) -> Result<bool> {
        let mut before = path.to_string();
        before.pop();
        let before = Path::parse(before).unwrap_or_default();
        let mut listing = self.objects.list_with_offset(path.parent().as_ref(), &before);
        while let Some(object) = listing.try_next().await? {
            // A folder's marker is listed under the name of no object.
            if object.location >= *path {
                return Ok(object.location == *path && object.size > 0);
            }
        }
        Ok(false)
    }
}

fn is_bare_404(answer: &str) -> bool {
    answer.contains("404 Not Found") && !answer.contains("NoSuchKey")
}

/// Tells a missing object from the 404 of a bucket that is away, or of a gateway that has lost its route.
#[derive(Debug, Default)]
pub(super) struct Absences {
    /// Whether the store has been seen to give S3's code for a missing object. A proxy may strip that.
    has_codes: AtomicBool,
}

impl Absences {
    pub fn has_codes(&self) -> bool {
        self.has_codes.load(Relaxed)
    }

    /// A call's value, or none if its object is missing. The answer to a `HEAD` can't show that.
    pub fn found<T>(&self, outcome: Result<T>) -> Result<Option<T>> {
        match outcome {
            Err(Error::NotFound { source, .. }) if self.is_believed(&source.to_string()) => {
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }

    /// The S3 client gives the status and the code only as text.
    fn is_believed(&self, answer: &str) -> bool {
        if answer.contains("NoSuchKey") {
            self.has_codes.store(true, Relaxed);
            return true;
        }
        let lacks_its_code = self.has_codes() && is_bare_404(answer);
        !lacks_its_code && !answer.contains("NoSuchBucket")
    }
}

/// Whether a request's connection broke. The S3 client then repeats every call but a create.
pub(super) fn is_broken_connection(error: &Error) -> bool {
    let mut causes = std::iter::successors(error.source(), |&cause| cause.source());
    let http = causes.find_map(|cause| cause.downcast_ref::<HttpError>());
    http.is_some_and(|http| {
        matches!(http.kind(), HttpErrorKind::Interrupted | HttpErrorKind::Unknown)
    })
}

/// S3 refuses single keys of a delete inside a reply of 200, which its client doesn't repeat. Ceph does
/// so if a write overtakes the delete, as the second copy of a slow write may.
pub(super) async fn repeat_refused_delete<T, F>(delete: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let is_of_a_key = |error: &Error| error.to_string().contains("request failed for key");
    delete.retry(DELETE_PAUSES).when(is_of_a_key).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_that_has_given_its_code_for_a_missing_object_must_always_give_it() {
        let absences = Absences::default();
        let is_missing = |body: &str| {
            let source = format!("Server returned non-2xx status code: 404 Not Found: {body}");
            let outcome = Err::<(), _>(Error::NotFound { path: "a".into(), source: source.into() });
            absences.found(outcome).is_ok()
        };
        let [key, bucket] = ["<Code>NoSuchKey</Code>", "<Code>NoSuchBucket</Code>"];
        assert_eq!(["", bucket, key].map(is_missing), [true, false, true]);
        assert_eq!(["", "no such route", bucket, key].map(is_missing), [false, false, false, true]);
    }
}
