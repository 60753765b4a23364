//! What a device answers, as Python objects.

use std::collections::BTreeMap;

use numpy::PyArray1;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyList;

use crate::convert::from_json;

/// The answer to a search, best first. Each field becomes a Python object only when it is read.
#[pyclass(frozen, module = "cellsync")]
pub struct Found {
    found: cellsync::Found,
    ids: PyOnceLock<Py<PyList>>,
    regions: PyOnceLock<Py<PyList>>,
    scores: PyOnceLock<Py<PyArray1<f32>>>,
    payloads: PyOnceLock<Py<PyAny>>,
}

impl From<cellsync::Found> for Found {
    fn from(found: cellsync::Found) -> Found {
        Found {
            found,
            ids: PyOnceLock::new(),
            regions: PyOnceLock::new(),
            scores: PyOnceLock::new(),
            payloads: PyOnceLock::new(),
        }
    }
}

#[pymethods]
impl Found {
    #[getter]
    fn ids(&self, py: Python<'_>) -> PyResult<&Py<PyList>> {
        let ids = self.found.hits.iter().map(|hit| &hit.id);
        self.ids.get_or_try_init(py, || Ok(PyList::new(py, ids)?.unbind()))
    }

    #[getter]
    fn regions(&self, py: Python<'_>) -> PyResult<&Py<PyList>> {
        let regions = self.found.hits.iter().map(|hit| &*hit.region);
        self.regions.get_or_try_init(py, || Ok(PyList::new(py, regions)?.unbind()))
    }

    #[getter]
    fn scores(&self, py: Python<'_>) -> &Py<PyArray1<f32>> {
        let scores = self.found.hits.iter().map(|hit| hit.score);
        self.scores.get_or_init(py, || PyArray1::from_iter(py, scores).unbind())
    }

    #[getter]
    fn payloads(&self, py: Python<'_>) -> PyResult<&Py<PyAny>> {
        self.payloads.get_or_try_init(py, || {
            let texts = self.found.hits.iter().map(|hit| hit.payload.as_deref().unwrap_or("null"));
            Ok(from_json(py, &format!("[{}]", texts.collect::<Vec<_>>().join(",")))?.unbind())
        })
    }

    #[getter]
    fn next(&self) -> &str {
        &self.found.next
    }

    #[getter]
    fn versions(&self) -> &BTreeMap<String, u64> {
        &self.found.versions
    }

    #[getter]
    fn complete(&self) -> bool {
        self.found.complete
    }

    #[getter]
    fn took_us(&self) -> u64 {
        self.found.took_us
    }

    fn __len__(&self) -> usize {
        self.found.hits.len()
    }

    fn __repr__(this: &Bound<'_, Self>) -> PyResult<String> {
        describe(this, &["ids", "scores", "versions", "complete"])
    }
}

/// A record, found by its id.
#[pyclass(frozen, get_all, module = "cellsync")]
pub struct Record {
    id: String,
    region: String,
    payload: Py<PyAny>,
    vector: Option<Py<PyArray1<f32>>>,
}

impl Record {
    pub fn new(py: Python<'_>, record: cellsync::Record) -> PyResult<Record> {
        Ok(Record {
            payload: from_json(py, record.payload.as_deref().unwrap_or("null"))?.unbind(),
            vector: record.vector.map(|values| PyArray1::from_vec(py, values).unbind()),
            region: record.region.to_string(),
            id: record.id,
        })
    }
}

#[pymethods]
impl Record {
    fn __repr__(this: &Bound<'_, Self>) -> PyResult<String> {
        describe(this, &["id", "region", "payload"])
    }
}

/// One page of a list.
#[pyclass(frozen, get_all, module = "cellsync")]
pub struct Page {
    records: Py<PyList>,
    next: String,
}

impl Page {
    pub fn new(py: Python<'_>, page: cellsync::Page) -> PyResult<Page> {
        let records = page.records.into_iter().map(|record| Record::new(py, record));
        let records = PyList::new(py, records.collect::<PyResult<Vec<_>>>()?)?.unbind();
        Ok(Page { records, next: page.next })
    }
}

#[pymethods]
impl Page {
    fn __repr__(this: &Bound<'_, Self>) -> PyResult<String> {
        describe(this, &["records", "next"])
    }
}

/// The answer to a count.
#[pyclass(frozen, get_all, module = "cellsync")]
pub struct Counted {
    count: u64,
    groups: Py<PyList>,
    versions: BTreeMap<String, u64>,
    complete: bool,
}

