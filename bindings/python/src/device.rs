//! `cellsync.Device`. Every call releases the GIL while it works.

use std::borrow::Cow;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{mem, process};

use cellsync::{
    Capture, CountRequest, Filter, Like, List, MAX_K, MAX_LIST, Options, Scope, SearchRequest,
    SyncOptions,
};
use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyTuple};

use crate::answers::{Counted, Exported, Found, Page, Record, Status};
use crate::callback::report;
use crate::convert::{self, Matrix, path, paths, strings, to_json};
use crate::error::{ClosedError, invalid, raise};

/// A tablet's index, in one folder. Threads may share it.
#[pyclass(frozen, module = "cellsync")]
pub struct Device {
    /// None only while it is dropped.
    device: Option<cellsync::Device>,
    process: u32,
}

impl Device {
    /// A forked child has a copy of the device without its threads. It would write over its
    /// parent's captures, and read files that its parent has since reused.
    fn own(&self) -> PyResult<&cellsync::Device> {
        self.device.as_ref().filter(|_| self.process == process::id()).ok_or_else(|| {
            ClosedError::new_err("the device belongs to the process that this one was forked from")
        })
    }

    /// Makes a call with the GIL released.
    fn call<T: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce(&cellsync::Device) -> cellsync::Result<T> + Send,
    ) -> PyResult<T> {
        let device = self.own()?;
        py.detach(|| call(device)).map_err(raise)
    }
}

impl Drop for Device {
    fn drop(&mut self) {
        if self.own().is_err() {
            mem::forget(self.device.take());
        }
    }
}

