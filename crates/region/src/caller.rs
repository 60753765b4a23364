//! Whose request a task works for, so that a revocation reaches work that is already under way.
//!
//! A write may wait for minutes after its request was let in: for its body, a turn or a slow commit.
//! So whatever appends to a log asks again, and so does whatever has read records for a reply.

use std::sync::Arc;

use async_trait::async_trait;
use cellsync_protocol::{Digest, Token};
use cellsync_store::{Error, Result};
use tokio::sync::oneshot;

use crate::KeyId;

tokio::task_local! {
    static CURRENT: Caller;
}

/// What a request shows to be let in.
pub enum Credential {
    /// The hash of a key.
    Key(Digest),
    Token(Token),
}

/// What knows which keys and tokens are in force.
#[async_trait]
pub trait AccessControl: Send + Sync {
    /// Whether each credential is in force. One whose revocation has returned is not.
    async fn are_in_force(&self, credentials: &[&Credential]) -> Result<Vec<bool>>;

    /// Resolves within a few seconds of a credential's revocation.
    async fn until_revoked(&self, credential: &Credential);

    /// Fails if the cloud is closed until a restore.
    async fn check_takes_writes(&self) -> Result<()>;

    /// How many tokens a device has had.
    fn tokens_given(&self, device: &str) -> Option<usize>;
}

/// The holder of a key or a token.
#[derive(Clone)]
pub struct Caller {
    access: Arc<dyn AccessControl>,
    credential: Arc<Credential>,
    purpose: Purpose,
}

/// What a caller's request is for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Service,
    /// A revocation or a restore, which a closed cloud takes too.
    Recovery,
}

impl Caller {
    pub fn new(access: Arc<dyn AccessControl>, credential: Credential) -> Caller {
        Caller { access, credential: Arc::new(credential), purpose: Purpose::Service }
    }

    /// The caller that this task works for, if any.
    pub fn current() -> Option<Caller> {
        CURRENT.try_with(Caller::clone).ok()
    }

    pub fn credential(&self) -> &Credential {
        &self.credential
    }

    /// Lets the caller write though the cloud is closed.
    pub fn recovering(self) -> Caller {
        Caller { purpose: Purpose::Recovery, ..self }
    }

    /// Does `work` on this caller's behalf. Tasks that it spawns are the node's own.
    pub fn asks_for<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), work)
    }

    /// The key that this task works for, if any. It is refused if its revocation has returned.
    pub async fn confirm_current_key() -> Result<Option<KeyId>> {
        let Some(caller) = Caller::current() else { return Ok(None) };
        let Credential::Key(hash) = *caller.credential else { return Ok(None) };
        if caller.has_access().await? { Ok(Some(KeyId::of_hash(hash))) } else { Err(revoked()) }
    }

    /// How many tokens the device that this task works for has had. An older node doesn't name it.
    pub fn tokens_given() -> Option<usize> {
        let caller = Caller::current()?;
        let Credential::Token(token) = caller.credential() else { return None };
        caller.access.tokens_given(&token.device)
    }

    /// It is false if the caller's revocation returned before this call.
    pub async fn has_access(&self) -> Result<bool> {
        Ok(self.access.are_in_force(&[self.credential()]).await? == [true])
    }

    /// Resolves within a few seconds of the caller's revocation.
    pub async fn until_revoked(&self) {
        self.access.until_revoked(&self.credential).await;
    }
}

/// It is no 4xx, as an earlier step of the request, or an earlier copy, may have taken effect.
pub fn revoked() -> Error {
    Error::Unavailable("the key or token was revoked while its write waited".into())
}

/// The way back to whoever queued a write.
pub struct Reply<T> {
    sender: oneshot::Sender<Result<T>>,
    caller: Option<Caller>,
}

impl<T> Reply<T> {
    /// One for the caller that this task works for.
    pub fn channel() -> (Reply<T>, oneshot::Receiver<Result<T>>) {
        let (sender, receiver) = oneshot::channel();
        (Reply { sender, caller: Caller::current() }, receiver)
    }

    /// Whether nobody waits for it any more.
    pub fn is_closed(&self) -> bool {
        self.sender.is_closed()
    }

    pub fn send(self, outcome: Result<T>) {
        _ = self.sender.send(outcome);
    }

    /// Refuses the writes of revoked callers and those that a closed cloud doesn't take, and returns
    /// the others.
    pub async fn refuse_revoked<W>(writes: Vec<(W, Reply<T>)>) -> Vec<(W, Reply<T>)> {
        let callers = Vec::from_iter(writes.iter().filter_map(|(_, reply)| reply.caller.clone()));
        let Some(first) = callers.first() else { return writes };
        let credentials = Vec::from_iter(callers.iter().map(Caller::credential));
        let mut in_force = first.access.are_in_force(&credentials).await.map(Vec::into_iter);
        let open = first.access.check_takes_writes().await;
        let mut check_next = |caller: &Caller| match in_force.as_mut().map(Iterator::next) {
            Ok(Some(true)) if caller.purpose == Purpose::Recovery => Ok(()),
            Ok(Some(true)) => open.clone(),
            Ok(_) => Err(revoked()),
            Err(error) => Err(error.clone()),
        };
        let mut allowed = Vec::with_capacity(writes.len());
        for (write, reply) in writes {
            match reply.caller.as_ref().map_or(Ok(()), &mut check_next) {
                Ok(()) => allowed.push((write, reply)),
                Err(error) => reply.send(Err(error)),
            }
        }
        allowed
    }
}
