//! One attempt to send a file, or to fetch a piece of one.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cellsync_protocol::WireError;
use cellsync_protocol::files::{
    DROPPED_HEADER, FileName, PIECE_BYTES, PieceHead, confirmation, inbox_path, piece_path,
    upload_path,
};
use tokio::time::Instant;

use super::{
    Arrival, Direction, FEW_WRITES, FileFolder, FileSyncer, Obstacle, Outgoing, Turn, Wanted,
};
use crate::Region;
use crate::budget::Budget;
use crate::failure::{Attempt, Failure};
use crate::link::{Purpose, Request};
use crate::reply::STALE;

/// A file is sent again only if it is late even at this speed, which is 16 kbps. On a link that is just
/// slow, an earlier copy would halve the speed of both.
const LEAST_BYTES_PER_SECOND: f64 = super::paced::LEAST_SPEED / 2.0;

/// The reply to a request for a piece, as far as it has come.
struct Piece {
    name: FileName,
    /// Where in the file its next bytes go.
    offset: u64,
    head: Vec<u8>,
    opened: Option<PieceHead>,
}

impl<T: FileFolder> FileSyncer<T> {
    fn nonce(&self) -> String {
        hex::encode(self.syncer.host.random::<8>())
    }

    pub(super) async fn send_next(&self, budget: &Budget) -> Attempt<Turn> {
        let (mut is_welcome, queue) = (self.sending.lock().await, &self.queues().outgoing);
        let Some((file, _)) = queue.lock().first() else { return Ok(Turn::Done) };
        // However this ends, a file that never gets through holds up no other.
        queue.lock().pass_over(&file);
        let set_aside = |obstacle| {
            *self.obstacle.lock() = Some(obstacle);
            queue.lock().set_aside(&file);
            Ok(Turn::Done)
        };
        let to_read = file.clone();
        let bytes = match self.offload(move |folder| folder.read_outgoing(&to_read)).await {
            Ok(Some(bytes)) => bytes,
            Ok(None) => return Ok(Turn::Done),
            Err(error) => return set_aside(Obstacle::Unreadable(error.to_string())),
        };
        let sent = self.send(&file, bytes, std::mem::take(&mut is_welcome), budget);
        let is_dropped = match self.while_link_is_free(Direction::Send, sent).await {
            None => return Ok(Turn::GaveWay),
            Some(Err(Failure::Forbidden(cause))) => {
                let (name, region, _) = &file;
                let cause = format!("the file {name} of {region} stays on the device: {cause}");
                return set_aside(Obstacle::Forbidden(cause));
            }
            Some(outcome) => outcome?,
        };
        if is_dropped {
            *self.dropped.lock() = Some((file.0, Instant::now()));
        }
        *is_welcome = true;
        *self.tolerated_writes.lock() = FEW_WRITES;
        self.offload(move |folder| folder.confirm_file(&file, is_dropped)).await?;
        self.syncer.recheck_held_polls();
        self.report(Direction::Send, None);
        Ok(Turn::Done)
    }

    /// It succeeds only on the cloud's confirmation, and says whether the office has deleted the file.
    /// Unless the last was confirmed it asks first, since a refusal would come only after the whole file.
    async fn send(
        &self,
        file @ (name, region, _): &Outgoing,
        bytes: Vec<u8>,
        is_welcome: bool,
        budget: &Budget,
    ) -> Attempt<bool> {
        if !is_welcome {
            let question = Request {
                purpose: Purpose::Upload { sending_time: Duration::ZERO },
                path: inbox_path(region),
                budget: budget.clone(),
                nonce: Some(self.nonce()),
                ..Request::default()
            };
            self.link.ask(question, |_| Ok(())).await?;
        }
        let sending_time = Duration::from_secs_f64(bytes.len() as f64 / LEAST_BYTES_PER_SECOND);
        let (purpose, nonce) = (Purpose::Upload { sending_time }, self.nonce());
        let expected = confirmation(*name, nonce.as_bytes());
        let asked = file.clone();
        let hold = self.offload(move |folder| folder.may_be_held(&asked)).await;
        let request = Request::post(purpose, upload_path(region, *name, hold), bytes, budget);
        let check = |reply: &[u8]| (reply == expected.0).then_some(()).ok_or(STALE);
        let dropped = Arc::new(OnceLock::new());
        let (nonce, flag) = (Some(nonce), Some((DROPPED_HEADER, dropped.clone())));
        match self.link.ask(Request { nonce, flag, ..request }, check).await {
            Ok(()) => Ok(dropped.get().is_some()),
            // A cut is retried at once, as it costs next to nothing. This one has cost a file.
            Err(Failure::Cut(_) | Failure::Stalled) => Err(WireError::Cut.into()),
            Err(failure) => Err(failure),
        }
    }

    /// Whether one of these regions has deleted a file, and none shares it.
    async fn is_deleted(
        &self,
        name: FileName,
        regions: &[Arc<str>],
        budget: &Budget,
    ) -> Attempt<bool> {
        let deleted = Arc::new(OnceLock::new());
        for region in regions {
            let nonce = self.nonce();
            let request = Request {
                path: piece_path(region, name, 0, 0),
                budget: budget.clone(),
                nonce: Some(nonce.clone()),
                flag: Some((DROPPED_HEADER, deleted.clone())),
                ..Request::default()
            };
            let head = self.link.ask(request, |it| PieceHead::open(it, nonce.as_bytes())).await?;
            if head.file_bytes.is_some() {
                return Ok(false);
            }
        }
        Ok(deleted.get().is_some())
    }

