//! Puts, uploads and shares. Each writes its bytes, and then wins a mark.

use bytes::Bytes;
use cellsync_admin::{FileName, SharedFiles};
use cellsync_protocol::Digest;
use cellsync_region::caller::{Caller, revoked};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;

use super::marks::{State, Top};
use super::{NAMES_AT_ONCE, RegionFiles, Shelf};
use crate::node::Cloud;
use crate::{Error, Result};

/// How many races for a name's next mark one call may lose.
pub(super) const ATTEMPTS: usize = 64;

/// Whom a write is for.
pub(crate) struct Writer<'a> {
    pub(super) cloud: &'a Cloud,
    /// The same for each copy of an office's request. A tablet's has none.
    pub(super) request: Option<u64>,
    /// The URL of a node that knows no marks. One that is silent may still have a write under way.
    pub(super) old_node: Option<String>,
}

/// What has become of a tablet's file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Upload {
    Stored,
    /// The mark with this number has deleted its name.
    Dropped(u64),
}

impl Writer<'_> {
    pub fn new(cloud: &Cloud, request: Option<Digest>) -> Writer<'_> {
        let mut members = cloud.cluster.members().into_iter();
        let old_node = members.find(|(node, _)| node.build.starts_with("0.5."));
        let request = request.map(|request| xxhash_rust::xxh3::xxh3_64(&request.0));
        Writer { cloud, request, old_node: old_node.map(|(node, _)| node.url) }
    }

    /// Begins `write` unless the caller has been revoked or the cloud has closed, and gives up its
    /// retries at a revocation.
    pub(super) async fn if_allowed<T>(&self, write: impl Future<Output = Result<T>>) -> Result<T> {
        Box::pin(self.cloud.check_sightings()).await?;
        let Some(caller) = Caller::current() else { return write.await };
        if !caller.has_access().await? {
            return Err(revoked());
        }
        tokio::select! {
            biased;
            outcome = write => outcome,
            () = caller.until_revoked() => Err(revoked()),
        }
    }

    pub(super) fn has_won_before(&self, top: &Top) -> bool {
        self.request.is_some_and(|request| top.mark.requests.contains(&request))
    }

    /// The state of a file whose live copy is on `shelf`.
    fn live_state(&self, shelf: Shelf) -> State {
        match shelf {
            _ if self.old_node.is_some() => State::AsFound,
            Shelf::Inbox => State::Held,
            Shelf::Shared => State::Shared,
        }
    }
}

pub(super) fn contended(name: FileName) -> Error {
    Error::Contended(format!("other calls keep changing the file {name}"))
}

/// The copies of a file that one call has written or replaced, by shelf and generation.
#[derive(Default)]
struct Written(Vec<(Shelf, u64)>);

