//! Files that other users can't read.
//!
//! A new file would inherit its folder's access list, and outside a user's profile that lets every
//! user read. The list is given at creation, since a handle opened before a change keeps its rights.

use std::ffi::{CStr, c_void};
use std::os::windows::io::{AsRawHandle, FromRawHandle, HandleOrInvalid, OwnedHandle};
use std::path::Path;
use std::ptr::null_mut;
use std::{fs, io};

use windows_sys::Win32::Foundation::{GENERIC_READ, GENERIC_WRITE, LocalFree};
use windows_sys::Win32::Security::Authorization::{
    ConvertSidToStringSidA, ConvertStringSecurityDescriptorToSecurityDescriptorW, SDDL_REVISION_1,
};
use windows_sys::Win32::Security::{
    GetTokenInformation, SECURITY_ATTRIBUTES, TOKEN_QUERY, TOKEN_USER, TokenUser,
};
use windows_sys::Win32::Storage::FileSystem::{
    CREATE_NEW, CreateFileW, FILE_ATTRIBUTE_NORMAL, FILE_FLAG_OPEN_REPARSE_POINT,
    FILE_SHARE_DELETE, FILE_SHARE_READ, FILE_SHARE_WRITE,
};
use windows_sys::Win32::System::Threading::{GetCurrentProcess, OpenProcessToken};

use super::{call_on, check, wide};

/// Creates a file for this user, the system and administrators alone. It fails if the name is taken.
pub fn create_private(path: &Path) -> io::Result<fs::File> {
    call_on(path, || create(path)).map_err(|error| match path.symlink_metadata() {
        // Windows says "access denied" if a folder has the name.
        Ok(_) => io::ErrorKind::AlreadyExists.into(),
        Err(_) => error,
    })
}

fn create(path: &Path) -> io::Result<fs::File> {
    let path = std::path::absolute(path)?;
    let (folder, name) = path.parent().zip(path.file_name()).ok_or(io::ErrorKind::InvalidInput)?;
    // A canonical path may be longer than 260 characters.
    let path = wide(folder.canonicalize()?.join(name));
    let descriptor = private_descriptor()?;
    let attributes = SECURITY_ATTRIBUTES {
        nLength: size_of::<SECURITY_ATTRIBUTES>() as u32,
        lpSecurityDescriptor: descriptor.0,
        bInheritHandle: 0,
    };
    // SAFETY: the path ends with a zero, the descriptor outlives the call, and the handle is new.
    let handle = unsafe {
        HandleOrInvalid::from_raw_handle(CreateFileW(
            path.as_ptr(),
            GENERIC_READ | GENERIC_WRITE,
            FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE,
            &attributes,
            CREATE_NEW,
            FILE_ATTRIBUTE_NORMAL | FILE_FLAG_OPEN_REPARSE_POINT,
            null_mut(),
        ))
    };
    Ok(OwnedHandle::try_from(handle).map_err(|_| io::Error::last_os_error())?.into())
}

fn private_descriptor() -> io::Result<LocalMemory> {
    // `P` inherits nothing, and each `A;;FA` allows full access.
    let text = wide(format!("D:P(A;;FA;;;{})(A;;FA;;;SY)(A;;FA;;;BA)", user_id()?));
    let mut descriptor = LocalMemory(null_mut());
    // SAFETY: the text ends with a zero, and the size may be left out.
    check(unsafe {
        ConvertStringSecurityDescriptorToSecurityDescriptorW(
            text.as_ptr(),
            SDDL_REVISION_1,
            &mut descriptor.0,
            null_mut(),
        )
    })?;
    Ok(descriptor)
}

/// The security identifier of the process's user. "The owner" wouldn't do: the files of an elevated
/// process belong to the administrators, and the user's next process couldn't open them.
fn user_id() -> io::Result<String> {
    let (mut token, mut user) = (null_mut(), [0usize; 32]);
    let mut text = LocalMemory(null_mut());
    // SAFETY: the token's handle is new, `user` has room for any identifier, and the text that
    // Windows allocates ends with a zero.
    unsafe {
        check(OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &mut token))?;
        let (token, len) = (OwnedHandle::from_raw_handle(token), size_of_val(&user) as u32);
        let answer = user.as_mut_ptr().cast::<TOKEN_USER>();
        check(GetTokenInformation(token.as_raw_handle(), TokenUser, answer.cast(), len, &mut 0))?;
        check(ConvertSidToStringSidA((*answer).User.Sid, (&raw mut text.0).cast()))?;
        Ok(CStr::from_ptr(text.0.cast()).to_string_lossy().into_owned())
    }
}

/// Memory that Windows has allocated for an answer, or null.
struct LocalMemory(*mut c_void);

impl Drop for LocalMemory {
    fn drop(&mut self) {
        // SAFETY: nothing else frees the memory, and null is ignored.
        unsafe { LocalFree(self.0) };
    }
}
