//! The `AWS_*` variables, checked before the S3 library can panic at them.

use std::sync::Arc;

use object_store::ClientConfigKey;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key, Checksum};
use url::{Host, Url};

use super::keys_file::KeysFile;
use crate::{Error, Result};

const KEYS_FILE: &str = "AWS_SHARED_CREDENTIALS_FILE";
const PROFILE: &str = "AWS_PROFILE";

pub(in crate::backend) struct Settings {
    pub(super) builder: AmazonS3Builder,
    /// There is none for AWS itself.
    endpoint: Option<Url>,
}

impl Settings {
    pub fn from_env(instance_credentials: bool) -> Result<Settings> {
        let text = |(name, value): (std::ffi::OsString, std::ffi::OsString)| {
            Some((name.into_string().ok()?, value.to_string_lossy().into_owned()))
        };
        Settings::new(std::env::vars_os().filter_map(text), instance_credentials)
    }

    /// With `instance_credentials` the machine's role is used, whatever keys the variables have.
    pub(super) fn new(
        variables: impl IntoIterator<Item = (String, String)>,
        instance_credentials: bool,
    ) -> Result<Settings> {
        // A bucket with Object Lock needs a checksum, and the signature has computed this one already.
        let mut builder = AmazonS3Builder::new().with_checksum_algorithm(Checksum::SHA256);
        let (mut keys_file, mut profile) = (None, "default".to_owned());
        for (name, value) in variables {
            // A secret that was saved with `echo` ends in a line break, and an unset one may be empty.
            let value = value.trim();
            if !name.starts_with("AWS_") || value.is_empty() {
                continue;
            }
            match (&*name, name.to_ascii_lowercase().parse()) {
                (KEYS_FILE, _) => keys_file = Some(value.to_owned()),
                (PROFILE, _) => profile = value.to_owned(),
                (_, Ok(Key::AccessKeyId | Key::SecretAccessKey | Key::Token))
                    if instance_credentials => {}
                (_, Ok(key)) => builder = builder.with_config(key, checked(&name, key, value)?),
                (_, Err(_)) => {}
            }
        }
        // With no keys, the library would ask the instance metadata service for some.
        if !instance_credentials && builder.get_config_value(&Key::AccessKeyId).is_none() {
            let path = keys_file.ok_or_else(|| {
                Error::Invalid(format!(
                    "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or {KEYS_FILE}, \
                     or pass --instance-credentials to use the machine's own role"
                ))
            })?;
            builder = builder.with_credentials(Arc::new(KeysFile::open(path.into(), profile)?));
        }
        let setting = |key| builder.get_config_value(&key);
        let endpoint = setting(Key::S3Endpoint).or(setting(Key::Endpoint));
        let endpoint = endpoint.map(|url| Url::parse(&url).expect("it has been checked"));
        let allows_http =
            setting(Key::Client(ClientConfigKey::AllowHttp)).is_some_and(|it| it == "true");
        if endpoint.as_ref().is_some_and(|url| url.scheme() == "http") && !allows_http {
            return Err(Error::invalid(
                "its endpoint has no TLS: use https://, or set AWS_ALLOW_HTTP=true",
            ));
        }
        Ok(Settings { builder, endpoint })
    }

    /// Whether the keys are temporary ones from the environment, which nothing can replace.
    pub fn has_expiring_keys(&self) -> bool {
        [Key::AccessKeyId, Key::Token]
            .iter()
            .all(|key| self.builder.get_config_value(key).is_some())
    }

    /// Whether the bucket's server runs on this machine.
    pub fn is_loopback(&self) -> bool {
        match self.endpoint.as_ref().and_then(Url::host) {
            Some(Host::Domain(name)) => name.rsplit('.').next() == Some("localhost"),
            Some(Host::Ipv4(address)) => address.is_loopback() || address.is_unspecified(),
            Some(Host::Ipv6(address)) => address.is_loopback() || address.is_unspecified(),
            None => false,
        }
    }
}

/// A variable's value in the form that the library takes. No error shows it, as it may be secret.
fn checked(name: &str, key: Key, value: &str) -> Result<String> {
    let (checked, rule) = match key {
        Key::Endpoint | Key::S3Endpoint | Key::MetadataEndpoint | Key::StsEndpoint => {
            (endpoint(value), "an endpoint's URL, as in https://HOST:PORT")
        }
        Key::Region | Key::DefaultRegion => {
            (is_region(value).then(|| value.into()), "a region's name, as in eu-west-1")
        }
        Key::AccessKeyId | Key::SecretAccessKey | Key::Token => {
            (is_key(value).then(|| value.into()), "one line of printable ASCII")
        }
        Key::Client(ClientConfigKey::AllowHttp) => {
            let is_true = ["true", "1", "on", "yes", "y"].contains(&&*value.to_ascii_lowercase());
            return Ok(is_true.to_string());
        }
        _ => return Ok(value.into()),
    };
    checked.ok_or_else(|| Error::Invalid(format!("{name} must be {rule}")))
}

fn endpoint(text: &str) -> Option<String> {
    let url = Url::parse(text).ok()?;
    let has_extras = url.query().or(url.fragment()).is_some() || url.authority().contains('@');
    let is_usable = ["http", "https"].contains(&url.scheme())
        && !has_extras
        && url.as_str().parse::<axum::http::Uri>().is_ok();
    is_usable.then(|| url.as_str().trim_end_matches('/').into())
}

/// A region's name becomes part of a host's.
pub(super) fn is_region(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
}

/// Keys and tokens go into headers.
pub(super) fn is_key(text: &str) -> bool {
    text.bytes().all(|byte| matches!(byte, b' '..=b'~'))
}