    pub(super) async fn fetch_next(&self, budget: &Budget) -> Attempt<Turn> {
        let (mut source, queue) = (self.fetching.lock().await, &self.queues().wanted);
        let Some((name, _)) = queue.lock().first() else { return Ok(Turn::Done) };
        let prepared = self.offload(move |folder| folder.prepare_piece(name)).await;
        let wanted = prepared.inspect_err(|_| queue.lock().pass_over(&name))?;
        let assigned = self.syncer.tablet.regions();
        let mut regions = Vec::from_iter(assigned.assigned().iter().map(|it| it.name().clone()));
        regions.sort_by_key(|region| Some(region) != source.as_ref());
        let offset = match wanted {
            Wanted::NoLonger => return Ok(Turn::Done),
            Wanted::From(offset) => offset,
            Wanted::Cached => {
                queue.lock().pass_over(&name);
                let asked = self.is_deleted(name, &regions, budget);
                let Some(answer) = self.while_link_is_free(Direction::Fetch, asked).await else {
                    return Ok(Turn::GaveWay);
                };
                // A cloud that keeps no files has deleted none, and the tablet lacks nothing.
                let is_deleted = !answer.as_ref().is_err_and(Failure::rejects_request) && answer?;
                self.offload(move |folder| folder.settle_cached(name, is_deleted)).await?;
                self.report(Direction::Fetch, None);
                return Ok(Turn::Done);
            }
        };
        for region in regions {
            let mut piece = Piece { name, offset, head: Vec::new(), opened: None };
            let fetched = self.fetch(&region, &mut piece, budget);
            let outcome = self.while_link_is_free(Direction::Fetch, fetched).await;
            let file_bytes = piece.opened.and_then(|head| head.file_bytes);
            let has_advanced = |size: &u64| piece.offset > offset || offset >= *size;
            if let Some(file_bytes) = file_bytes.filter(has_advanced) {
                *source = Some(region);
                self.finish_piece(name, offset, file_bytes).await?;
                return Ok(outcome.map_or(Turn::GaveWay, |_| Turn::Done));
            }
            match outcome {
                None => return Ok(Turn::GaveWay),
                Some(Ok(())) if piece.opened == Some(PieceHead { file_bytes: None }) => {}
                Some(Ok(())) => return Err(WireError::Cut.into()),
                Some(Err(failure)) => {
                    // The fault may be this one object's.
                    if !matches!(failure, Failure::Cut(_) | Failure::Stalled | Failure::Budget) {
                        queue.lock().pass_over(&name);
                    }
                    return Err(failure);
                }
            }
        }
        // Its tablet may have yet to send it, or the office to share it.
        queue.lock().set_aside(&name);
        self.report(Direction::Fetch, None);
        Ok(Turn::Done)
    }

    /// Saves the bytes as they come, so that a cut wastes none.
    async fn fetch(&self, region: &Arc<str>, piece: &mut Piece, budget: &Budget) -> Attempt<()> {
        let allowed = budget.download_limit(0).unwrap_or(u64::MAX);
        let limit = allowed.saturating_sub(PieceHead::BYTES as u64).min(PIECE_BYTES);
        if limit == 0 {
            return Err(Failure::Budget);
        }
        let (nonce, end) = (self.nonce(), piece.offset + limit);
        let request = Request {
            path: piece_path(region, piece.name, piece.offset, limit),
            budget: budget.clone(),
            nonce: Some(nonce.clone()),
            ..Request::default()
        };
        let save = |chunk: &[u8]| {
            let (head, bytes) =
                chunk.split_at(chunk.len().min(PieceHead::BYTES - piece.head.len()));
            piece.head.extend_from_slice(head);
            if piece.opened.is_none() && piece.head.len() == PieceHead::BYTES {
                piece.opened = Some(PieceHead::open(&piece.head, nonce.as_bytes())?);
            }
            if bytes.is_empty() {
                return Ok(());
            }
            let file_bytes = piece.opened.and_then(|head| head.file_bytes).unwrap_or(0);
            if piece.offset + bytes.len() as u64 > end.min(file_bytes) {
                return Err(crate::reply::TOO_LONG.into());
            }
            self.syncer.tablet.write_piece(piece.name, piece.offset, bytes)?;
            piece.offset += bytes.len() as u64;
            Ok(())
        };
        self.link.download(request, save).await
    }

    async fn finish_piece(&self, name: FileName, offset: u64, file_bytes: u64) -> Attempt<()> {
        let queue = &self.queues().wanted;
        let arrival = self.offload(move |it| it.finish_piece(name, offset, file_bytes)).await;
        let error = match arrival.inspect_err(|_| queue.lock().pass_over(&name))? {
            Arrival::Part | Arrival::Whole => None,
            Arrival::TooLarge => {
                Some(format!("the file {name} has {file_bytes} bytes, and doesn't fit the cache"))
            }
            Arrival::Damaged => {
                queue.lock().set_aside(&name);
                Some(format!("the file {name} arrived damaged, and will be fetched again"))
            }
        };
        self.report(Direction::Fetch, error);
        Ok(())
    }
}
