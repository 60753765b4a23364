//! The first slot of a log that has not been collected.
//!
//! It must never fall, and not every store can compare and swap. So each raise creates the next
//! of a series of tiny objects that are never removed. Checking the floor is then one `GET` of
//! the name after the last one known, where a `LIST` would cost ten times as much.
//!
//! A lost raise looks just like the loss of the slots below it. So each has a *copy*, which only a
//! repair reads.

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use parking_lot::Mutex;

use super::past_damage::{passed_over, unless_damaged};
use crate::store::{Store, numbered, stored};
use crate::{Error, Fault, Result};

const PARALLEL_READS: usize = 32;

pub struct Floor {
    store: Store,
    folder: Path,
    copies: Path,
    slots: Path,
    known: Mutex<Option<Raise>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Raise {
    number: u64,
    floor: u64,
}

impl Floor {
    /// The floor of the log in `folder`.
    pub fn new(store: Store, folder: &Path) -> Floor {
        let [folder, copies, slots] =
            ["floors", "floor-copies", "slots"].map(|name| folder.clone().join(name));
        Floor { store, folder, copies, slots, known: Mutex::default() }
    }

    /// The floor as of some moment during this call.
    pub async fn read(&self) -> Result<u64> {
        Ok(self.newest().await?.floor)
    }

    /// Makes the floor `floor` or higher.
    pub async fn raise(&self, floor: u64) -> Result<()> {
        loop {
            let newest = self.newest().await?;
            if newest.floor >= floor {
                return Ok(());
            }
            let [path, copy] =
                [&self.folder, &self.copies].map(|it| numbered(it, newest.number + 1));
            let own = stored::seal(&floor).0;
            // Racing nodes agree by way of the copy. Each vouches for any floor up to its own.
            let first = self.store.create_or_get(&copy, own.clone()).await?;
            let is_vouched = stored::open(&copy, &first).is_ok_and(|(it, _): (u64, _)| it <= floor);
            self.store.create_or_get(&path, if is_vouched { first } else { own }).await?;
        }
    }

    /// Gives each sound raise the copy that it lacks.
    pub async fn copy_raises(&self) -> Result<()> {
        let copied = self.store.list_numbers(&self.copies).await?;
        let stored = self.store.list_numbers(&self.folder).await?.into_iter();
        let copy = |number| self.repeat(number, [&self.folder, &self.copies], u64::MAX);
        let lacking = stored.filter(|number| copied.binary_search(number).is_err());
        stream::iter(lacking).map(copy).buffered(PARALLEL_READS).try_collect().await
    }

    /// Makes lost raises again from their copies, unless that would leave the log no slot.
    pub async fn put_back_lost_raises(&self) -> Result<()> {
        let stored = self.store.list_numbers(&self.folder).await?;
        let last_slot = self.store.list_numbers(&self.slots).await?.pop().unwrap_or(0);
        let copied = self.store.list_numbers(&self.copies).await?.into_iter();
        for number in copied.filter(|number| stored.binary_search(number).is_err()) {
            self.repeat(number, [&self.copies, &self.folder], last_slot).await?;
        }
        Ok(())
    }

    /// Takes a `backup`'s sound raises up to the floor `highest`, where this store lacks them or has no
    /// sound copy of them. It returns the objects that it has stored.
    pub(super) async fn mend(&self, backup: &Floor, highest: u64) -> Result<Vec<Path>> {
        let mend = |number| async move {
            let [path, copy] = [&self.folder, &self.copies].map(|it| numbered(it, number));
            let floor = unless_damaged(backup.store.get_value::<u64>(&path).await)?;
            let Some(floor) = floor.filter(|&floor| floor <= highest) else {
                return Ok(Vec::new());
            };
            let (raise, mut taken) = (stored::seal(&floor).0, Vec::new());
            if self.store.get(&path).await?.is_none() {
                self.store.create_or_get(&path, raise.clone()).await?;
                taken.push(path.clone());
            }
            if unless_damaged(self.store.get_value::<u64>(&copy).await)?.is_none()
                && self.store.get(&path).await?.is_some_and(|own| own == raise)
                && backup.store.get(&copy).await?.is_some()
            {
                self.store.put(&copy, raise).await?;
                taken.push(copy);
            }
            Result::Ok(taken)
        };
        let numbers = backup.store.list_numbers(&self.folder).await?;
        stream::iter(numbers).map(mend).buffered(PARALLEL_READS).try_concat().await
    }

    /// Repeats one folder's raise in the other, if it is sound and its floor is at most `highest`.
    async fn repeat(&self, number: u64, folders: [&Path; 2], highest: u64) -> Result<()> {
        let [from, to] = folders.map(|folder| numbered(folder, number));
        match self.store.get_value::<u64>(&from).await {
            Ok(Some(floor)) if floor <= highest => {
                self.store.create_or_get(&to, stored::seal(&floor).0).await.map(drop)
            }
            Ok(_) | Err(Error::Damaged(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Reads every raise back, and lists the faults of those that are damaged.
    pub async fn verify(&self) -> Result<Vec<Fault>> {
        let read = |number| async move {
            self.store.get_value::<u64>(&numbered(&self.folder, number)).await
        };
        let numbers = self.store.list_numbers(&self.folder).await?;
        let (mut reads, mut faults) =
            (stream::iter(numbers).map(read).buffered(PARALLEL_READS), Vec::new());
        while let Some(read) = reads.next().await {
            match read {
                Err(Error::Damaged(fault)) => faults.push(passed_over(fault)),
                read => _ = read?,
            }
        }
        Ok(faults)
    }

    pub fn forget(&self) {
        self.known.lock().take();
    }

    /// Spares the next read its `LIST`, where there is no reason to expect many raises.
    pub fn search_from_start(&self) {
        self.known.lock().get_or_insert(Raise { number: 0, floor: 1 });
    }

    async fn newest(&self) -> Result<Raise> {
        let known = *self.known.lock();
        let mut newest = match known {
            Some(raise) => raise,
            None => {
                let listed = self.store.list_numbers(&self.folder).await?.pop().unwrap_or(0);
                Raise { number: listed.saturating_sub(1), floor: 1 }
            }
        };
        let next = |raise: Raise| numbered(&self.folder, raise.number + 1);
        while let Some(floor) = self.raised_to(&next(newest)).await? {
            newest = Raise { number: newest.number + 1, floor: floor.max(newest.floor) };
        }
        let mut known = self.known.lock();
        *known = known.max(Some(newest));
        Ok(newest)
    }

    /// The floor of the raise at `path`. If that is damaged, the slots that it has left show it, unless
    /// they have a gap: one before that may be kept, or may have been created after its collection.
    async fn raised_to(&self, path: &Path) -> Result<Option<u64>> {
        match self.store.get_value(path).await {
            Err(error @ Error::Damaged(_)) => {
                tracing::error!(%error, "taking a log's first stored slot for its floor");
                let left = Box::pin(self.store.list_numbers(&self.slots)).await?;
                let has_gap = left.windows(2).any(|pair| pair[0] + 1 != pair[1]);
                left.first().filter(|_| !has_gap).map(|&first| Some(first)).ok_or(error)
            }
            read => read,
        }
    }
}
