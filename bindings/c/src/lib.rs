//! A device for C, and for whatever can call C. `include/cellsync.h` is generated from this crate.
//!
//! # Safety
//!
//! Every function trusts its caller to keep the rules at the top of that header, whose source is
//! `cbindgen.toml`.

#![allow(unsafe_code, reason = "C passes raw pointers")]
#![allow(clippy::missing_safety_doc, reason = "all functions have one contract, stated above")]

mod answer;
mod arguments;
mod files;
mod progress;
mod requests;

use std::ffi::{c_char, c_void};
use std::ptr::null_mut;

use cellsync::{
    Device, Like, ListRequest, Options, Result, SearchRequest, SyncOptions, SyncRequest,
};
use serde_json::json;

use answer::{CellsyncCode, respond};
use arguments::{array, invalid, null, object, text};
use progress::{CellsyncCancellation, CellsyncWatcher, watcher_of};
use requests::{AddRequest, DeleteRequest, OpenRequest};

/// A tablet's index, in one folder. Threads may share it.
pub struct CellsyncDevice(Device);

fn required(device: Option<&CellsyncDevice>) -> Result<&Device> {
    device.map(|device| &device.0).ok_or_else(|| null("device"))
}

/// The library's version, such as "1.2.3". Don't free it.
#[unsafe(no_mangle)]
pub extern "C" fn cellsync_version() -> *const c_char {
    concat!(env!("CARGO_PKG_VERSION"), "\0").as_ptr().cast()
}

/// Opens a folder, or creates it, and stores the device in `*device`, or NULL if that fails.
///
/// `options` has `cloud` (a list of URLs) and `token` for a device that syncs, or `dim` for a plain
/// index. It may have `auto_sync` (true), `metric`, `model`, `seed`, `more_seeds`, `ca_pem`,
/// `plain_http` and `file_cache_bytes`. The watcher is told, on the calling thread, how much of a seed
/// has been installed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cellsync_open(
    folder: *const c_char,
    options: *const c_char,
    seed_watcher: CellsyncWatcher,
    context: *mut c_void,
    device: *mut *mut CellsyncDevice,
    answer: *mut *mut c_char,
) -> CellsyncCode {
    // SAFETY: the caller keeps the header's rules.
    unsafe {
        respond(answer, || {
            if device.is_null() {
                return Err(null("device"));
            }
            device.write(null_mut());
            let mut options = Options::from(object::<OpenRequest>("options", options)?);
            options.seed_watcher = watcher_of(seed_watcher, context);
            let opened = Device::open(text("folder", folder)?, options)?;
            device.write(Box::into_raw(Box::new(CellsyncDevice(opened))));
            Ok(json!({}))
        })
    }
}

/// Finds the records nearest to the `dim` floats at `vector`. It never waits on the network.
///
/// `request` may have `k` (10), `text`, `like`, `filter`, `group_by`, `after`, and `region` or
/// `own_captures`. To search by `text` or `like` alone, pass NULL and 0 for the vector.
/// The answer has `hits`, `next`, `versions`, `complete` and `took_us`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cellsync_search(
    device: Option<&CellsyncDevice>,
    vector: *const f32,
    dim: usize,
    request: *const c_char,
    answer: *mut *mut c_char,
) -> CellsyncCode {
    // SAFETY: the caller keeps the header's rules.
    unsafe {
        respond(answer, || {
            let mut request: SearchRequest<'_> = object("request", request)?;
            if !vector.is_null() || dim > 0 {
                let vector = array("vector", vector, dim)?;
                if request.vector.replace(vector.into()).is_some() {
                    return Err(invalid("vector", "is given in the request too"));
                }
            }
            required(device)?.search_with(request)
        })
    }
}

/// Counts records exactly. `request` may have `filter`, `by`, and `region` or `own_captures`.
/// The answer has `count`, `groups`, `versions` and `complete`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cellsync_count(
    device: Option<&CellsyncDevice>,
    request: *const c_char,
    answer: *mut *mut c_char,
) -> CellsyncCode {
    // SAFETY: the caller keeps the header's rules.
    unsafe { respond(answer, || required(device)?.count(object("request", request)?)) }
}

/// Gives a page of records. `request` may have `filter`, `limit` (100), `after`, `pending`, and
/// `region` or `own_captures`. The answer has `records`, which is empty at the end, and `next`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cellsync_list(
    device: Option<&CellsyncDevice>,
    request: *const c_char,
    answer: *mut *mut c_char,
) -> CellsyncCode {
    // SAFETY: the caller keeps the header's rules.
    unsafe {
        respond(answer, || {
            let request: ListRequest = object("request", request)?;
            required(device)?.list(request.as_list()?)
        })
    }
}

/// Gives the record that `request` names by `id`, and by `region` if two may have that id.
/// The answer is the JSON `null` if there is no such record.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cellsync_get(
    device: Option<&CellsyncDevice>,
    request: *const c_char,
    answer: *mut *mut c_char,
) -> CellsyncCode {
    // SAFETY: the caller keeps the header's rules.
    unsafe {
        respond(answer, || {
            let (device, Like { id, region }) = (required(device)?, object("request", request)?);
            region.map_or_else(|| device.get(&id), |region| device.get_in(&region, &id))
        })
    }
}

