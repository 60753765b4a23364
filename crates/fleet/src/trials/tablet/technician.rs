//! A thread of the tablet's that searches at a steady pace, whatever else the tablet is doing.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cellsync::{Device, Filter, Search};
use cellsync_index::searched_bytes;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::disk_group::requests_so_far;
use super::process::rows_of;
use crate::harness::pages_read_by_searches;
use crate::trials::TOP;

/// The name of its thread, which is also that of the threads that help a search.
pub(super) const SEARCH_THREADS: &str = "cellsync-search";

#[derive(Clone, Serialize, Deserialize)]
pub struct Question {
    pub vector: Vec<f32>,
    pub filter: Option<String>,
}

/// One of its searches.
#[derive(Serialize, Deserialize)]
pub struct Timed {
    /// The position of the question among all that it has learnt.
    pub question: usize,
    pub rows: Vec<u64>,
    pub is_complete: bool,
    pub took: Duration,
    /// From when it was due.
    pub wait: Duration,
    /// The reads that the whole process asked of the disk meanwhile, if they are counted.
    pub disk_requests: Option<u64>,
    /// What it read of planes, leaves and codes, and how many pages it had read from the disk.
    pub bytes: u64,
    pub pages: u64,
}

enum Order {
    Learn(Vec<Question>),
    AskEvery(Duration),
    Stop,
}

pub(super) struct Technician {
    orders: Sender<Order>,
    searches: Receiver<Result<Vec<Timed>>>,
}

impl Technician {
    pub fn start(device: Arc<Device>, disk_counter: Option<PathBuf>) -> Result<Technician> {
        let ((orders, ordered), (report, searches)) = (channel(), channel());
        std::thread::Builder::new().name(SEARCH_THREADS.into()).spawn(move || {
            let mut round =
                Round { device, disk_counter, questions: Vec::new(), asked: 0, read: [0; 2] };
            while let Ok(order) = ordered.recv() {
                match order {
                    Order::Learn(questions) => round.questions.extend(questions),
                    Order::AskEvery(gap) => _ = report.send(round.ask_every(gap, &ordered)),
                    Order::Stop => {}
                }
            }
        })?;
        Ok(Technician { orders, searches })
    }

    pub fn learn(&self, questions: Vec<Question>) -> Result<()> {
        self.order(Order::Learn(questions))
    }

    pub fn ask_every(&self, gap: Duration) -> Result<()> {
        self.order(Order::AskEvery(gap))
    }

    /// Stops it asking, and gives the searches since it began.
    pub fn collect(&self) -> Result<Vec<Timed>> {
        self.order(Order::Stop)?;
        self.searches.recv()?
    }

    fn order(&self, order: Order) -> Result<()> {
        self.orders.send(order).ok().context("the technician's thread has ended")
    }
}

struct Round {
    device: Arc<Device>,
    disk_counter: Option<PathBuf>,
    questions: Vec<Question>,
    asked: usize,
    /// The bytes and pages that all its searches have read.
    read: [u64; 2],
}

impl Round {
    /// Goes on until the next order.
    fn ask_every(&mut self, gap: Duration, orders: &Receiver<Order>) -> Result<Vec<Timed>> {
        let (mut due, mut searches) = (Instant::now(), Vec::new());
        loop {
            searches.push(self.ask_next(due)?);
            due += gap;
            let order = orders.recv_timeout(due.saturating_duration_since(Instant::now()));
            if !matches!(order, Err(RecvTimeoutError::Timeout)) {
                return Ok(searches);
            }
        }
    }

    fn ask_next(&mut self, due: Instant) -> Result<Timed> {
        let question = self.asked % self.questions.len();
        self.asked += 1;
        let Question { vector, filter } = &self.questions[question];
        let filter = filter.as_deref().map(serde_json::from_str::<Value>).transpose()?;
        let filter = filter.map(Filter::try_from).transpose()?;
        let requests = || self.disk_counter.as_deref().map(|at: &Path| requests_so_far(at));
        let (before, started) = (requests().transpose()?, Instant::now());
        let search = Search { filter: filter.as_ref(), ..Search::new(vector, TOP) };
        let found = self.device.search_with(search)?;
        let (took, wait) = (started.elapsed(), due.elapsed());
        let disk_requests = requests().transpose()?.zip(before).map(|(now, before)| now - before);
        let (rows, is_complete) = (rows_of(&found)?, found.complete);
        let read = [searched_bytes(), pages_read_by_searches(std::process::id()).unwrap_or(0)];
        let [bytes, pages] = [0, 1].map(|at| read[at].saturating_sub(self.read[at]));
        self.read = read;
        Ok(Timed { question, rows, is_complete, took, wait, disk_requests, bytes, pages })
    }
}
