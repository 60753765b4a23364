//! The first slot of a log that has not been collected.
//!
//! It must never fall, and not every store can compare and swap. So each raise creates the next
//! of a series of tiny objects that are never removed. Checking the floor is then one `GET` of
//! the name after the last one known, where a `LIST` would cost ten times as much.

use object_store::path::Path;
use parking_lot::Mutex;

use crate::Result;
use crate::store::{Store, numbered, stored};

pub struct Floor {
    store: Store,
    folder: Path,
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
        Floor { store, folder: folder.clone().join("floors"), known: Mutex::default() }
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
            let path = numbered(&self.folder, newest.number + 1);
            self.store.create_or_get(&path, stored::seal(&floor).0).await?;
        }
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
        while let Some(floor) = self.store.get_value(&next(newest)).await? {
            newest = Raise { number: newest.number + 1, floor };
        }
        let mut known = self.known.lock();
        *known = known.max(Some(newest));
        Ok(newest)
    }
}
