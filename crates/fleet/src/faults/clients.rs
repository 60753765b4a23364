//! The clients of a fault test. They all aim at the records that were written last, so that reads
//! race commits, deletes race uploads and promotions race deletes. None judges an answer.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;

use crate::data::FIRST_QUERY;
use crate::harness::{Client, Clock, Cursor, Tablet};
use crate::history::{Filter, Imported, PageRequest, Party, Record, Time};
use crate::traffic::{capture, insert, random, record};

const QUERIES: u64 = 500;
/// The mean age, counted in writes, of the record that a client picks.
const MEAN_AGE: f64 = 25.0;

/// What clients group and count by. Imported records have the first, and written ones the second.
const FIELDS: [&str; 2] = ["feeder", "revision"];
const PAGES: usize = 3;

/// One client's sense of time and chance.
pub struct Pace {
    clock: Clock,
    end: Time,
    pub random: ChaCha8Rng,
}

impl Pace {
    pub fn new(clock: Clock, end: Time, seed: u64, client: u64) -> Pace {
        Pace { clock, end, random: random(seed, client) }
    }

    /// Waits about `mean`, and says whether the test is still on. A mean of zero means never.
    pub fn wait(&mut self, mean: Duration) -> bool {
        let due = self.clock.now() + mean.mul_f64(self.random.random_range(0.2..1.8));
        self.clock.sleep_until(due.min(self.end));
        due < self.end && !mean.is_zero()
    }

    pub(super) fn wait_ms(&mut self, mean: u64) -> bool {
        self.wait(Duration::from_millis(mean))
    }

    pub(super) fn recent<T: Clone>(&mut self, items: &[T]) -> Option<T> {
        let age = (MEAN_AGE * self.random.sample::<f64, _>(Exp1)) as usize;
        items.iter().rev().nth(age).cloned()
    }
}

/// What the clients of one region share.
pub struct RegionClients {
    pub office: Client,
    imported: Imported,
    /// The next unused row. It numbers revisions too.
    next_row: AtomicU64,
    /// Every record that was written or deleted, in about the order of that.
    pub(super) touched: Mutex<Vec<Record>>,
    /// Those that the back office may write again.
    targets: Mutex<Vec<Record>>,
    /// Captures whose adds have returned, and that haven't been seen in the feed.
    unseen: Mutex<HashMap<String, Record>>,
}

impl RegionClients {
    pub fn new(office: Client, imported: Imported, spare: Range<u64>) -> RegionClients {
        let (touched, targets, unseen) = Default::default();
        RegionClients { office, imported, next_row: spare.start.into(), touched, targets, unseen }
    }

    /// About `count` of the touched records, from all through the test.
    pub fn sample(&self, count: usize) -> Vec<Record> {
        let touched = self.touched.lock();
        touched.iter().rev().step_by(touched.len() / count + 1).cloned().collect()
    }

    /// Inserts, overwrites, promotes and deletes, a few at a time.
    pub fn write(&self, node: &Client, pace: &mut Pace) -> Result<()> {
        while pace.wait_ms(150) {
            let (mut upsert, mut to_delete) = (Vec::<Record>::new(), Vec::<Record>::new());
            for _ in 0..pace.random.random_range(1..=6) {
                let row = self.new_row();
                let old = self.pick_target(pace);
                if upsert.iter().chain(&to_delete).any(|record| record.id == old.id) {
                    continue;
                }
                match pace.random.random_range(0..10) {
                    0..4 => upsert.push(insert(row, 0)),
                    4 => upsert.push(record(old.id, row, row)),
                    5 => upsert.push(record(old.id, old.row, row)),
                    _ => to_delete.push(old),
                }
            }
            self.touched.lock().extend(upsert.iter().chain(&to_delete).cloned());
            let ids = to_delete.into_iter().map(|record| record.id).collect();
            if node.change(upsert.clone(), ids).is_ok() {
                self.targets.lock().extend(upsert);
            }
        }
        Ok(())
    }

    /// Asks one node all that could show it to be stale.
    pub fn read(&self, node: &Client, pace: &mut Pace) -> Result<()> {
        while pace.wait_ms(150) {
            let Some(record) = pace.recent(&self.touched.lock()) else { continue };
            match pace.random.random_range(0..3) {
                0 => drop(node.region()),
                1 => drop(node.read(&record.id)),
                _ => probe(node, record.row),
            }
        }
        Ok(())
    }

