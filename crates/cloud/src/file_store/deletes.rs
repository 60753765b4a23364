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

/// A page of a delete by age begins on no more names after this long, unless its listing was slow.
const PAGE_TIME: Duration = Duration::from_secs(2);
/// The next page lists much the same again, so it then works for so many times as long, up to a limit.
const WORK_PER_LISTING: u32 = 8;
const LONGEST_PAGE_TIME: Duration = Duration::from_secs(8);
/// How many names a delete holds while it looks for the old ones.
const SCANNED_AT_ONCE: usize = 100_000;
/// A delete by age asks whether a copy has landed after its file's delete, if it is as new as this.
/// Asking that of every copy would make each night's delete read all of the region's marks.
const RECENT: TimeDelta = TimeDelta::days(2);
/// A bucket's dates are cut to seconds, so a caller's right clock may be a little ahead of them.
const CLOCK_SLACK: TimeDelta = TimeDelta::seconds(2);

/// What a delete has done about one name.
#[derive(Default)]
struct Outcome {
    has_found_file: bool,
    ended: Vec<Path>,
}

/// The dates that a delete by age goes by. They are of the store's clock.
#[derive(Clone, Copy)]
struct Cutoff {
    /// A file from before this is old.
    before: DateTime<Utc>,
    now: DateTime<Utc>,
}

impl Cutoff {
    fn may_be_old(self, asked: &DeleteFiles, copy: &Copy) -> bool {
        copy.date < self.before && !(asked.keep_shared && copy.shelf == Shelf::Shared)
    }

    /// Whether it is worth reading the marks of a name that has these `copies`.
    fn may_erase(self, asked: &DeleteFiles, copies: &[Copy]) -> bool {
        let may_have_ended = |copy: &Copy| {
            copies.len() > 1 || copy.date < self.before || self.now - copy.date < RECENT
        };
        copies.iter().any(|it| self.may_be_old(asked, it) || (!asked.dry_run && may_have_ended(it)))
    }
}

impl RegionFiles<'_> {
    /// Deletes what is `asked`, or a page of it.
    pub async fn delete(&self, writer: &Writer<'_>, asked: &DeleteFiles) -> Result<DeletedFiles> {
        if let Some(url) = writer.old_node.as_ref().filter(|_| !asked.dry_run) {
            return Err(Error::Conflict(format!(
                "the node {url} runs release 0.5.0, which would lose and serve files past a delete: \
                 upgrade it first. One that was killed counts for about 12 minutes"
            )));
        }
        if !asked.dry_run {
            self.fence(writer).await?;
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
        let (cutoff, began) = (self.cutoff(writer, asked).await?, Instant::now());
        let Listed { mut names, has_more } = match asked.paged {
            true if self.place.may_list_in_order() => {
                self.copies(asked.after, MAX_AGED_FILES).await?
            }
            // Such a listing reads every name, however few it keeps.
            true => self.copies(asked.after, SCANNED_AT_ONCE).await?,
            false => self.all_that_may_be_old(asked, cutoff).await?,
        };
        let last_listed = names.last().map(|(name, _)| *name).filter(|_| has_more);
        names.retain(|(_, copies)| cutoff.may_erase(asked, copies));
        let time = (began.elapsed() * WORK_PER_LISTING).clamp(PAGE_TIME, LONGEST_PAGE_TIME);
        let deadline = Instant::now() + time;
        let has_time =
            |&at: &usize| future::ready(at == 0 || !asked.paged || Instant::now() < deadline);
        let expire =
            |at: usize| self.expire(writer, asked, cutoff.before, names[at].0, &names[at].1);
        let outcomes = stream::iter(0..names.len()).take_while(has_time).map(expire);
        let outcomes: Vec<_> = outcomes.buffered(NAMES_AT_ONCE).try_collect().await?;
        let done = outcomes.len();
        Ok((outcomes, if done < names.len() { Some(names[done - 1].0) } else { last_listed }))
    }

    /// It refuses if they are too many for one request.
    async fn all_that_may_be_old(&self, asked: &DeleteFiles, cutoff: Cutoff) -> Result<Listed> {
        let may_be_old = |copy: &Copy| cutoff.may_be_old(asked, copy);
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

    async fn cutoff(&self, writer: &Writer<'_>, asked: &DeleteFiles) -> Result<Cutoff> {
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
            Some(before) => Ok(Cutoff { before, now }),
            None => {
                let age =
                    asked.older_than_s.and_then(|age| TimeDelta::try_seconds(age.try_into().ok()?));
                let then = age.and_then(|age| now.checked_sub_signed(age));
                // A file of exactly that age goes too.
                let before = then.map(|then| then + TimeDelta::nanoseconds(1));
                Ok(Cutoff { before: before.unwrap_or(DateTime::<Utc>::MIN_UTC), now })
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
