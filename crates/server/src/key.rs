//! The bearer keys that guard the admin API and a device's local API.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use cellsync_host::Host;

use crate::ApiError;

const MAX_KEY_BYTES: usize = 1024;

/// A secret that requests must carry. It is cheap to clone, and never prints itself.
#[derive(Clone)]
pub struct Key {
    text: Arc<str>,
    hash: blake3::Hash,
}

/// Why there is no key.
#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    /// The text can't travel in a header.
    #[error("a key must be 1 to {MAX_KEY_BYTES} printable ASCII characters")]
    Malformed,
    /// Its file can't be read or written.
    #[error("cannot use the key file {0}: {1}")]
    File(PathBuf, io::Error),
}

impl std::str::FromStr for Key {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Key, KeyError> {
        let text = text.trim();
        let printable = text.bytes().all(|byte| (b' '..=b'~').contains(&byte));
        if !printable || !(1..=MAX_KEY_BYTES).contains(&text.len()) {
            return Err(KeyError::Malformed);
        }
        Ok(Key { text: text.into(), hash: blake3::hash(text.as_bytes()) })
    }
}

impl Key {
    /// A new random key.
    pub fn generate(host: &Host) -> Key {
        hex::encode(host.random::<24>()).parse().expect("hex digits are printable")
    }

    /// The key in the file at `path`. If there is none, it is generated and saved for its owner alone.
    pub fn load_or_create(host: &Host, path: &Path) -> Result<Key, KeyError> {
        let text = match read(host, path) {
            Err(error) if error.kind() == ErrorKind::NotFound => create(host, path),
            other => other,
        };
        text.map_err(|error| KeyError::File(path.into(), error))?.parse()
    }

    /// The secret text.
    pub fn expose(&self) -> &str {
        &self.text
    }

    /// Whether `text` is this key. Comparing hashes takes the same time wherever they differ.
    pub fn matches(&self, text: &str) -> bool {
        self.hash == blake3::hash(text.as_bytes())
    }

    /// Refuses a request that doesn't carry this key.
    pub fn check(&self, headers: &HeaderMap) -> Result<(), ApiError> {
        let right = self.matches(bearer(headers)?);
        if right { Ok(()) } else { Err(ApiError::unauthorized("the key is wrong")) }
    }
}

impl std::fmt::Debug for Key {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Key(..)")
    }
}

fn read(host: &Host, path: &Path) -> io::Result<String> {
    let file = host.disk.open(path)?;
    let mut bytes = vec![0; file.size()?.min(2 * MAX_KEY_BYTES as u64) as usize];
    file.read_at(0, &mut bytes)?;
    String::from_utf8(bytes).map_err(io::Error::other)
}

/// Writes aside and renames, so that a crash leaves a whole key or none.
fn create(host: &Host, path: &Path) -> io::Result<String> {
    let dir = path.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."));
    host.disk.create_dir_all(dir)?;
    let text = format!("{}\n", Key::generate(host).expose());
    let draft = path.with_extension(hex::encode(host.random::<8>()));
    let file = host.disk.create(&draft)?;
    file.write_at(0, text.as_bytes())?;
    file.sync()?;
    host.disk.rename(&draft, path)?;
    host.disk.sync_dir(dir)?;
    Ok(text)
}

/// The key in a request's `Authorization: Bearer KEY` header.
pub fn bearer(headers: &HeaderMap) -> Result<&str, ApiError> {
    let parts = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    match parts {
        Some((scheme, key)) if scheme.eq_ignore_ascii_case("bearer") => Ok(key.trim()),
        _ => Err(ApiError::unauthorized("the key is missing: send `Authorization: Bearer KEY`")),
    }
}
