//! Opening the store that an operator names.

mod bucket;
mod folder;
pub mod hidden_versions;

use std::path::PathBuf;
use std::sync::Arc;

pub use bucket::Bucket;
use bucket::Settings;
use folder::Folder;
pub use folder::GuestFolder;
use object_store::ObjectStore;
use object_store::path::Path;
use url::Url;

use crate::{Error, Result};

/// Marks a store whose authority's key was found readable by other users of the machine.
pub const EXPOSED_AUTHORITY: &str = "tls/exposed";

/// Where a store is.
#[derive(Debug, PartialEq)]
pub enum Location {
    Folder(PathBuf),
    Bucket { name: String, prefix: Path },
}

/// A store that has been opened.
pub struct Opened {
    pub objects: Arc<dyn ObjectStore>,
    /// There is none for a folder.
    pub bucket: Option<Bucket>,
    /// Whether the store is on another machine, so that this one's calendar doesn't date its objects.
    pub has_own_clock: bool,
    pub has_expiring_keys: bool,
}

impl Location {
    /// Reads a folder's path, `file://PATH` or `s3://BUCKET/PREFIX`.
    pub fn parse(text: &str) -> Result<Location> {
        let unusable = |cause: &str| unusable(text, cause);
        if !text.contains("://") {
            return match is_mangled_url(text) {
                true => Err(unusable("write a bucket as s3://BUCKET/PREFIX, with both slashes")),
                false => Ok(Location::Folder(text.into())),
            };
        }
        let url = Url::parse(text).map_err(|error| unusable(&error.to_string()))?;
        if url.query().or(url.fragment()).is_some() {
            return Err(unusable("write ? as %3F and # as %23"));
        }
        let (name, is_name_byte) =
            (url.authority(), |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
        match (url.scheme(), url.to_file_path()) {
            ("file", Ok(path)) => Ok(Location::Folder(path)),
            ("s3", _) if !name.is_empty() && name.bytes().all(is_name_byte) => {
                let prefix =
                    Path::from_url_path(url.path()).map_err(|e| unusable(&e.to_string()))?;
                Ok(Location::Bucket { name: name.into(), prefix })
            }
            _ => Err(unusable("it must be a folder or s3://BUCKET/PREFIX")),
        }
    }
}

/// Path libraries make `s3:/bucket` of a URL, and may put the working folder before that.
fn is_mangled_url(path: &str) -> bool {
    let is_scheme = |name: &str| {
        name.starts_with(|first: char| first.is_ascii_alphabetic())
            && name.len() > 1
            && name.chars().all(|it| it.is_ascii_alphanumeric())
    };
    path.trim()
        .to_ascii_lowercase()
        .split(['/', '\\'])
        .any(|part| part.starts_with("s3:") || part.strip_suffix(':').is_some_and(is_scheme))
        || path.to_ascii_lowercase().starts_with("s3//")
}

/// Opens the store at a [`Location`]. A folder is created if need be.
pub async fn open(location: &str, instance_credentials: bool) -> Result<Opened> {
    let named = |error| match error {
        Error::Invalid(cause) => unusable(location, &cause),
        error => error,
    };
    match Location::parse(location)? {
        Location::Folder(path) => {
            let objects = Arc::new(Folder::open(&path).map_err(Error::invalid).map_err(named)?);
            Ok(Opened { objects, bucket: None, has_own_clock: false, has_expiring_keys: false })
        }
        Location::Bucket { name, prefix } => {
            let settings = Settings::from_env(instance_credentials).map_err(named)?;
            let (has_own_clock, has_expiring_keys) =
                (!settings.is_loopback(), settings.has_expiring_keys());
            let bucket = Bucket::open(&name, prefix, settings).await.map_err(named)?;
            let objects = bucket.objects();
            Ok(Opened { objects, bucket: Some(bucket), has_own_clock, has_expiring_keys })
        }
    }
}

/// Fails if the environment can't reach any bucket. It asks nobody.
pub fn check_bucket_settings(location: &str, instance_credentials: bool) -> Result<()> {
    let settings = Settings::from_env(instance_credentials);
    settings.map(drop).map_err(|error| unusable(location, &error.to_string()))
}

/// The canonical path of a store that has been opened, if it is a folder.
pub fn folder_at(location: &str) -> Option<PathBuf> {
    let Ok(Location::Folder(path)) = Location::parse(location) else { return None };
    path.canonicalize().ok()
}

fn unusable(location: &str, cause: &str) -> Error {
    Error::Invalid(format!("cannot use the store {location}: {cause}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_that_has_lost_a_slash_or_is_no_buckets_is_never_taken_for_a_folder() {
        let mangled = ["s3:/b/x", "S3:/b", "s3:b/x", "s3:\\b\\x", "/srv/s3:/b", "./s3:/b", "s3//b"];
        let others = ["s3a:/b", "gs:/b", "https:/host/b", "file:/srv/store", "gs://b", "s3:///x"];
        for text in [&mangled[..], &others, &["s3://b:9000/x", "s3://key@b", "s3://b/x#1"]].concat()
        {
            assert!(Location::parse(text).is_err(), "{text}");
        }
        for path in ["store", "s3/b", "backup-2027-01-08T12:00", "/mnt/c:/store"] {
            assert_eq!(Location::parse(path).unwrap(), Location::Folder(path.into()));
        }
        assert_eq!(Location::parse("file:///a%20b").unwrap(), Location::Folder("/a b".into()));
        let bucket = Location::Bucket { name: "b".into(), prefix: "x/y".into() };
        assert_eq!(Location::parse("s3://b/x/y/").unwrap(), bucket);
    }
}
