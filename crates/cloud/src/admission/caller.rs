//! Whose request a task works for, so that a revocation reaches work that is already under way.
//!
//! A write may wait for minutes after its request was let in: for its body, a turn or a slow commit.
//! So whatever appends to a log asks again, and so does whatever has read records for a reply.

use std::sync::Arc;
use std::time::Duration;

use cellsync_protocol::{Digest, Token};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::audit::KeyId;
use crate::control::Control;
use crate::log::Tip;
use crate::node::Cloud;
use crate::{Error, Result};

/// Asking again trusts a read of the control log that began at most this long ago. A revocation
/// returns only this long after it is logged, so by then no node trusts an earlier read.
pub(super) const LEASE: Duration = Duration::from_millis(500);

tokio::task_local! {
    static CURRENT: Caller;
}

/// What a request shows to be let in.
pub(crate) enum Credential {
    /// The hash of a key.
    Key(Digest),
    Token(Token),
}

/// The holder of a key or a token.
#[derive(Clone)]
pub(crate) struct Caller(Arc<(Arc<Cloud>, Credential)>, Purpose);

/// What a caller's request is for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Service,
    /// A revocation or a restore, which a closed cloud takes too.
    Recovery,
}

impl Caller {
    pub fn new(cloud: Arc<Cloud>, credential: Credential) -> Caller {
        Caller(Arc::new((cloud, credential)), Purpose::Service)
    }

    /// Lets the caller write though the cloud is closed.
    pub fn recovering(self) -> Caller {
        Caller(self.0, Purpose::Recovery)
    }

    /// Does `work` on this caller's behalf. Tasks that it spawns are the node's own.
    pub fn asks_for<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), work)
    }

    /// Refuses an edit of `control` if this task works for a caller that it has revoked.
    pub fn check_current(control: &Control) -> Result<()> {
        match Caller::current().is_none_or(|caller| caller.is_known_to(control)) {
            true => Ok(()),
            false => Err(revoked()),
        }
    }

    /// The key that this task works for, if any. It is refused if its revocation has returned.
    pub async fn confirm_current_key() -> Result<Option<KeyId>> {
        let Some(caller) = Caller::current() else { return Ok(None) };
        let Credential::Key(hash) = caller.0.1 else { return Ok(None) };
        if caller.has_access().await? { Ok(Some(KeyId::of_hash(hash))) } else { Err(revoked()) }
    }

    /// How many tokens the device that this task works for has had. An older node doesn't name it.
    pub fn tokens_given() -> Option<usize> {
        let (cloud, Credential::Token(token)) = &*Caller::current()?.0 else { return None };
        Some(cloud.control.seen()?.state.tokens_of(&token.device))
    }

    /// It is false if the caller's revocation returned before this call.
    pub async fn has_access(&self) -> Result<bool> {
        Ok(self.is_known_to(&self.control_for(&[self]).await?.state))
    }

    /// Resolves within a few seconds of the caller's revocation.
    pub async fn until_revoked(&self) {
        // Most transfers are over by then, and cost the store nothing.
        sleep(2 * LEASE).await;
        let control = &self.0.0.control;
        let is_revoked = || control.seen().is_some_and(|tip| !self.is_known_to(&tip.state));
        Box::pin(control.watch(is_revoked, || true)).await;
    }

    fn current() -> Option<Caller> {
        CURRENT.try_with(Caller::clone).ok()
    }

    fn is_known_to(&self, control: &Control) -> bool {
        match &*self.0 {
            (cloud, Credential::Key(hash)) => control.role(*hash, cloud.startup_key).is_some(),
            (_, Credential::Token(token)) => control.holder(token).is_some(),
        }
    }

    /// A state of the control log by which `callers` can be judged.
    async fn control_for(&self, callers: &[&Caller]) -> Result<Arc<Tip<Control>>> {
        let control = &self.0.0.control;
        // One that a recent read doesn't know may have been enrolled since.
        let knows_all = |tip: &Arc<Tip<Control>>| callers.iter().all(|c| c.is_known_to(&tip.state));
        match control.read_within(LEASE).filter(knows_all) {
            Some(tip) => Ok(tip),
            None => Box::pin(control.refresh()).await,
        }
    }
}

/// It is no 4xx, as an earlier step of the request, or an earlier copy, may have taken effect.
pub(crate) fn revoked() -> Error {
    Error::Unavailable("the key or token was revoked while its write waited".into())
}

/// The way back to whoever queued a write.
pub(crate) struct Reply<T> {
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
        let control = first.control_for(&Vec::from_iter(&callers)).await;
        let open = Box::pin(first.0.0.check_sightings()).await;
        let check = |caller: &Caller| match &control {
            Ok(tip) if !caller.is_known_to(&tip.state) => Err(revoked()),
            Ok(_) if caller.1 == Purpose::Recovery => Ok(()),
            Ok(_) => open.clone(),
            Err(error) => Err(error.clone()),
        };
        let mut allowed = Vec::with_capacity(writes.len());
        for (write, reply) in writes {
            match reply.caller.as_ref().map_or(Ok(()), check) {
                Ok(()) => allowed.push((write, reply)),
                Err(error) => reply.send(Err(error)),
            }
        }
        allowed
    }
}
