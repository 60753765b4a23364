//! Deletes by name and by age. Each wins a mark, and then erases the copies that this has ended.

use std::collections::BTreeSet;
use std::time::Duration;

use cellsync_admin::{DeleteFiles, DeletedFiles, FileName, MAX_AGED_FILES};
use cellsync_protocol::Digest;
use chrono::{DateTime, TimeDelta, Utc};
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::path::Path;
use tokio::time::Instant;

use super::listing::{Copy, Listed};
use super::marks::{Mark, State, Top};
use super::writes::{ATTEMPTS, contended};
use super::{NAMES_AT_ONCE, RegionFiles, Shelf, Writer};
use crate::{Error, Result};

/// A page of a delete by age begins on no more names after this long.
const PAGE_TIME: Duration = Duration::from_secs(2);
/// How many names a delete without pages holds while it looks for the old ones.
const SCANNED_AT_ONCE: usize = 100_000;
/// A bucket's dates are cut to seconds, so a caller's right clock may be a little ahead of them.
const CLOCK_SLACK: TimeDelta = TimeDelta::seconds(2);

/// What a delete has done about one name.
#[derive(Default)]
struct Outcome {
    has_found_file: bool,
    ended: Vec<Path>,
}

impl RegionFiles<'_> {
    /// Deletes what is `asked`, or a page of it.
    pub async fn delete(&self, writer: &Writer<'_>, asked: &DeleteFiles) -> Result<DeletedFiles> {
        if let Some(url) = writer.old_node.as_ref().filter(|_| !asked.dry_run) {
            return Err(Error::Conflict(format!(
                "the node {url} runs release 0.5.0, which would lose and serve files past a delete: \
                 upgrade it first"
            )));
        }
        let (outcomes, next) = match asked.names.is_empty() {
            true => self.delete_by_age(writer, asked).await?,
            false => {
                let names = stream::iter(BTreeSet::from_iter(asked.names.iter().copied()));
                let outcomes = names.map(|name| self.delete_name(writer, asked, name));
                (outcomes.buffered(NAMES_AT_ONCE).try_collect().await?, None)
            }
        };
        let deleted = outcomes.iter().filter(|outcome| outcome.has_found_file).count() as u64;
        if !asked.dry_run {
            self.erase(outcomes.into_iter().flat_map(|outcome| outcome.ended).collect()).await?;
        }
        Ok(DeletedFiles { deleted, next })
    }

    /// It marks even a name that has no file, which a tablet or a slow write may yet bring.
    async fn delete_name(
        &self,
        writer: &Writer<'_>,
        asked: &DeleteFiles,
        name: FileName,
    ) -> Result<Outcome> {
        for _ in 0..ATTEMPTS {
            let top = self.top(name).await?;
            if writer.has_won_before(&top) {
                return Ok(Outcome { has_found_file: false, ended: self.ended(name, &top.mark) });
            }
            let top = if asked.keep_shared { top.known()? } else { top };
            if asked.keep_shared && self.shared_size(&top).await?.is_some() {
                return Ok(Outcome::default());
            }
            let (has_found_file, mut mark) =
                (self.has_file(&top).await?, top.next(State::Deleted, writer.request));
            if !asked.keep_shared {
                mark.deleted_at = top.number + 1;
            }
            if asked.dry_run || self.win(writer, &top, &mark).await? {
                return Ok(Outcome { has_found_file, ended: self.ended(name, &mark) });
            }
        }
        Err(contended(name))
    }

    async fn has_file(&self, top: &Top) -> Result<bool> {
        for &shelf in top.mark.shelves() {
            if self.copy_size(shelf, top).await?.is_some() {
                return Ok(true);
            }
        }
        Ok(top.mark.state == State::Unknown)
    }

    /// Where copies may lie that `mark` or the deletes before it have ended.
    fn ended(&self, name: FileName, mark: &Mark) -> Vec<Path> {
        let copies = mark.ended_generations().flat_map(|ended| Shelf::BOTH.map(|on| (on, ended)));
        let copies = copies.filter(|&(shelf, generation)| mark.has_ended(shelf, generation));
        copies.map(|(shelf, generation)| self.copy_path(shelf, name, generation)).collect()
    }

    /// It also returns the last name that it has done, unless that is the last of all.
    async fn delete_by_age(
        &self,
        writer: &Writer<'_>,
        asked: &DeleteFiles,
    ) -> Result<(Vec<Outcome>, Option<FileName>)> {
        let before = self.cutoff(writer, asked).await?;
        let Listed { names, has_more } = match asked.paged {
            true => self.copies(asked.after, MAX_AGED_FILES).await?,
            false => self.all_that_may_be_old(asked, before).await?,
        };
        let deadline = Instant::now() + PAGE_TIME;
        let has_time =
            |&at: &usize| future::ready(at == 0 || !asked.paged || Instant::now() < deadline);
        let expire = |at: usize| self.expire(writer, asked, before, names[at].0, &names[at].1);
        let outcomes = stream::iter(0..names.len()).take_while(has_time).map(expire);
        let outcomes: Vec<_> = outcomes.buffered(NAMES_AT_ONCE).try_collect().await?;
        let last = names[..outcomes.len()].last().map(|(name, _)| *name);
        let next = last.filter(|_| has_more || outcomes.len() < names.len());
        Ok((outcomes, next))
    }

    /// It refuses if they are too many for one request.
    async fn all_that_may_be_old(
        &self,
        asked: &DeleteFiles,
        before: DateTime<Utc>,
    ) -> Result<Listed> {
        let may_be_old =
            |copy: &Copy| copy.date < before && !(asked.keep_shared && copy.shelf == Shelf::Shared);
        let (mut old, mut after) = (Vec::new(), None);
        loop {
            let Listed { names, has_more } = self.copies(after, SCANNED_AT_ONCE).await?;
            after = names.last().map(|(name, _)| *name);
            old.extend(names.into_iter().filter(|(_, copies)| copies.iter().any(may_be_old)));
            if old.len() > MAX_AGED_FILES {
                return Err(Error::Invalid(format!(
                    "over {MAX_AGED_FILES} files may be that old: delete them in pages, with `paged`"
                )));
            }
            if !has_more {
                return Ok(Listed { names: old, has_more });
            }
        }
    }

    /// The date before which a file is old, by the store's clock.
    async fn cutoff(&self, writer: &Writer<'_>, asked: &DeleteFiles) -> Result<DateTime<Utc>> {
        let name = Digest(writer.cloud.context.host.random()).to_string();
        let probe = Path::from_iter(["probes", &name]);
        // A create, since a folder that is full for files takes those.
        writer.if_allowed(self.store.create_or_get(&probe, "now".into())).await?;
        let found = self.store.get_dated(&probe).await?;
        self.store.delete(&probe).await?;
        let lost = || Error::Unavailable("the store of files has lost a new object".into());
        let now = found.ok_or_else(lost)?.1.last_modified;
        match asked.before {
            Some(before) if before > now + CLOCK_SLACK => Err(Error::Invalid(format!(
                "`before` is {before}, which is ahead of the store's clock at {now}: give an age"
            ))),
            Some(before) => Ok(before),
            None => {
                let age =
                    asked.older_than_s.and_then(|age| TimeDelta::try_seconds(age.try_into().ok()?));
                let then = age.and_then(|age| now.checked_sub_signed(age));
                // A file of exactly that age goes too.
                Ok(then.map_or(DateTime::<Utc>::MIN_UTC, |then| then + TimeDelta::nanoseconds(1)))
            }
        }
    }

    /// Deletes a name if it is old, and in any case its `copies` that have ended.
    async fn expire(
        &self,
        writer: &Writer<'_>,
        asked: &DeleteFiles,
        before: DateTime<Utc>,
        name: FileName,
        copies: &[Copy],
    ) -> Result<Outcome> {
        let top = self.top(name).await?;
        if top.mark.state == State::Unknown {
            tracing::error!(self.region, %name, "a delete by age skips a file with a damaged mark");
            return Ok(Outcome::default());
        }
        let live = top.live_copy(copies);
        let is_shared =
            top.mark.state == State::Shared || live.is_some_and(|copy| copy.shelf == Shelf::Shared);
        let is_old = copies.iter().any(|copy| copy.generation == top.mark.generation())
            && top.last_written(copies).is_some_and(|date| date < before)
            && !(asked.keep_shared && is_shared);
        // What a failed put has left after a delete by name must not turn that into an expiry.
        let state = if top.mark.state == State::Deleted { State::Deleted } else { State::Expired };
        let mark = top.next(state, writer.request);
        // Whoever has taken that number has renewed the file, or has deleted it.
        let has_won = is_old && (asked.dry_run || self.win(writer, &top, &mark).await?);

        let (mark, mut ended) = (if has_won { &mark } else { &top.mark }, BTreeSet::new());
        // A backup may have caught a share halfway, so that the inbox has the only copy.
        let is_needed = |copy: &Copy| {
            !has_won
                && live.is_some_and(|it| (it.shelf, it.generation) == (copy.shelf, copy.generation))
        };
        for copy in copies.iter().filter(|copy| !is_needed(copy)) {
            if mark.has_ended(copy.shelf, copy.generation) {
                ended.insert(self.copy_path(copy.shelf, name, copy.generation));
            }
        }
        if has_won {
            ended.extend(
                Shelf::BOTH.map(|shelf| self.copy_path(shelf, name, top.mark.generation())),
            );
        }
        Ok(Outcome {
            has_found_file: has_won && live.is_some(),
            ended: ended.into_iter().collect(),
        })
    }
}
