//! Why an exchange with the cloud failed.

use std::io;
use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use cellsync_protocol::WireError;
use cellsync_protocol::v2::codes;
use http::StatusCode;

use crate::urls::Fault;
use crate::{Error, LocalError};

/// The kind of a transport's error if the other side has answered, but TLS could not begin: its
/// certificate is wrong, or it speaks something else, as a login page does.
pub const REFUSED_HANDSHAKE: io::ErrorKind = io::ErrorKind::InvalidData;
/// The kind of a transport's error if the other side has taken the connection and closed it before TLS
/// began, as a balancer with no nodes does.
pub const DROPPED_HANDSHAKE: io::ErrorKind = io::ErrorKind::ConnectionAborted;

/// A device asks again after this long, however far off its appointment is, as the load may have ended.
const LONGEST_ABSENCE: Duration = Duration::from_secs(100);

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
    /// The cloud's store has gone back, or is a backup.
    #[error("{0}")]
    RestoreNeeded(String),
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

/// What failures with one cause have in common, whichever region or URL they come from.
pub type Symptom = (Discriminant<Failure>, Option<(StatusCode, Option<String>)>);

impl Failure {
    /// A dead link and a fault of the device's own have none, as another try costs next to nothing.
    pub fn costly_symptom(&self) -> Option<Symptom> {
        let reply = match self {
            // A gateway may name each request in its refusal.
            Failure::Status { status, .. } if self.is_refusal() => Some((*status, None)),
            Failure::Status { status, message, .. } => Some((*status, message.clone())),
            _ if self.is_dropped_handshake() => None,
            Failure::Cut(_) | Failure::Stalled | Failure::Local(_) if !self.is_refusal() => {
                return None;
            }
            _ => None,
        };
        Some((discriminant(self), reply))
    }

    /// `error` has the code and the message, if the reply has the shape of the cloud's. Gateways
    /// refuse in that shape too, so a refusal that changes the device's state must have the cloud's own code.
    pub fn of_status(
        status: StatusCode,
        error: Option<(String, String)>,
        retry_after: Option<Duration>,
    ) -> Failure {
        let (code, message) = error.unzip();
        match (status, code.as_deref(), message) {
            (StatusCode::UNAUTHORIZED, Some(codes::BAD_TOKEN), Some(message)) => {
                Failure::Lasting(Error::Unauthorized(message))
            }
            (
                StatusCode::FORBIDDEN,
                Some(codes::NOT_A_WRITE_REGION | codes::NOT_ASSIGNED),
                Some(message),
            ) => Failure::Forbidden(message),
            (StatusCode::SERVICE_UNAVAILABLE, Some(codes::RESTORE_NEEDED), Some(message)) => {
                Failure::RestoreNeeded(message)
            }
            (StatusCode::GONE | StatusCode::RANGE_NOT_SATISFIABLE, ..) => Failure::Gone,
            (status, _, message) => Failure::Status { status, message, retry_after },
        }
    }

    /// Whether one side has turned the other down, which only an operator is likely to change.
    pub fn is_refusal(&self) -> bool {
        match self {
            Failure::Cut(error) => error.kind() == REFUSED_HANDSHAKE,
            Failure::Status { status, .. } => {
                status.is_client_error()
                    && ![StatusCode::REQUEST_TIMEOUT, StatusCode::TOO_MANY_REQUESTS]
                        .contains(status)
            }
            Failure::Lasting(_) | Failure::Forbidden(_) | Failure::RestoreNeeded(_) => true,
            _ => false,
        }
    }

    pub fn is_dropped_handshake(&self) -> bool {
        matches!(self, Failure::Cut(error) if error.kind() == DROPPED_HANDSHAKE)
    }

    pub fn fault(&self) -> Fault {
        use io::ErrorKind::{NetworkDown, NetworkUnreachable};
        match self {
            Failure::Cut(it) if matches!(it.kind(), NetworkDown | NetworkUnreachable) => {
                Fault::NoNetwork
            }
            Failure::Cut(_) => Fault::Cut,
            _ => Fault::Node,
        }
    }

    /// The error that a sync of `region` ends with if this keeps happening, unless it should go on trying.
    pub fn into_lasting(self, region: &str) -> Option<Error> {
        match self {
            Failure::Lasting(error) => Some(error),
            Failure::Local(error) => Some(Error::Local(error)),
            Failure::Forbidden(cause) => Some(Error::Unauthorized(cause)),
            Failure::RestoreNeeded(_) => Some(Error::Forked(region.into())),
            _ => None,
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
            Failure::RestoreNeeded(_) => true,
            failure => matches!(failure, Failure::Cut(_) | Failure::Stalled | Failure::Unusable(_)),
        }
    }

    /// Whether the cloud itself has taken none of the request for now, and said when to return.
    pub fn is_appointment(&self) -> bool {
        matches!(
            self,
            Failure::Status {
                status: StatusCode::TOO_MANY_REQUESTS,
                message: Some(_),
                retry_after: Some(_)
            }
        )
    }

    pub fn retry_after(&self) -> Option<Duration> {
        match self {
            Failure::Status { retry_after: Some(wait), .. } if self.is_appointment() => {
                Some(LONGEST_ABSENCE.min(*wait))
            }
            Failure::Status { retry_after, .. } => *retry_after,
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
            error @ TooLarge(_) => Failure::Local(error.into()),
            Index(error) => Failure::Local(error.into()),
        }
    }
}
