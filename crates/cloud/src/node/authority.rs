//! Keeping the cloud's certificate authority, which every tablet has been given by hand.

use bytes::Bytes;
use cellsync_protocol::Digest;
use cellsync_store::backend::EXPOSED_AUTHORITY;
use cellsync_store::{AUTHORITY, Fault, Store, stored};
use object_store::path::Path;

use crate::{Error, Result};

/// It tells a store that has lost its authority from one that is yet to have one.
pub(super) const ISSUED: &str = "tls/issued";

pub(crate) async fn mark_issued(store: &Store) -> Result<()> {
    match store.get(&ISSUED.into()).await? {
        Some(_) => Ok(()),
        None => store.put_value(&ISSUED.into(), &()).await,
    }
}

/// Fails if the store has had an authority, and that was not removed to be replaced.
pub(crate) async fn check_not_lost(store: &Store) -> Result<()> {
    if store.get(&ISSUED.into()).await?.is_none() || store.get(&AUTHORITY.into()).await?.is_some() {
        return Ok(());
    }
    let fault = Fault::from(format!(
        "the store has lost {AUTHORITY}, which tablets trust: copy it from a backup. To make another, \
         stop all nodes, remove the store's folder tls, and give tablets the new ca.pem"
    ));
    Err(Error::Damaged(fault.blaming(AUTHORITY.into())))
}

/// Gives the store `to` an `authority` in place of its own.
pub(super) async fn replace(to: &Store, authority: Bytes) -> Result<()> {
    let had_another = read(to).await?.is_some();
    to.put(&AUTHORITY.into(), authority).await?;
    if had_another { to.delete(&EXPOSED_AUTHORITY.into()).await } else { Ok(()) }
}

/// Keeps the authority that a `backup` is about to lose. The next may have been made by mistake.
pub(super) async fn set_aside(backup: &Store) -> Result<()> {
    let Some((digest, bytes)) = read(backup).await? else { return Ok(()) };
    let name = format!("tls/replaced-{digest}");
    tracing::warn!(
        "the copy takes the store's certificate authority, which is not the one that it had. If \
         tablets still trust that one, copy {name} over {AUTHORITY}"
    );
    backup.put(&name.into(), bytes).await
}

/// A store's authority, if it has a sound one.
async fn read(store: &Store) -> Result<Option<(Digest, Bytes)>> {
    let path = Path::from(AUTHORITY);
    Ok(store.get(&path).await?.and_then(|it| Some((stored::digest(&path, &it).ok()?, it))))
}

/// Copies what `from` says of its authority, unless `to` has another or none.
pub(super) async fn copy_marks(from: &Store, to: &Store) -> Result<()> {
    let (theirs, own) = (read(from).await?, read(to).await?);
    if own.is_none() || (theirs.is_some() && theirs != own) {
        return Ok(());
    }
    to.copy_from(from, [Path::from(ISSUED)]).await?;
    let exposed = Path::from(EXPOSED_AUTHORITY);
    match (from.get(&exposed).await?, to.get(&exposed).await?) {
        (Some(mark), None) => to.put(&exposed, mark).await,
        // The operator has chosen to go on trusting it. A mark with content is of an exposed backup.
        (None, Some(mark))
            if mark.is_empty() && theirs == own && to.is_untouched_copy().await? =>
        {
            to.delete(&exposed).await
        }
        _ => Ok(()),
    }
}