impl Counted {
    pub fn new(py: Python<'_>, counted: cellsync::Counted) -> PyResult<Counted> {
        let cellsync::Counted { count, groups, versions, complete } = counted;
        let texts = Vec::from_iter(groups.iter().map(|group| group.value.as_str()));
        let values: Vec<Py<PyAny>> = from_json(py, &format!("[{}]", texts.join(",")))?.extract()?;
        let pairs = values.into_iter().zip(groups.iter().map(|group| group.count));
        let (groups, versions) = (PyList::new(py, pairs)?.unbind(), BTreeMap::clone(&versions));
        Ok(Counted { count, groups, versions, complete })
    }
}

#[pymethods]
impl Counted {
    fn __repr__(this: &Bound<'_, Self>) -> PyResult<String> {
        describe(this, &["count", "groups", "versions", "complete"])
    }
}

/// What an export has written.
#[pyclass(frozen, get_all, module = "cellsync")]
pub struct Exported {
    pub captures: u64,
    pub damage: Vec<String>,
}

#[pymethods]
impl Exported {
    fn __repr__(this: &Bound<'_, Self>) -> PyResult<String> {
        describe(this, &["captures", "damage"])
    }
}

/// A write that has met another to its id, which the device didn't know of.
#[pyclass(frozen, get_all, module = "cellsync")]
#[derive(Clone)]
pub struct Conflict {
    id: String,
    region: String,
    has_lost: bool,
}

#[pymethods]
impl Conflict {
    fn __repr__(this: &Bound<'_, Self>) -> PyResult<String> {
        describe(this, &["id", "region", "has_lost"])
    }
}

/// How a device stands.
#[pyclass(frozen, get_all, module = "cellsync")]
pub struct Status {
    versions: BTreeMap<String, u64>,
    epochs: BTreeMap<String, u32>,
    count: u64,
    pending: u64,
    pending_files: u64,
    wanted_files: u64,
    complete: bool,
    busy: bool,
    last_error: Option<String>,
    device: String,
    regions: Vec<String>,
    refused: BTreeMap<String, String>,
    damage: Vec<String>,
    conflicts: Vec<Conflict>,
    overruled_writes: u64,
    clock_ahead_ms: u64,
    estimated_recall: Option<f32>,
    last_sync_ms: Option<u64>,
    revoked: bool,
    wiped: bool,
    can_flush: bool,
    sent_bytes: u64,
    received_bytes: u64,
}

impl From<cellsync::Status> for Status {
    fn from(status: cellsync::Status) -> Status {
        let conflict =
            |cellsync::Conflict { id, region, has_lost }| Conflict { id, region, has_lost };
        Status {
            versions: status.versions,
            epochs: status.epochs,
            count: status.count,
            pending: status.pending,
            pending_files: status.pending_files,
            wanted_files: status.wanted_files,
            complete: status.complete,
            busy: status.busy,
            last_error: status.last_error,
            device: status.device,
            regions: status.regions,
            refused: status.refused.into_iter().map(|write| (write.id, write.reason)).collect(),
            damage: status.damage,
            conflicts: status.conflicts.into_iter().map(conflict).collect(),
            overruled_writes: status.overruled_writes,
            clock_ahead_ms: status.clock_ahead_ms,
            estimated_recall: status.estimated_recall,
            last_sync_ms: status.last_sync_ms,
            revoked: status.revoked,
            wiped: status.wiped,
            can_flush: status.can_flush,
            sent_bytes: status.sent_bytes,
            received_bytes: status.received_bytes,
        }
    }
}

#[pymethods]
impl Status {
    fn __repr__(this: &Bound<'_, Self>) -> PyResult<String> {
        describe(
            this,
            &["versions", "epochs", "count", "pending", "complete", "busy", "last_error"],
        )
    }
}

/// How far a sync has got.
#[pyclass(frozen, get_all, module = "cellsync")]
pub struct Progress {
    sent_bytes: u64,
    received_bytes: u64,
    pending: u64,
    count: u64,
    target_count: u64,
}

impl From<cellsync::Progress> for Progress {
    fn from(progress: cellsync::Progress) -> Progress {
        let cellsync::Progress { sent_bytes, received_bytes, pending, count, target_count } =
            progress;
        Progress { sent_bytes, received_bytes, pending, count, target_count }
    }
}

#[pymethods]
impl Progress {
    fn __repr__(this: &Bound<'_, Self>) -> PyResult<String> {
        describe(this, &["sent_bytes", "received_bytes", "pending", "count", "target_count"])
    }
}

fn describe(object: &Bound<'_, PyAny>, fields: &[&str]) -> PyResult<String> {
    let field = |name: &&str| Ok(format!("{name}={}", object.getattr(*name)?.repr()?));
    let fields = fields.iter().map(field).collect::<PyResult<Vec<_>>>()?;
    Ok(format!("{}({})", object.get_type().name()?, fields.join(", ")))
}
