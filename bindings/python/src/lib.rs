//! `cellsync._native`: a device for Python. `cellsync/_native.pyi` documents it.

mod answers;
mod callback;
mod convert;
mod device;
mod error;
mod sync;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::answers::{Conflict, Counted, Exported, Found, Page, Progress, Record, Status};
    #[pymodule_export]
    use crate::device::{Device, file_name};

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");
}
