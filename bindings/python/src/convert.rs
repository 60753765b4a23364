//! Python values as a device takes them. The rare cases are left to `cellsync._convert`.

use std::path::PathBuf;

use numpy::{PyArray1, PyArray2, PyArrayMethods, PyUntypedArrayMethods};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyString;

use crate::callback::call;

/// Calls the function of that name in `cellsync._convert`.
macro_rules! in_python {
    ($py:expr, $name:ident $arguments:tt) => {{
        static FUNCTION: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let function = FUNCTION.import($py, "cellsync._convert", stringify!($name))?;
        call(function, &$arguments.into_pyobject($py)?)?
    }};
}

/// One vector. It is copied, since other threads may change the array once the GIL is released.
pub fn vector(given: &Bound<'_, PyAny>) -> PyResult<Vec<f32>> {
    if let Ok(array) = given.cast_exact::<PyArray1<f32>>()
        && array.is_aligned()
        && let Ok(values) = array.to_vec()
    {
        return Ok(values);
    }
    Ok(in_python!(given.py(), as_vector(given,)).cast::<PyArray1<f32>>()?.to_vec()?)
}

/// Rows of equal length.
pub struct Matrix {
    values: Vec<f32>,
    pub rows: usize,
    dim: usize,
}

impl Matrix {
    pub fn new(given: &Bound<'_, PyAny>) -> PyResult<Matrix> {
        let array = in_python!(given.py(), as_matrix(given,)).cast_into::<PyArray2<f32>>()?;
        Ok(Matrix { values: array.to_vec()?, rows: array.shape()[0], dim: array.shape()[1] })
    }

    pub fn row(&self, row: usize) -> &[f32] {
        &self.values[row * self.dim..][..self.dim]
    }
}

/// The JSON text of a value. An error calls it `what`.
pub fn to_json(value: &Bound<'_, PyAny>, what: &str) -> PyResult<String> {
    Ok(String::from_utf8(in_python!(value.py(), to_json(value, what)).extract()?)?)
}

/// One optional text for each vector.
type Column = Vec<Option<String>>;

pub fn payloads(py: Python<'_>, given: Option<&Bound<'_, PyAny>>, rows: usize) -> PyResult<Column> {
    column(&in_python!(py, as_payloads(given, rows)))
}

pub fn keys(py: Python<'_>, given: Option<&Bound<'_, PyAny>>, rows: usize) -> PyResult<Column> {
    column(&in_python!(py, as_keys(given, rows)))
}

fn column(texts: &Bound<'_, PyAny>) -> PyResult<Column> {
    let texts: Vec<Option<Vec<u8>>> = texts.extract()?;
    texts.into_iter().map(|text| Ok(text.map(String::from_utf8).transpose()?)).collect()
}

/// The value of some JSON text.
pub fn from_json<'py>(py: Python<'py>, text: &str) -> PyResult<Bound<'py, PyAny>> {
    static LOADS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    call(LOADS.import(py, "json", "loads")?, &(text,).into_pyobject(py)?)
}

/// A path. Its `__fspath__` is Python code, so PyO3 must not be the one to call it.
pub fn path(given: &Bound<'_, PyAny>) -> PyResult<PathBuf> {
    static FSPATH: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let py = given.py();
    call(FSPATH.import(py, "os", "fspath")?, &(given,).into_pyobject(py)?)?.extract()
}

/// One path, or a sequence of them.
pub fn paths(given: &Bound<'_, PyAny>) -> PyResult<Vec<PathBuf>> {
    let each = |_| given.extract::<Vec<Bound<'_, PyAny>>>()?.iter().map(path).collect();
    path(given).map(|one| vec![one]).or_else(each)
}

/// One string, or any iterable of them.
pub fn strings(given: &Bound<'_, PyAny>) -> PyResult<Vec<String>> {
    if given.is_instance_of::<PyString>() {
        return Ok(vec![given.extract()?]);
    }
    in_python!(given.py(), as_names(given,)).extract()
}

/// A file's contents, which no other thread can change.
pub fn bytes<'py>(given: &Bound<'py, PyAny>) -> PyResult<Bound<'py, pyo3::types::PyBytes>> {
    Ok(in_python!(given.py(), as_bytes(given,)).cast_into()?)
}
