//! Reading records by row, and asking the disk for them ahead of time.

use std::cell::{Cell, RefCell};
use std::sync::atomic::Ordering::Relaxed;

use cellsync_codec::Record;
use cellsync_host::{Fetch, Paging, fetch_all};
use cellsync_kernels::prefetch;
use parking_lot::Mutex;

use super::{FETCH_GAP_BYTES, Records, Row, STRIPE_ROWS, StoredRecord};

const VISITED_AT_ONCE: usize = 256;
/// Fewer codes than this are decoded in less time than it takes to count the reads.
const WATCHED_CODES: usize = 16;

/// It is the whole process's, since one thread may ask for the texts that another reads.
static HIT_PAGING: Mutex<Option<Paging>> = Mutex::new(None);

fn hit_paging() -> Option<Paging> {
    HIT_PAGING.try_lock().map(|paging| paging.unwrap_or_default())
}

/// [`Paging::watch`] for the texts of so many `hits`. It waits for no lock, and holds none meanwhile.
fn watch_hits<T>(hits: usize, work: impl FnOnce(bool) -> T) -> T {
    let Some(mut paging) = hit_paging() else { return work(true) };
    let outcome = paging.watch(hits, work);
    if let Some(mut shared) = HIT_PAGING.try_lock() {
        *shared = Some(paging);
    }
    outcome
}

fn texts_of<'a>(hits: &[(&'a Records, Row)]) -> impl Iterator<Item = &'a [u8]> {
    hits.iter().filter_map(|(records, row)| records.pages.texts_around(*row))
}

/// Starts loading the ids and payloads of `hits`.
fn load_texts(hits: &[(&Records, Row)], is_paging: bool) {
    if is_paging {
        fetch_all(texts_of(hits), 0);
    }
    texts_of(hits).for_each(|texts| prefetch(&texts[..texts.len().min(1)]));
}

impl Records {
    /// Where a row's code lies, found without touching the disk. The bytes are not checked.
    #[inline]
    pub fn code(&self, row: Row) -> Option<&[u8]> {
        self.pages.code(row)
    }

    /// Starts loading the few bytes of the heap that [`Records::code`] reads to find the row.
    #[inline]
    pub fn prefetch_place(&self, row: Row) {
        self.pages.prefetch_offsets(row);
    }

    /// Whether memory has nearly all the codes, so that a search can score thousands.
    pub fn are_codes_in_memory(&self) -> bool {
        !self.are_codes_on_disk.load(Relaxed)
    }

    /// Whether it has that, or else outlines of nearly all of them.
    pub fn can_score_thousands(&self) -> bool {
        self.are_codes_in_memory() || self.outlines.cover(self.end())
    }

    /// Runs upkeep's `work` on some `codes`. If they are likely to be on the disk, it first asks for
    /// them all.
    pub fn read_codes(&self, codes: &[&[u8]], work: impl FnOnce()) {
        thread_local!(static PAGING: RefCell<Paging> = RefCell::default());
        if codes.len() < WATCHED_CODES {
            return work();
        }
        PAGING.with_borrow_mut(|paging| {
            paging.watch(codes.len(), |is_paging| {
                if is_paging {
                    fetch_all(codes.iter().copied(), FETCH_GAP_BYTES / 4);
                }
                work();
            });
        });
    }

