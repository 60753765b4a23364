//! Why an exchange with the cloud failed, and how long to wait before the next.

use std::io;
use std::time::Duration;

use cellsync_host::Host;
use cellsync_protocol::WireError;
use cellsync_protocol::routes::{BAD_TOKEN, JUST_REVOKED, NEVER_FIRST, NOT_ASSIGNED};
use http::StatusCode;
use tokio::time::sleep;

use crate::{Error, LocalError};

const FIRST_PAUSE: Duration = Duration::from_millis(40);
/// Short, since a link that returns should be used at once, and a dead one costs the cloud nothing.
const LONGEST_LINK_PAUSE: Duration = Duration::from_secs(1);
/// Most cuts are over within a few seconds, so this many pauses are shorter still.
const BRIEF_PAUSES: u32 = 20;
const BRIEF_PAUSE: Duration = Duration::from_millis(400);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
const PAUSE_FOR_UPGRADE: Duration = Duration::from_secs(30);

/// The outcome of one attempt.
pub type Attempt<T> = Result<T, Failure>;

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("the cloud can't be reached: {0}")]
    Cut(io::Error),
    #[error("the cloud didn't answer in time")]
    Stalled,
    #[error("the reply is not the cloud's, or is unusable: {0}")]
    Unusable(#[from] WireError),
    #[error("the reply was {status}{}", message.as_ref().map_or(String::new(), |m| format!(": {m}")))]
    Status { status: StatusCode, message: Option<String>, retry_after: Option<Duration> },
    #[error("the cloud no longer keeps this download")]
    Gone,
    #[error("the downloaded changes don't lead to the cloud's manifest")]
    Mismatch,
    #[error("a node of an earlier release can't take a pending payload: upgrade the nodes")]
    Outdated,
    /// The token is good, but not for this region.
    #[error("the cloud refused this device: {0}")]
    Forbidden(String),
    /// The sync has too few bytes left for the request, or for the rest of its reply.
    #[error("{}", Error::Budget)]
    Budget,
    /// Trying again is unlikely to help.
    #[error(transparent)]
    Lasting(Error),
    /// The fault is on the device.
    #[error(transparent)]
    Local(#[from] LocalError),
}

impl Failure {
    /// `message` is there only if the reply has the shape of the cloud's. Gateways refuse in that shape
    /// too, so a refusal that changes the device's state must have the cloud's own words.
    pub fn of_status(
        status: StatusCode,
        message: Option<String>,
        retry_after: Option<Duration>,
    ) -> Failure {
        match (status, message) {
            (StatusCode::UNAUTHORIZED, Some(message))
                if [BAD_TOKEN, JUST_REVOKED].contains(&&*message) =>
            {
                Failure::Lasting(Error::Unauthorized(message))
            }
            (StatusCode::FORBIDDEN, Some(message))
                if [NEVER_FIRST, NOT_ASSIGNED].contains(&&*message) =>
            {
                Failure::Forbidden(message)
            }
            (StatusCode::GONE | StatusCode::RANGE_NOT_SATISFIABLE, _) => Failure::Gone,
            (status, message) => Failure::Status { status, message, retry_after },
        }
    }

    /// Whether this is a cut of a link that had carried `bytes`, and so is likely to be back soon.
    pub fn is_after_progress(&self, bytes: u64) -> bool {
        matches!(self, Failure::Cut(_)) && bytes > 0
    }

    /// Whether the cloud itself has found fault with what was asked.
    pub fn rejects_request(&self) -> bool {
        match self {
            Failure::Status { status, message: Some(_), .. } => {
                matches!(
                    *status,
                    StatusCode::BAD_REQUEST | StatusCode::NOT_FOUND | StatusCode::CONFLICT
                )
            }
            failure => failure.refuses_token(),
        }
    }

    /// Whether the cloud itself has said that the token isn't good for what was asked.
    pub fn refuses_token(&self) -> bool {
        matches!(self, Failure::Forbidden(_) | Failure::Lasting(Error::Unauthorized(_)))
    }

    /// Whether the device's other connections may lead the same bad way. A node that is only busy
    /// says so with 429, and new connections would add to its work.
    pub fn calls_for_new_connections(&self) -> bool {
        match self {
            Failure::Status { status, .. } => status.is_server_error(),
            failure => matches!(failure, Failure::Cut(_) | Failure::Stalled | Failure::Unusable(_)),
        }
    }

    pub fn retry_after(&self) -> Option<Duration> {
        match self {
            Failure::Status { retry_after, .. } => *retry_after,
            Failure::Outdated => Some(PAUSE_FOR_UPGRADE),
            _ => None,
        }
    }
}

impl From<cellsync_replica::Error> for Failure {
    fn from(error: cellsync_replica::Error) -> Failure {
        use cellsync_replica::Error::*;
        match error {
            Source(error) => {
                error.downcast().map_or_else(|e| Failure::Cut(io::Error::other(e)), |f| *f)
            }
            Gone => Failure::Gone,
            Wire(error) => error.into(),
            Mismatch => Failure::Mismatch,
            Index(error) => Failure::Local(error.into()),
        }
    }
}

/// Between a half and one and a half times `mean`, so that a fleet doesn't move in step.
pub fn jitter(host: &Host, mean: Duration) -> Duration {
    mean.mul_f64(0.5 + f64::from(u16::from_le_bytes(host.random())) / 65536.0)
}

/// Pauses that grow while attempts keep failing.
#[derive(Debug, Default)]
pub struct Backoff {
    failures: u32,
    /// How many failures there have been that a retry is unlikely to help.
    lasting: usize,
}

impl Backoff {
    /// Starts the pauses again from the shortest.
    pub fn reset(&mut self) {
        *self = Backoff::default();
    }

    pub async fn pause(&mut self, host: &Host, failure: &Failure) {
        let longest = match failure {
            Failure::Cut(_) if self.failures < BRIEF_PAUSES => BRIEF_PAUSE,
            Failure::Cut(_) | Failure::Stalled => LONGEST_LINK_PAUSE,
            _ => LONGEST_PAUSE,
        };
        let pause = (FIRST_PAUSE * (1 << self.failures.min(10))).min(longest);
        self.failures = self.failures.saturating_add(1);
        sleep(jitter(host, pause)).await;
    }

    /// Pauses, unless each of `urls` and one more have given a failure that would last.
    pub async fn pause_or_give_up(
        &mut self,
        host: &Host,
        failure: Failure,
        urls: usize,
    ) -> Result<(), Error> {
        match failure {
            Failure::Budget => return Err(Error::Budget),
            Failure::Lasting(error) if self.lasting >= urls => return Err(error),
            Failure::Local(error) if self.lasting >= urls => return Err(Error::Local(error)),
            Failure::Forbidden(cause) if self.lasting >= urls => {
                return Err(Error::Unauthorized(cause));
            }
            Failure::Lasting(_) | Failure::Local(_) | Failure::Forbidden(_) => self.lasting += 1,
            // A URL that is down has no opinion.
            _ => {}
        }
        self.pause(host, &failure).await;
        Ok(())
    }
}
