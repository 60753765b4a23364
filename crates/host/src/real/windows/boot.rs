//! A name for this boot.
//!
//! Windows only counts its boots, and a folder may be copied to a machine with the same count. So the
//! first process to ask puts a random name into a volatile key of the registry, which no boot outlasts.

use std::ptr::{null, null_mut};
use std::sync::OnceLock;

use windows_sys::Win32::Foundation::{ERROR_FILE_NOT_FOUND, ERROR_SUCCESS};
use windows_sys::Win32::System::Registry::{
    HKEY, HKEY_CURRENT_USER, KEY_QUERY_VALUE, KEY_SET_VALUE, REG_BINARY, REG_OPTION_VOLATILE,
    RegCloseKey, RegCreateKeyExW, RegQueryValueExW, RegSetValueExW,
};
use windows_sys::w;

type Name = [u8; 16];

/// Two processes that ask first at once may get two names, which only passes for a reboot.
pub fn boot_name() -> Option<String> {
    static NAME: OnceLock<Option<Name>> = OnceLock::new();
    NAME.get_or_init(read_or_make).map(|name| format!("{:032x}", u128::from_le_bytes(name)))
}

fn read_or_make() -> Option<Name> {
    let (mut key, mut name): (HKEY, Name) = Default::default();
    getrandom::fill(&mut name).ok()?;
    let (path, mut len) = (w!("Software\\cellsync-boot"), size_of::<Name>() as u32);
    let (user, rights) = (HKEY_CURRENT_USER, KEY_QUERY_VALUE | KEY_SET_VALUE);
    // SAFETY: the path ends with a zero, `name` has `len` bytes, and the key is used only while it is open.
    unsafe {
        let (options, made) = (REG_OPTION_VOLATILE, null_mut());
        if RegCreateKeyExW(user, path, 0, null(), options, rights, null(), &mut key, made)
            != ERROR_SUCCESS
        {
            return None;
        }
        let code =
            match RegQueryValueExW(key, null(), null(), null_mut(), name.as_mut_ptr(), &mut len) {
                ERROR_FILE_NOT_FOUND => RegSetValueExW(
                    key,
                    null(),
                    0,
                    REG_BINARY,
                    name.as_ptr(),
                    size_of::<Name>() as u32,
                ),
                code => code,
            };
        RegCloseKey(key);
        (code == ERROR_SUCCESS).then_some(name)
    }
}
