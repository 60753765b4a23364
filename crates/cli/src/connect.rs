//! How an administrator's command reaches the cloud.

use std::path::PathBuf;

use anyhow::{Context, Result};
use cellsync_cloud::Client;

use crate::console::waiting;
use crate::process::{ADMIN_KEY, read_file, secret};

#[derive(clap::Args)]
#[command(next_help_heading = "Reaching the cloud")]
pub struct Connection {
    /// A node's URL, or several with commas between
    #[arg(long, env = "CELLSYNC_URL", visible_alias = "cloud", global = true)]
    url: Option<String>,
    /// A file with the admin key [default: the key in CELLSYNC_ADMIN_KEY]
    #[arg(long, value_name = "FILE", global = true)]
    key_file: Option<PathBuf>,
    /// The cloud's certificate authority, as PEM [default: those that the system trusts]
    #[arg(long, env = "CELLSYNC_CA", value_name = "FILE", global = true)]
    ca: Option<PathBuf>,
}

impl Connection {
    pub fn client(&self) -> Result<Client> {
        let urls =
            self.url.as_deref().context("no cloud is named: set CELLSYNC_URL or give --url")?;
        let key = match &self.key_file {
            Some(path) => String::from_utf8(read_file(path)?)?,
            None => secret(ADMIN_KEY)?
                .with_context(|| format!("there is no key: set {ADMIN_KEY} or give --key-file"))?,
        };
        let ca = self.ca.as_deref().map(read_file).transpose()?;
        Ok(Client::new(urls, key.parse()?, ca.as_deref())?)
    }
}

/// Awaits a request that is usually quick. One to a cloud that is down is repeated for ten seconds.
pub async fn ask<T>(request: impl Future<Output = T>) -> T {
    waiting("waiting for the cloud", request).await
}
