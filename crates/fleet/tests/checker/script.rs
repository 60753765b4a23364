//! Writes small histories by hand, one call after another.

use std::time::Duration;

use cellsync_fleet::check::{Promise, Verdicts, check};
use cellsync_fleet::data::{Clusters, Shape, Vectors};
use cellsync_fleet::history::{
    Answer, Call, Event, Failure, Filter, Found, History, Hit, Imported, Party, Promoted, Record,
    RegionState, Status, Stored, fingerprint,
};

pub const A: Party = Party::Tablet(0);
pub const B: Party = Party::Tablet(1);
pub const IMPORTED: u64 = 50;

/// A region at version 1 with two tablets, `a` and `b`.
pub struct Script {
    pub history: History,
    pub vectors: Clusters,
}

pub fn record(id: &str, row: u64) -> Record {
    Record { id: id.into(), row, payload: format!("{{\"row\":{row}}}") }
}

pub fn imported(row: u64) -> Record {
    Record { id: row.to_string(), row, payload: String::new() }
}

pub fn lost<T>() -> Answer<T> {
    Err(Failure::Silent("timed out".into()))
}

pub fn status(version: u64, count: u64, pending: u64) -> Answer<Status> {
    let (version, epoch) = (Some(version), Some(1));
    Ok(Status { version, epoch, count, pending, busy: false, last_error: None })
}

impl Script {
    pub fn new(shares: bool) -> Script {
        let (region, tablets) = ("north".into(), vec!["a".into(), "b".into()]);
        let history = History {
            region,
            shares,
            imported: Imported { rows: 0..IMPORTED, with_payloads: false },
            tablets,
            events: vec![],
        };
        let mut script = Script { history, vectors: Clusters::new(Shape::blobs(32, 500, 1.0), 7) };
        script.region(1, IMPORTED);
        script
    }

    pub fn call(&mut self, party: Party, call: Call) -> &mut Script {
        let sent = Duration::from_secs(1 + 2 * self.history.events.len() as u64);
        self.history.events.push(Event { party, sent, ended: sent + Duration::from_secs(1), call });
        self
    }

    /// Makes the last call start before the one before it did.
    pub fn concurrently(&mut self) -> &mut Script {
        self.history.events.last_mut().unwrap().sent -= Duration::from_millis(2100);
        self
    }

    pub fn region(&mut self, version: u64, count: u64) -> &mut Script {
        self.call(Party::Cloud, Call::Region(Ok(RegionState { version, epoch: 1, count })))
    }

    pub fn change(
        &mut self,
        upsert: &[&Record],
        delete: &[&str],
        answer: Answer<u64>,
    ) -> &mut Script {
        let upsert = upsert.iter().map(|&record| record.clone()).collect();
        let delete = delete.iter().map(|&id| id.into()).collect();
        self.call(Party::Cloud, Call::Change { upsert, delete, answer })
    }

    pub fn patch(&mut self, record: &Record, answer: Answer<u64>) -> &mut Script {
        self.call(Party::Cloud, Call::Patch { records: vec![record.clone()], answer })
    }

    /// Asks for one capture's promotion. The answer is its version, and whether it was promoted.
    pub fn promote(&mut self, record: &Record, answer: Answer<(u64, bool)>) -> &mut Script {
        let ids = vec![record.id.clone()];
        let answer = answer.map(|(version, is_promoted)| Promoted {
            version,
            promoted: if is_promoted { ids.clone() } else { Vec::new() },
        });
        self.call(Party::Cloud, Call::Promote { ids, answer })
    }

    pub fn roll_back(&mut self, to: u64, version: u64) -> &mut Script {
        self.call(Party::Cloud, Call::Rollback { to, answer: Ok(version) })
    }

    pub fn add(&mut self, tablet: Party, record: &Record) -> &mut Script {
        let answer = Ok(vec![record.id.clone()]);
        self.call(tablet, Call::Add { records: vec![record.clone()], answer })
    }

    pub fn stored(&self, record: &Record) -> Stored {
        let vector = fingerprint(&self.vectors.row(record.row));
        Stored { id: record.id.clone(), vector, payload: record.payload.clone() }
    }

    /// Reads the whole feed: one page, then its end.
    pub fn feed(&mut self, page: Vec<Stored>) -> &mut Script {
        let skipped = page.len();
        self.call(Party::Cloud, Call::Feed { skipped: 0, answer: Ok(page) });
        self.call(Party::Cloud, Call::Feed { skipped, answer: Ok(vec![]) })
    }

    pub fn read(&mut self, id: &str, record: Option<&Record>) -> &mut Script {
        let answer = Ok(record.map(|record| self.stored(record)));
        self.call(Party::Cloud, Call::Read { id: id.into(), answer })
    }

    /// Records as hits of a query, rightly scored and best first.
    pub fn rank(&self, query: u64, records: &[&Record]) -> Vec<Hit> {
        let query = self.vectors.row(query);
        let hit = |record: &&Record| Hit {
            id: record.id.clone(),
            score: self.vectors.row(record.row).iter().zip(&query).map(|(a, b)| a * b).sum(),
            payload: record.payload.clone(),
        };
        let mut hits: Vec<Hit> = records.iter().map(hit).collect();
        hits.sort_by(|a, b| b.score.total_cmp(&a.score));
        hits
    }

    pub fn answer(
        &mut self,
        party: Party,
        version: u64,
        query: u64,
        hits: Vec<Hit>,
    ) -> &mut Script {
        let found = Found { hits, version: Some(version), complete: true, took: Duration::ZERO };
        self.call(
            party,
            Call::Search {
                query,
                k: 10,
                filter: Filter::new(),
                due: Duration::ZERO,
                answer: Ok(found),
            },
        )
    }

    /// A search for a record's own vector that returns it.
    pub fn finds(&mut self, party: Party, version: u64, record: &Record) -> &mut Script {
        self.answer(party, version, record.row, self.rank(record.row, &[record]))
    }

    /// A search for a record's own vector that returns something else.
    pub fn misses(&mut self, party: Party, version: u64, record: &Record) -> &mut Script {
        self.answer(party, version, record.row, self.rank(record.row, &[&imported(IMPORTED - 1)]))
    }

    /// Makes the last search one among the records whose payload names `row`.
    pub fn among_row(&mut self, row: u64) -> &mut Script {
        if let Call::Search { filter, .. } = &mut self.history.events.last_mut().unwrap().call {
            filter.insert("row".into(), row.into());
        }
        self
    }

    pub fn verdicts(&self) -> Verdicts {
        check(&self.history, &self.vectors).verdicts
    }

    #[track_caller]
    pub fn is_honest(&self) {
        assert_eq!(self.verdicts().broken(), [], "{:#?}", self.verdicts());
    }

    #[track_caller]
    pub fn breaks(&self, promise: Promise) {
        assert_eq!(self.verdicts().broken(), [promise], "{:#?}", self.verdicts());
    }
}
