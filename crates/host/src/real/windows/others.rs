//! Holding the process's other threads still for a moment.

use std::os::windows::io::{AsRawHandle, FromRawHandle, OwnedHandle};
use std::ptr::null_mut;

use windows_sys::Win32::Foundation::{HANDLE, NTSTATUS, STATUS_SUCCESS};
#[cfg(target_arch = "x86_64")]
use windows_sys::Win32::System::Diagnostics::Debug::CONTEXT_CONTROL_AMD64 as CONTEXT_CONTROL;
#[cfg(target_arch = "aarch64")]
use windows_sys::Win32::System::Diagnostics::Debug::CONTEXT_CONTROL_ARM64 as CONTEXT_CONTROL;
#[cfg(target_arch = "x86")]
use windows_sys::Win32::System::Diagnostics::Debug::CONTEXT_CONTROL_X86 as CONTEXT_CONTROL;
use windows_sys::Win32::System::Diagnostics::Debug::{CONTEXT, GetThreadContext};
use windows_sys::Win32::System::Threading::{
    GetCurrentProcess, GetCurrentThreadId, GetThreadId, ResumeThread, SuspendThread,
    THREAD_GET_CONTEXT, THREAD_QUERY_LIMITED_INFORMATION, THREAD_SUSPEND_RESUME,
};

#[link(name = "ntdll", kind = "raw-dylib")]
unsafe extern "system" {
    /// It allocates nothing, and comes to new threads last. So one pass finds them all.
    fn NtGetNextThread(
        process: HANDLE,
        after: HANDLE,
        access: u32,
        attributes: u32,
        flags: u32,
        next: *mut HANDLE,
    ) -> NTSTATUS;
}

#[repr(align(16))]
struct Registers(CONTEXT);

/// Runs `work` while no other thread does. It must take no lock, not even the heap's, and two threads
/// must not call this at once.
pub fn alone(work: &mut dyn FnMut()) {
    stop_threads_after(null_mut(), work);
}

/// The stack holds the handles, since the heap can't be used.
fn stop_threads_after(last: HANDLE, work: &mut dyn FnMut()) {
    let access = THREAD_SUSPEND_RESUME | THREAD_GET_CONTEXT | THREAD_QUERY_LIMITED_INFORMATION;
    let mut next = null_mut();
    // SAFETY: `last` is open or null, and a call that succeeds gives a new handle.
    let thread = unsafe {
        match NtGetNextThread(GetCurrentProcess(), last, access, 0, 0, &mut next) {
            STATUS_SUCCESS => OwnedHandle::from_raw_handle(next),
            _ => return work(),
        }
    };
    let is_stopped = stop(&thread);
    stop_threads_after(next, work);
    if is_stopped {
        // SAFETY: the handle is open.
        unsafe { ResumeThread(next) };
    }
}

/// Stops any thread but this one, and says whether it has. The registers stay out of the caller's frame.
#[inline(never)]
fn stop(thread: &OwnedHandle) -> bool {
    let mut registers = Registers(CONTEXT { ContextFlags: CONTEXT_CONTROL, ..Default::default() });
    let thread = thread.as_raw_handle();
    // SAFETY: the handle is open, and the registers are aligned as Windows wants them.
    unsafe {
        if GetThreadId(thread) == GetCurrentThreadId() || SuspendThread(thread) == u32::MAX {
            return false;
        }
        // Suspending only asks. This returns once the thread has stopped.
        GetThreadContext(thread, &mut registers.0);
    }
    true
}
