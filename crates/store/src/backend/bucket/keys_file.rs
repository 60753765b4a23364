//! Keys from a file in the format of `~/.aws/credentials`.
//!
//! A process can't be given a new environment, so this is how temporary keys are renewed: some other
//! program replaces the file before they expire.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use ini::Ini;
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::settings::is_key;
use crate::{Error, Result};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct KeysFile {
    path: PathBuf,
    profile: String,
    /// When the file was last read, and the last keys that it had.
    last: Mutex<(Instant, Arc<AwsCredential>)>,
}

impl KeysFile {
    pub fn open(path: PathBuf, profile: String) -> Result<KeysFile> {
        let last = Mutex::new((Instant::now(), read(&path, &profile)?));
        Ok(KeysFile { path, profile, last })
    }
}

fn read(path: &Path, profile: &str) -> Result<Arc<AwsCredential>> {
    let unusable =
        |cause: String| Error::Invalid(format!("cannot use {}: {cause}", path.display()));
    let file = Ini::load_from_file_noescape(path).map_err(|error| match error {
        ini::Error::Io(error) => unusable(error.to_string()),
        // The parser's own words may quote a secret.
        ini::Error::Parse(error) => unusable(format!("line {} is malformed", error.line)),
    })?;
    // AWS's tools take a setting's name in any case, but not a profile's.
    let setting = |name: &str| {
        let mut settings = file.section(Some(profile))?.iter();
        settings.find(|(given, _)| given.eq_ignore_ascii_case(name)).map(|(_, value)| value)
    };
    let optional = |name| match setting(name) {
        Some(value) if !is_key(value) => Err(unusable(format!("{name} must be printable ASCII"))),
        value => Ok(value.filter(|value| !value.is_empty()).map(String::from)),
    };
    let required =
        |name| optional(name)?.ok_or_else(|| unusable(format!("[{profile}] has no {name}")));
    Ok(Arc::new(AwsCredential {
        key_id: required("aws_access_key_id")?,
        secret_key: required("aws_secret_access_key")?,
        token: optional("aws_session_token")?,
    }))
}

#[async_trait::async_trait]
impl CredentialProvider for KeysFile {
    type Credential = AwsCredential;

    /// A file that is unusable, as while it is being replaced, leaves the last keys in use.
    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let (read_at, keys) = &mut *self.last.lock();
        if read_at.elapsed() >= RELOAD_INTERVAL {
            *read_at = Instant::now();
            match read(&self.path, &self.profile) {
                Ok(new) => *keys = new,
                Err(error) => tracing::warn!(%error, "the bucket's last keys stay in use"),
            }
        }
        Ok(keys.clone())
    }
}

impl fmt::Debug for KeysFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("KeysFile").field("path", &self.path).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    #[test]
    fn settings_are_named_in_any_case() {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        let text = "[p]\naws_access_key_id=a\naws_secret_access_key=b\nAWS_SESSION_TOKEN=c\n";
        file.write_all(text.as_bytes()).unwrap();
        assert_eq!(super::read(file.path(), "p").unwrap().token.as_deref(), Some("c"));
    }
}