/// Saves `count` vectors of `dim` floats each, which lie one after another. It saves all or none.
///
/// `request` may have `records`, with one object for each vector, which may have `key` and
/// `payload`. With keys, an add is safe to retry. The answer has the `ids`, once they are durable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cellsync_add(
    device: Option<&CellsyncDevice>,
    vectors: *const f32,
    count: usize,
    dim: usize,
    request: *const c_char,
    answer: *mut *mut c_char,
) -> CellsyncCode {
    // SAFETY: the caller keeps the header's rules.
    unsafe {
        respond(answer, || {
            let request: AddRequest = object("request", request)?;
            let values = array("vectors", vectors, count.saturating_mul(dim))?;
            let ids = required(device)?.add(&request.captures(values, dim)?)?;
            Ok(json!({"ids": ids}))
        })
    }
}

/// Deletes the `ids` of `request`, which must be this device's own, and returns once that is durable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cellsync_delete(
    device: Option<&CellsyncDevice>,
    request: *const c_char,
    answer: *mut *mut c_char,
) -> CellsyncCode {
    // SAFETY: the caller keeps the header's rules.
    unsafe {
        respond(answer, || {
            let DeleteRequest { ids } = object("request", request)?;
            required(device)?.delete(&ids)?;
            Ok(json!({}))
        })
    }
}

/// Returns once every earlier write is confirmed and the cloud's writes are searchable.
///
/// `request` may have `timeout_s` (60) and `max_bytes`. `cancellation` may be NULL. The watcher runs
/// on the calling thread. A sync that stops early keeps its progress. The answer is the status.
/// With `"files": true` it goes on until every file is confirmed, and every wanted one was asked for.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cellsync_sync(
    device: Option<&CellsyncDevice>,
    request: *const c_char,
    cancellation: Option<&CellsyncCancellation>,
    watcher: CellsyncWatcher,
    context: *mut c_void,
    answer: *mut *mut c_char,
) -> CellsyncCode {
    // SAFETY: the caller keeps the header's rules.
    unsafe {
        respond(answer, || {
            let request: SyncRequest = object("request", request)?;
            let mut options = request.options()?;
            options.watcher = watcher_of(watcher, context);
            if let Some(cancellation) = cancellation {
                options.cancel = cancellation.0.clone();
            }
            let sync = if request.files { Device::sync_files } else { Device::sync_with };
            sync(required(device)?, options)
        })
    }
}

/// Installs the file `bundle` from `cellsync bundle`, while searches, adds and uploads go on.
///
/// If its region isn't the device's, it first asks the cloud whether the device has moved.
/// `cancellation` may be NULL. The watcher runs on the calling thread. The answer is the status.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cellsync_seed(
    device: Option<&CellsyncDevice>,
    bundle: *const c_char,
    cancellation: Option<&CellsyncCancellation>,
    watcher: CellsyncWatcher,
    context: *mut c_void,
    answer: *mut *mut c_char,
) -> CellsyncCode {
    // SAFETY: the caller keeps the header's rules.
    unsafe {
        respond(answer, || {
            let options = SyncOptions {
                cancel: cancellation.map(|it| it.0.clone()).unwrap_or_default(),
                watcher: watcher_of(watcher, context),
                ..SyncOptions::default()
            };
            required(device)?.seed_with(text("bundle", bundle)?, options)
        })
    }
}

/// Says how the device stands: `versions`, `count`, `pending`, `complete`, `last_error` and more.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cellsync_status(
    device: Option<&CellsyncDevice>,
    answer: *mut *mut c_char,
) -> CellsyncCode {
    // SAFETY: the caller keeps the header's rules.
    unsafe { respond(answer, || required(device)?.status()) }
}

/// Gives the settings of the device's vectors, such as `dim` and `metric`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cellsync_collection(
    device: Option<&CellsyncDevice>,
    answer: *mut *mut c_char,
) -> CellsyncCode {
    // SAFETY: the caller keeps the header's rules.
    unsafe { respond(answer, || required(device).map(Device::collection)) }
}

/// Ends any sync, waits for other calls under way and releases the folder. Any thread may call it,
/// more than once. Later reads, writes and syncs give `CELLSYNC_CODE_CLOSED`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cellsync_close(
    device: Option<&CellsyncDevice>,
    answer: *mut *mut c_char,
) -> CellsyncCode {
    // SAFETY: the caller keeps the header's rules.
    unsafe {
        respond(answer, || {
            required(device)?.close();
            Ok(json!({}))
        })
    }
}

/// Closes a device if it is open, and frees it. No call may still be using it. NULL is allowed.
#[unsafe(no_mangle)]
pub extern "C" fn cellsync_device_free(device: Option<Box<CellsyncDevice>>) {
    // SAFETY: a null answer is never written.
    unsafe {
        respond(null_mut(), || {
            drop(device);
            Ok(())
        })
    };
}

/// Reads all of a closed folder without changing it. The answer has a list of its `faults`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cellsync_verify(
    folder: *const c_char,
    answer: *mut *mut c_char,
) -> CellsyncCode {
    // SAFETY: the caller keeps the header's rules.
    unsafe {
        respond(answer, || {
            let faults = Device::verify(text("folder", folder)?)?;
            Ok(json!({"faults": faults}))
        })
    }
}

/// Writes a closed folder's captures to `file` as JSON Lines, which `cellsync import` reads.
/// The answer has the number of `captures`, and a list of the `damage` that kept any out.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn cellsync_export(
    folder: *const c_char,
    file: *const c_char,
    answer: *mut *mut c_char,
) -> CellsyncCode {
    // SAFETY: the caller keeps the header's rules.
    unsafe {
        respond(answer, || {
            let exported = Device::export(text("folder", folder)?, text("file", file)?)?;
            Ok(json!({"captures": exported.captures, "damage": exported.damage}))
        })
    }
}