#[pymethods]
impl Device {
    /// Opens a folder: with a `token` as a device that syncs, or with a `dim` as a plain index.
    #[staticmethod]
    #[pyo3(signature = (
        folder, *, cloud=None, token=None, auto_sync=true, dim=None, metric=None, model=None,
        seed=None, seed_progress=None, ca=None, plain_http=false, file_cache_bytes=None,
    ))]
    #[expect(clippy::too_many_arguments, reason = "they are keywords in Python")]
    fn open(
        py: Python<'_>,
        #[pyo3(from_py_with = path)] folder: PathBuf,
        cloud: Option<Bound<'_, PyAny>>,
        token: Option<String>,
        auto_sync: bool,
        dim: Option<usize>,
        metric: Option<&str>,
        model: Option<String>,
        seed: Option<Bound<'_, PyAny>>,
        seed_progress: Option<Py<PyAny>>,
        ca: Option<Bound<'_, PyAny>>,
        // Off by default, as the network would see the keys and the data. It saves the handshakes
        // and certificates; that gain was not measured, though plain HTTP was the control in
        // journal/bugs/tls-on-a-brief-link.md. Turn it on only on a private network, behind a proxy
        // that ends TLS.
        plain_http: bool,
        file_cache_bytes: Option<u64>,
    ) -> PyResult<Device> {
        let urls = cloud.as_ref().map(strings).transpose()?.unwrap_or_default();
        let metric = metric.map(|name| serde_json::from_value(name.into())).transpose();
        let interrupt = Arc::new(OnceLock::new());
        let defaults = Options::default();
        let options = Options {
            cloud: urls
                .iter()
                .flat_map(|list| list.split(','))
                .map(|url| url.trim().into())
                .collect(),
            token,
            auto_sync,
            dim,
            metric: metric.map_err(|error| invalid(format!("metric: {error}")))?,
            model,
            ca_certificate: ca.map(|ca| read_ca(path(&ca)?)).transpose()?,
            allow_http: plain_http,
            more_seeds: seed.as_ref().map(paths).transpose()?.unwrap_or_default(),
            seed_watcher: seed_progress.map(|callback| watcher(callback, interrupt.clone())),
            file_cache_bytes: file_cache_bytes.unwrap_or(defaults.file_cache_bytes),
            ..defaults
        };
        let opened = py.detach(|| cellsync::Device::open(folder, options));
        if let Some(interrupt) = interrupt.get() {
            py.detach(|| drop(opened));
            return Err(interrupt.clone_ref(py));
        }
        let device = opened.map_err(raise)?;
        Ok(Device { device: Some(device), process: process::id() })
    }

    /// The `k` nearest records. It never waits on the network.
    #[pyo3(signature = (
        query=None, k=10, *, text=None, like=None, group_by=None, after=None, filter=None,
        region=None, own_captures=false,
    ))]
    #[expect(clippy::too_many_arguments, reason = "they are keywords in Python")]
    fn search(
        &self,
        py: Python<'_>,
        query: Option<&Bound<'_, PyAny>>,
        k: i64,
        text: Option<&str>,
        like: Option<&Bound<'_, PyAny>>,
        group_by: Option<&str>,
        after: Option<&str>,
        filter: Option<&Bound<'_, PyAny>>,
        region: Option<&str>,
        // Off by default, as the whole region is usually wanted. It keeps to this device's own ids;
        // no gain was measured. Turn it on to show a technician their own captures. It has no
        // journal entry.
        own_captures: bool,
    ) -> PyResult<Found> {
        let k = usize::try_from(k)
            .map_err(|_| invalid(format!("k is {k}, but must be from 1 to {MAX_K}")))?;
        let request = SearchRequest {
            vector: query.map(convert::vector).transpose()?.map(Cow::from),
            like: like.map(parse_like).transpose()?,
            text: text.map(Cow::from),
            k: Some(k),
            filter: filter.map(parse_filter).transpose()?.map(Cow::Owned),
            group_by: group_by.map(Cow::from),
            after: after.map(Cow::from),
            region: region.map(Cow::from),
            own_captures,
        };
        self.call(py, |device| device.search_with(request)).map(Found::from)
    }

    /// How many records match, and how many of those have each value of the field `by`.
    #[pyo3(signature = (filter=None, *, by=None, region=None, own_captures=false))]
    fn count(
        &self,
        py: Python<'_>,
        filter: Option<&Bound<'_, PyAny>>,
        by: Option<&str>,
        region: Option<&str>,
        own_captures: bool,
    ) -> PyResult<Counted> {
        let filter = filter.map(parse_filter).transpose()?.map(Cow::Owned);
        let (by, region) = (by.map(Cow::from), region.map(Cow::from));
        let request = CountRequest { filter, by, region, own_captures };
        Counted::new(py, self.call(py, |device| device.count(request))?)
    }

    /// A page of the records that match, with no vector.
    #[pyo3(signature = (filter=None, *, limit=100, after=None, region=None, own_captures=false, pending=false))]
    #[expect(clippy::too_many_arguments, reason = "they are keywords in Python")]
    fn list(
        &self,
        py: Python<'_>,
        filter: Option<&Bound<'_, PyAny>>,
        limit: i64,
        after: Option<&str>,
        region: Option<&str>,
        own_captures: bool,
        // Off by default, as a list usually covers what a search does. It keeps to the captures
        // that the cloud lacks, which is no gain to measure. Turn it on to show what is yet to be
        // uploaded. See journal/bugs/pending-list-left-out-unreadable.md.
        pending: bool,
    ) -> PyResult<Page> {
        let limit = usize::try_from(limit)
            .map_err(|_| invalid(format!("limit is {limit}, but must be from 1 to {MAX_LIST}")))?;
        let scope = Scope::of(region, own_captures).map_err(raise)?;
        let filter = filter.map(parse_filter).transpose()?;
        let list = List { filter: filter.as_ref(), scope, pending, after, limit };
        Page::new(py, self.call(py, |device| device.list(list))?)
    }

    /// Writes a closed folder's captures to a file of JSON Lines.
    #[staticmethod]
    fn export(
        py: Python<'_>,
        #[pyo3(from_py_with = path)] folder: PathBuf,
        #[pyo3(from_py_with = path)] out: PathBuf,
    ) -> PyResult<Exported> {
        let cellsync::Exported { captures, damage } =
            py.detach(|| cellsync::Device::export(folder, out)).map_err(raise)?;
        Ok(Exported { captures, damage })
    }

    /// Saves all the vectors or none, and returns their ids once they are durable.
    #[pyo3(signature = (vectors, payloads=None, keys=None))]
    fn add(
        &self,
        vectors: &Bound<'_, PyAny>,
        payloads: Option<&Bound<'_, PyAny>>,
        keys: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Vec<String>> {
        let matrix = Matrix::new(vectors)?;
        let payloads = convert::payloads(vectors.py(), payloads, matrix.rows)?;
        let keys = convert::keys(vectors.py(), keys, matrix.rows)?;
        let capture = |row| Capture {
            vector: matrix.row(row),
            key: keys[row].as_deref(),
            payload: payloads[row].as_deref(),
        };
        let captures: Vec<_> = (0..matrix.rows).map(capture).collect();
        self.call(vectors.py(), |device| device.add(&captures))
    }

    /// Deletes this device's own captures, and returns once that is durable.
    fn delete(&self, py: Python<'_>, ids: &Bound<'_, PyAny>) -> PyResult<()> {
        let ids = strings(ids)?;
        self.call(py, |device| device.delete(&ids))
    }

    /// The record with this id, or None. Name its region if two may have that id.
    #[pyo3(signature = (id, *, region=None))]
    fn get(&self, py: Python<'_>, id: &str, region: Option<&str>) -> PyResult<Option<Record>> {
        let record = self.call(py, |device| {
            region.map_or_else(|| device.get(id), |region| device.get_in(region, id))
        })?;
        record.map(|record| Record::new(py, record)).transpose()
    }

    /// Saves a file durably, and returns its name.
    fn put_file(&self, data: &Bound<'_, PyAny>) -> PyResult<String> {
        let bytes = convert::bytes(data)?;
        let bytes = bytes.as_bytes();
        self.call(data.py(), |device| device.put_file(bytes))
    }

    /// A file's bytes, or None. It never waits on the network.
    fn file<'py>(&self, py: Python<'py>, name: &str) -> PyResult<Option<Bound<'py, PyBytes>>> {
        Ok(self.call(py, |device| device.file(name))?.map(|bytes| PyBytes::new(py, &bytes)))
    }

    /// Has files fetched into the cache once the link is free.
    fn want_files(&self, py: Python<'_>, names: &Bound<'_, PyAny>) -> PyResult<()> {
        let names = strings(names)?;
        self.call(py, |device| device.want_files(&names))
    }

    /// How the device stands.
    fn status(&self, py: Python<'_>) -> PyResult<Status> {
        self.call(py, cellsync::Device::status).map(Status::from)
    }

    /// Returns once every earlier add is confirmed and the cloud's writes are searchable.
    #[pyo3(signature = (timeout_s=Some(600.0), *, max_bytes=None, progress=None, cancel=None, files=false))]
    #[pyo3(
        text_signature = "($self, timeout_s=600.0, *, max_bytes=None, progress=None, cancel=None, files=False)"
    )]
    fn sync(
        &self,
        py: Python<'_>,
        timeout_s: Option<f64>,
        max_bytes: Option<u64>,
        progress: Option<Bound<'_, PyAny>>,
        cancel: Option<Bound<'_, PyAny>>,
        // `cellsync::SyncRequest::files` says why this is off by default, and when to turn it on.
        files: bool,
    ) -> PyResult<Status> {
        let timeout_s = timeout_s.filter(|&seconds| seconds != f64::INFINITY);
        let timeout = timeout_s.map(Duration::try_from_secs_f64).transpose();
        let timeout = timeout.map_err(|error| invalid(format!("timeout_s: {error}")))?;
        let options = SyncOptions { timeout, max_bytes, ..SyncOptions::default() };
        let device = self.own()?;
        let sync =
            |options| if files { device.sync_files(options) } else { device.sync_with(options) };
        crate::sync::sync(py, sync, options, progress, cancel).map(Status::from)
    }

    /// Installs a file from `cellsync bundle`, while searches go on.
    #[pyo3(signature = (bundle, *, progress=None, cancel=None))]
    fn seed(
        &self,
        py: Python<'_>,
        #[pyo3(from_py_with = path)] bundle: PathBuf,
        progress: Option<Bound<'_, PyAny>>,
        cancel: Option<Bound<'_, PyAny>>,
    ) -> PyResult<Status> {
        let device = self.own()?;
        let seed = |options| device.seed_with(bundle, options);
        crate::sync::sync(py, seed, SyncOptions::default(), progress, cancel).map(Status::from)
    }

    /// Stops background work and frees the folder. Nothing is lost without it.
    fn close(&self, py: Python<'_>) {
        if let Ok(device) = self.own() {
            py.detach(|| device.close());
        }
    }

    #[getter]
    fn dim(&self) -> PyResult<usize> {
        Ok(self.own()?.collection().dim)
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, py: Python<'_>, _exception: &Bound<'_, PyTuple>) {
        self.close(py);
    }
}