    /// Reads the feed as it grows, offers its captures to the writers, and acknowledges some.
    pub fn follow_feed(&self, nodes: &Client, pace: &mut Pace) -> Result<()> {
        let mut cursor = Cursor::default();
        while pace.wait_ms(100) {
            let page = nodes.feed(&mut cursor).unwrap_or_default();
            if !page.is_empty() && cursor.skipped % 5 == 0 {
                nodes.ack(&cursor).ok();
            }
            // An add that is still being retried is left alone: after a delete, a retry is a new add.
            let mut unseen = self.unseen.lock();
            self.targets.lock().extend(page.iter().filter_map(|stored| unseen.remove(&stored.id)));
        }
        Ok(())
    }

    /// Adds captures, deletes some again, and looks for each at once.
    pub fn capture(&self, tablet: &Tablet, pace: &mut Pace) -> Result<()> {
        let mut own: Vec<Record> = Vec::new();
        while pace.wait_ms(100) {
            let changed = match pace.recent(&own).filter(|_| pace.random.random_bool(0.25)) {
                Some(record) => {
                    tablet.client.delete(vec![record.id.clone()]).ok();
                    vec![record]
                }
                None => {
                    let rows = (0..pace.random.random_range(1..=3)).map(|_| self.new_row());
                    let records = Vec::from_iter(rows.map(|row| capture(&tablet.name, row)));
                    let added = tablet.client.add(records.clone());
                    added.with_context(|| format!("{} can't add", tablet.name))?;
                    self.unseen.lock().extend(records.iter().map(|r| (r.id.clone(), r.clone())));
                    own.extend(records.iter().cloned());
                    records
                }
            };
            probe(&tablet.client, changed[0].row);
            self.touched.lock().extend(changed);
        }
        Ok(())
    }

    /// Searches without rest, mostly for the records that are changing.
    pub fn search(&self, tablet: &Tablet, pace: &mut Pace) -> Result<()> {
        while pace.wait_ms(5) {
            let target = pace.recent(&self.touched.lock()).filter(|_| pace.random.random_bool(0.7));
            match target {
                // No other write has the same payload, so as a filter it leaves one record or none.
                Some(record) if pace.random.random_bool(0.3) => {
                    let mut filter: Filter = serde_json::from_str(&record.payload)?;
                    // In a filter, an object would be read as a range.
                    filter.retain(|_, value| !value.is_object());
                    tablet.client.search_among(record.row, filter, pace.clock.now());
                }
                Some(record) => probe(&tablet.client, record.row),
                None => probe(&tablet.client, FIRST_QUERY + pace.random.random_range(0..QUERIES)),
            }
        }
        Ok(())
    }

    /// Goes through pages of hits while writes arrive. On a tablet it counts too.
    pub fn browse_and_count(&self, client: &Client, pace: &mut Pace) -> Result<()> {
        while pace.wait_ms(100) {
            let [liked, other] = [(); 2].map(|()| pace.recent(&self.touched.lock()));
            if client.party != Party::Cloud && pace.random.random_bool(0.2) {
                client.count(FIELDS[pace.random.random_range(0..FIELDS.len())]).ok();
            } else if let Some(liked) = liked {
                // Imported records have no revision, and share their notes.
                let has_own_note = |other: &Record| other.payload.contains("revision");
                let note_of = other.filter(has_own_note).filter(|_| pace.random.random_bool(0.4));
                browse(client, liked, note_of, pace);
            }
        }
        Ok(())
    }

    /// Keeps a tablet close behind the cloud, and records what it claims.
    pub fn sync(&self, tablet: &Tablet, pace: &mut Pace) -> Result<()> {
        while pace.wait_ms(200) {
            match pace.random.random_bool(0.5) {
                true => drop(tablet.client.sync(Duration::from_secs(2))),
                false => drop(tablet.client.status()),
            }
        }
        Ok(())
    }

    pub(super) fn new_row(&self) -> u64 {
        self.next_row.fetch_add(1, Relaxed)
    }

    /// A record that was written lately, or else an imported one.
    fn pick_target(&self, pace: &mut Pace) -> Record {
        let recent = pace.recent(&self.targets.lock()).filter(|_| pace.random.random_bool(0.7));
        recent.unwrap_or_else(|| {
            self.imported.record(pace.random.random_range(self.imported.rows.clone()))
        })
    }
}

/// Asks for a few pages of what is like a record, with a pause after each.
fn browse(client: &Client, record: Record, note_of: Option<Record>, pace: &mut Pace) {
    let group_by = FIELDS.get(pace.random.random_range(0..=FIELDS.len())).copied();
    let mut request = PageRequest { like: record.id, note_of, group_by, earlier: Vec::new() };
    let mut after = String::new();
    for _ in 0..PAGES {
        if client.turn_page(&mut request, &mut after).is_err() || !pace.wait_ms(50) {
            break;
        }
    }
}

/// Searches for a row now.
pub fn probe(client: &Client, row: u64) {
    client.search(row, client.recorder.clock.now());
}
