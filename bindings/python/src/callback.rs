//! Calling Python code, the app's or the package's.

use std::{hint, mem, ptr, thread};

use pyo3::ffi::{PyObject, PyObject_Call};
use pyo3::prelude::*;
use pyo3::types::PyTuple;

type Call = unsafe extern "C" fn(*mut PyObject, *mut PyObject, *mut PyObject) -> *mut PyObject;
type UnwindingCall =
    unsafe extern "C-unwind" fn(*mut PyObject, *mut PyObject, *mut PyObject) -> *mut PyObject;

struct HangOnDrop;

impl Drop for HangOnDrop {
    fn drop(&mut self) {
        loop {
            thread::park();
        }
    }
}

/// Calls `function`. An exiting Python before 3.14 ends a daemon thread by unwinding it, which aborts
/// the process once it reaches Rust. This leaves such a thread waiting, as later Pythons do.
#[expect(unsafe_code, reason = "PyO3 guards only its own taking of the GIL in this way")]
pub fn call<'py>(
    function: &Bound<'py, PyAny>,
    arguments: &Bound<'py, PyTuple>,
) -> PyResult<Bound<'py, PyAny>> {
    let guard = HangOnDrop;
    // SAFETY: The two ABIs differ only in that one may unwind. The thread is attached, both objects are
    // alive, and the call returns a new reference, or null with an exception set.
    let result = unsafe {
        let call = hint::black_box(mem::transmute::<Call, UnwindingCall>(PyObject_Call));
        let result = call(function.as_ptr(), arguments.as_ptr(), ptr::null_mut());
        Bound::from_owned_ptr_or_err(function.py(), result)
    };
    mem::forget(guard);
    result
}

/// Gives a report to the app's `watcher`.
pub fn report(watcher: &Bound<'_, PyAny>, progress: cellsync::Progress) -> PyResult<()> {
    call(watcher, &PyTuple::new(watcher.py(), [crate::answers::Progress::from(progress)])?)
        .map(drop)
}