    /// A whole record, if it matches its digest and its anchors are intact. Otherwise its score may
    /// be wrong, and the damage is noted for the writer to repair.
    pub fn checked(&self, row: Row) -> Option<StoredRecord<'_>> {
        let mut buffer = Vec::new();
        let Record { id, payload, .. } = self.read(row, &mut buffer)?;
        let code = self.code(row)?;
        if !self.anchors.are_intact_for(code) {
            self.note_damage();
            return None;
        }
        Some(StoredRecord { id: id.into(), payload: payload.into(), code })
    }

    /// [`Records::checked`] for a search's hits, which may be of several indexes.
    ///
    /// Ids and payloads are the first to leave the memory. This waits for them all at once.
    pub fn checked_hits<'a>(hits: &[(&'a Records, Row)]) -> Vec<Option<StoredRecord<'a>>> {
        let read = |is_paging| {
            load_texts(hits, is_paging);
            hits.iter().map(|(records, row)| records.checked(*row)).collect()
        };
        watch_hits(hits.len(), read)
    }

    /// Whether hits' texts have lately been on the disk.
    pub fn are_hits_paging() -> bool {
        hit_paging().is_some_and(Paging::is_likely)
    }

    /// Starts loading what [`Records::checked_hits`] would read, while a long search goes on.
    pub fn expect_hits(hits: &[(&Records, Row)]) {
        watch_hits(0, |is_paging| load_texts(hits, is_paging));
    }

    /// A call that asks the disk for the texts of `hits`, which any thread may make at any time.
    pub fn fetcher_of_hits(hits: &[(&Records, Row)]) -> impl FnOnce() + Send + use<> {
        let fetch = Fetch::new(texts_of(hits), 0);
        move || watch_hits(0, |_| fetch.start())
    }

    /// [`Records::checked`] for each of `rows`, without a copy. It asks the disk for many at once.
    pub fn visit(&self, rows: impl Iterator<Item = Row>, mut visit: impl FnMut(Row, Record<'_>)) {
        thread_local!(static PAGING: Cell<Paging> = Cell::default());
        let (mut rows, mut buffer, mut paging) = (rows.peekable(), Vec::new(), PAGING.take());
        while rows.peek().is_some() {
            let batch: Vec<Row> = rows.by_ref().take(VISITED_AT_ONCE).collect();
            paging.watch(batch.len(), |is_paging| {
                if is_paging {
                    let parts = batch
                        .iter()
                        .flat_map(|&row| [self.code(row), self.pages.texts_around(row)]);
                    fetch_all(parts.flatten(), FETCH_GAP_BYTES);
                }
                for row in batch {
                    self.read(row, &mut buffer).inspect(|&record| visit(row, record));
                }
            });
        }
        PAGING.set(paging);
    }

    /// [`Records::visit`] for very many rising `rows`. Codes that memory has no room for leave it again,
    /// or they would push out what searches read.
    pub fn visit_in_passing(&self, rows: &[Row], mut visit: impl FnMut(Row, Record<'_>)) {
        for rows in rows.chunk_by(|a, b| a / STRIPE_ROWS == b / STRIPE_ROWS) {
            self.visit(rows.iter().copied(), &mut visit);
            if !self.are_codes_in_memory() {
                self.pages.release_codes(rows[0] / STRIPE_ROWS);
            }
        }
    }

    fn read<'a>(&'a self, row: Row, buffer: &'a mut Vec<u8>) -> Option<Record<'a>> {
        let record = self.pages.record(row, buffer).map(|(record, _)| record);
        if record.is_none() && self.is_live(row) {
            self.note_damage();
        }
        record
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use cellsync_codec::{Metric, Space};
    use cellsync_host::MemoryDisk;

    use crate::{Index, Original};

    #[test]
    fn searches_do_not_score_thousands_of_codes_that_are_still_on_the_disk_after_a_boot() {
        let (disk, space) = (MemoryDisk::new(1), Space::new(2, Metric::L2, 1).unwrap());
        let open = || Index::open(disk.clone(), Path::new("/index"), space.clone()).unwrap();
        let originals = Vec::from_iter((0..4000_u32).map(|number| {
            let mut point = vec![0.0; space.width()];
            space.project(&[number as f32, 1.0], &mut point).unwrap();
            let (id, payload) = (number.to_string(), format!("\"{}\"", "p".repeat(3000)));
            Original { id, payload, point, terms: Default::default() }
        }));
        let mut index = open();
        let mut change = index.begin();
        change.upsert_originals(&originals, &|_| None).unwrap();
        change.commit(&[]).unwrap();
        drop(index);
        assert!(open().snapshot().records.can_score_thousands());

        disk.set_uncached(true);
        let mut index = open();
        let records = index.snapshot().records;
        assert!(!records.can_score_thousands());
        while index.is_busy() {
            index.maintain().unwrap();
        }
        assert!(records.can_score_thousands());
    }
}