/// An exception can't stop an open, so it is reported as one in a destructor would be. But one that
/// asks the program to end, as Ctrl-C does, is kept in `interrupt`.
fn watcher(callback: Py<PyAny>, interrupt: Arc<OnceLock<PyErr>>) -> cellsync::Watcher {
    Arc::new(move |progress| {
        Python::attach(|py| match report(callback.bind(py), progress) {
            Ok(()) => {}
            Err(error) if error.is_instance_of::<PyException>(py) => {
                error.write_unraisable(py, Some(callback.bind(py)));
            }
            Err(error) => _ = interrupt.set(error),
        });
    })
}

/// The name that a file with these bytes has.
#[pyfunction]
pub fn file_name(data: &Bound<'_, PyAny>) -> PyResult<String> {
    let bytes = convert::bytes(data)?;
    let bytes = bytes.as_bytes();
    Ok(data.py().detach(|| cellsync::FileName::of(bytes).to_string()))
}

fn read_ca(path: PathBuf) -> PyResult<Vec<u8>> {
    std::fs::read(&path).map_err(|error| invalid(format!("ca: {}: {error}", path.display())))
}

/// An id, or a mapping with `id` and `region`.
fn parse_like(like: &Bound<'_, PyAny>) -> PyResult<Like<'static>> {
    match like.extract::<String>() {
        Ok(id) => Ok(Like { id: id.into(), region: None }),
        Err(_) => serde_json::from_str(&to_json(like, "like")?)
            .map_err(|error| invalid(format!("like: {error}"))),
    }
}

fn parse_filter(filter: &Bound<'_, PyAny>) -> PyResult<Filter> {
    serde_json::from_str(&to_json(filter, "the filter")?)
        .map_err(|error| invalid(format!("the filter: {error}")))
}
