//! Copying logs that are being appended to and collected.

use cellsync_store::log::Floor;
use cellsync_store::{Store, leading_number, numbered, stored, with_retries};
use futures::future::try_join_all;
use object_store::path::Path;

use super::objects::{Content, Listing, Listings, last_number, list};
use super::{ATTEMPTS, Copier, other_store};
use crate::{Error, Result};

/// How many checkpoints a log keeps.
const KEPT_CHECKPOINTS: usize = 2;

impl Copier<'_> {
    pub(super) async fn lone_log(&self, log: &str) -> Result<()> {
        self.logs_and(&[log.into()], || async { Ok(()) }).await
    }

    /// Copies `logs` and then what they refer to, and again if any was collected meanwhile.
    pub(super) async fn logs_and<F: Future<Output = Result<()>>>(
        &self,
        logs: &[String],
        copy_referred: impl Fn() -> F,
    ) -> Result<()> {
        let list_floors =
            || try_join_all(logs.iter().map(|log| self.list_both(format!("{log}/floors"))));
        let mut floors = list_floors().await?;
        for attempt in 1..=ATTEMPTS {
            let mut is_whole = true;
            for (log, floors) in logs.iter().zip(&floors) {
                is_whole &= self.log(log, floors, attempt == ATTEMPTS).await?;
            }
            // What has gone meanwhile was needed by none of what was copied before it.
            copy_referred().await?;
            let before = std::mem::replace(&mut floors, list_floors().await?);
            // What stays missing with no collection is damage, which a first run reports at its end.
            let is_final = attempt == ATTEMPTS && self.run.last_backup().is_none();
            if (is_whole || is_final)
                && before.iter().zip(&floors).all(|(a, b)| a.stored == b.stored)
            {
                return Ok(());
            }
        }
        let logs = logs.join(" or ");
        Err(Error::Unavailable(format!(
            "{logs} keeps being collected during the copy, or else lacks a slot or a checkpoint"
        )))
    }

    /// Says whether the copy has got all that the log keeps.
    async fn log(&self, log: &str, floors: &Listings, is_last_attempt: bool) -> Result<bool> {
        let is_dispensable = log == "epochs" || log.starts_with("published/");
        let (folder, floor) = (format!("{log}/slots"), Floor::new(self.from.clone(), &log.into()));
        let slot_path = |number| numbered(&Path::from(&*folder), number);
        let copied = list(self.to, &folder).await?;
        // The store doesn't continue the copy if it has been put back to an older backup.
        let last = last_number(&copied);
        let has_last = last == 0
            || match is_same_slot(self.from, self.to, &slot_path(last)).await {
                // The other logs show whose history it is.
                Ok(false) | Err(Error::Damaged(_))
                    if is_dispensable && self.is_passed_over(&folder, last, &floor).await? =>
                {
                    true
                }
                is_same => is_same?,
            };
        let floor = with_retries(|| floor.read()).await?;
        if !(has_last || last < floor) {
            return Err(Error::Conflict(format!(
                "{}. But if the store has only lost the end of {log}, repair it from this backup with \
                 `cellsync verify --repair-from`",
                other_store()
            )));
        }
        if !self.has_copys_floor(floors).await? {
            let lacked = floors.only_copied().last().filter(|_| has_last);
            return Err(lacked.map_or_else(other_store, |path| {
                let advice = "But if the store has only lost";
                Error::Conflict(format!("{}. {advice} {path}, copy that into it", other_store()))
            }));
        }

        let mut is_whole = self.checkpoints(log, floor).await?;
        is_whole &= self.copy_new(floors, Content::Floor(floor)).await?;
        if floor > 1 {
            self.deferred.lock().collected_logs.insert(log.into());
        }
        // A listing may miss a slot that was created while it ran, and yet show the next.
        let mut listed = list(self.from, &folder).await?;
        let kept = (floor..=last_number(&listed)).map(slot_path);
        let mut stored = Listing::new();
        for path in kept {
            // A slot that the last backup has done without holds up no later one.
            let is_new = leading_number(&path) > Some(self.run.last_slot(log));
            stored.extend(listed.remove_entry(&path).or(is_new.then_some((path, 0))));
        }
        let slots = Listings { folder, stored, copied };
        is_whole &= match is_dispensable {
            true => self.copy_new(&slots, Content::DispensableSlot).await? || is_last_attempt,
            false => self.copy_new(&slots, Content::Slot).await?,
        };
        let stripes = self.folder(format!("{log}/stripes"), Content::Bulk).await?;

        // The copy's readers go by the copy's floor.
        let own_floor = Floor::new(self.to.clone(), &log.into());
        let floor = if floor > 1 { floor.min(with_retries(|| own_floor.read()).await?) } else { 1 };
        let copied = slots.copied.into_keys().chain(stripes.copied.into_keys());
        self.note_obsolete(copied.filter(|it| leading_number(it).is_some_and(|it| it < floor)));
        Ok(is_whole)
    }

    /// Lists a folder of `log` whose objects are named after slots. Unless the last backup has such
    /// a slot, the object may be of another history, and so counts as not copied.
    pub(super) async fn list_named_after_slots(&self, log: &str, kind: &str) -> Result<Listings> {
        let mut listings = self.list_both(format!("{log}/{kind}")).await?;
        let end = self.run.last_slot(log);
        listings.copied.retain(|path, _| leading_number(path) <= Some(end));
        Ok(listings)
    }

    /// Says whether the copy has a checkpoint that the slots from `floor` on can follow.
    async fn checkpoints(&self, log: &str, floor: u64) -> Result<bool> {
        let mut listings = self.list_named_after_slots(log, "checkpoints").await?;
        let are_all_copied = self.copy_new(&listings, Content::Note).await?;
        listings.copied = list(self.to, &listings.folder).await?;
        // A listing may miss both the checkpoints that are replaced while it runs, and the new ones.
        let reaches_floor = floor == 1 || last_number(&listings.copied) >= floor;
        (0..KEPT_CHECKPOINTS).for_each(|_| _ = listings.copied.pop_last());
        self.note_obsolete(listings.only_copied());
        Ok(are_all_copied && reaches_floor)
    }

    /// Whether the copy's last collection was one of the store's. Two histories that have the same
    /// slots may have been collected at different times.
    async fn has_copys_floor(&self, floors: &Listings) -> Result<bool> {
        let number = last_number(&floors.copied);
        if number == 0 || number > last_number(&floors.stored) {
            return Ok(number == 0);
        }
        let path = numbered(&Path::from(&*floors.folder), number);
        let (original, copy) = self.get_both(&path).await?;
        let [original, copy] = [original, copy].map(|it| stored::digest(&path, &it?).ok());
        Ok(original.zip(copy).is_none_or(|(original, copy)| original == copy))
    }

    /// Whether the store's nodes read past its slot with this `number`, and so give that to no other.
    async fn is_passed_over(&self, slots: &str, number: u64, floor: &Floor) -> Result<bool> {
        let path = numbered(&slots.into(), number);
        Ok(match with_retries(|| self.from.get(&path)).await? {
            Some(bytes) => stored::digest(&path, &bytes).is_err(),
            None => {
                last_number(&list(self.from, slots).await?) > number
                    || (number > 1 && with_retries(|| floor.read()).await? == number)
            }
        })
    }
}

/// Whether the `store` has the `copy`'s slot at `path`, which stands for all before it.
pub(super) async fn is_same_slot(store: &Store, copy: &Store, path: &Path) -> Result<bool> {
    let (stored, copied) = (|| store.get(path), || copy.get(path));
    let both = tokio::try_join!(biased; with_retries(stored), with_retries(copied))?;
    let (Some(original), Some(copy)) = both else { return Ok(false) };
    Ok(original == copy || stored::digest(path, &original)? == stored::digest(path, &copy)?)
}