impl RegionFiles<'_> {
    /// Comes before any mark that a node of 0.5.0 would get wrong. While one is known, none is made.
    pub(super) async fn fence(&self, writer: &Writer<'_>) -> Result<()> {
        match writer.old_node {
            Some(_) => Ok(()),
            None => self.identities.fence(&self.store, &writer.cloud.context.store).await,
        }
    }

    /// Stores the office's `bytes`, whose hash is `name`, as a shared file.
    pub async fn put(&self, writer: &Writer<'_>, name: FileName, bytes: Bytes) -> Result<()> {
        self.fence(writer).await?;
        let (mut top, mut written) = (self.top(name).await?, Written::default());
        if top.mark.state == State::Deleted && writer.has_won_before(&top) {
            return Err(Error::AnswerLost("the file has been deleted since".into()));
        }
        let first = top.number;
        for _ in 0..ATTEMPTS {
            // A delete by name that has come meanwhile counts as the later call, unless it keeps
            // shared files, and so would have kept this one.
            if top.mark.deleted_at > first
                || self.store_copy(writer, &mut top, Shelf::Shared, &bytes, &mut written).await?
            {
                return self.store.delete_all(self.needless(&top, written)).await;
            }
        }
        Err(contended(name))
    }

    /// Stores a tablet's `bytes`, whose hash is `name`. A file that is shared stays so.
    pub async fn upload(
        &self,
        writer: &Writer<'_>,
        asked: Shelf,
        name: FileName,
        bytes: Bytes,
    ) -> Result<Upload> {
        self.fence(writer).await?;
        let (mut top, mut written) = (self.top(name).await?.known()?, Written::default());
        for _ in 0..ATTEMPTS {
            let outcome = if top.mark.state == State::Deleted {
                Upload::Dropped(top.mark.generation())
            } else {
                let is_shared = asked == Shelf::Shared || self.shared_size(&top).await?.is_some();
                let shelf = if is_shared { Shelf::Shared } else { Shelf::Inbox };
                if !self.store_copy(writer, &mut top, shelf, &bytes, &mut written).await? {
                    top = top.known()?;
                    continue;
                }
                Upload::Stored
            };
            return self.store.delete_all(self.needless(&top, written)).await.map(|()| outcome);
        }
        Err(contended(name))
    }

    /// Lets tablets read these files, and renews their ages. Each name must come once.
    pub async fn share(&self, writer: &Writer<'_>, names: Vec<FileName>) -> Result<SharedFiles> {
        self.fence(writer).await?;
        let outcomes = stream::iter(names.clone()).map(|name| self.share_one(writer, name));
        let outcomes: Vec<_> = outcomes.buffered(NAMES_AT_ONCE).try_collect().await?;
        let (mut answer, mut needless) = (SharedFiles::default(), Vec::new());
        for (name, (is_shared, copies)) in names.into_iter().zip(outcomes) {
            if is_shared {
                answer.shared.push(name)
            } else {
                answer.missing.push(name)
            }
            needless.extend(copies);
        }
        self.store.delete_all(needless).await.map(|()| answer)
    }

    /// Says whether the file is shared now, and which of its copies are needless.
    async fn share_one(&self, writer: &Writer<'_>, name: FileName) -> Result<(bool, Vec<Path>)> {
        let (mut top, mut written) = (self.top(name).await?, Written::default());
        for _ in 0..ATTEMPTS {
            let is_shared = match self.read_copy(Shelf::Inbox, &top).await {
                Ok(Some(bytes)) => {
                    written.0.push((Shelf::Inbox, top.mark.generation()));
                    self.store_copy(writer, &mut top, Shelf::Shared, &bytes, &mut written).await?
                }
                Ok(None) | Err(Error::Damaged(_)) => {
                    if self.copy_size(Shelf::Shared, &top).await?.is_none() {
                        return Ok((false, self.needless(&top, written)));
                    }
                    self.advance(writer, &mut top, Shelf::Shared).await?
                }
                Err(error) => return Err(error),
            };
            if is_shared {
                let moved = self.copy_path(Shelf::Inbox, name, top.mark.generation());
                let moved = (top.mark.state == State::AsFound).then_some(moved);
                return Ok((true, self.needless(&top, written).into_iter().chain(moved).collect()));
            }
        }
        Err(contended(name))
    }

    /// Writes a copy in the generation of `top`, and says whether that is live now.
    async fn store_copy(
        &self,
        writer: &Writer<'_>,
        top: &mut Top,
        shelf: Shelf,
        bytes: &Bytes,
        written: &mut Written,
    ) -> Result<bool> {
        let generation = top.mark.generation();
        if !written.0.contains(&(shelf, generation)) {
            // It replaces any copy that is there, which mends a damaged one.
            let path = self.copy_path(shelf, top.name, generation);
            let put = self.place.noting_failure(self.store.put(&path, bytes.clone()));
            writer.if_allowed(put).await?;
            written.0.push((shelf, generation));
        }
        if top.mark.state == State::Held {
            written.0.push((Shelf::Inbox, generation));
        }
        self.advance(writer, top, shelf).await
    }

    /// Tries for the mark that makes the copy on `shelf` live, and says whether it is. Either way, `top`
    /// becomes a later mark.
    async fn advance(&self, writer: &Writer<'_>, top: &mut Top, shelf: Shelf) -> Result<bool> {
        let mark = top.next(writer.live_state(shelf), writer.request);
        if self.win(writer, top, &mark).await? {
            (top.number, top.mark) = (top.number + 1, mark);
            return Ok(true);
        }
        *top = self.top(top.name).await?;
        // Many tablets may send the same bytes, and one mark does for all. The office's must name it.
        let is_the_same =
            top.mark.state == mark.state && top.mark.generation() == mark.generation();
        Ok(is_the_same && writer.request.is_none())
    }

    /// Those of the copies that neither `top` nor any later mark can make live.
    fn needless(&self, top: &Top, Written(mut copies): Written) -> Vec<Path> {
        copies.dedup();
        copies.retain(|&(shelf, generation)| top.mark.has_ended(shelf, generation));
        let paths = copies.into_iter();
        paths.map(|(shelf, generation)| self.copy_path(shelf, top.name, generation)).collect()
    }
}
