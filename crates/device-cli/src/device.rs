//! `cellsync device` and `cellsync-device`: one tablet, behind its local API.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use cellsync::{Device, Exported, Metric, Options, Watcher};
use cellsync_local::{device_router, serve};
use tokio::net::{TcpListener, lookup_host};
use tokio::task::spawn_blocking;

use crate::console::{Progress, note, parse_word, print, waiting};
use crate::process::{given_or_saved_key, read_file, secret, termination};

/// The options of a tablet and of its local API.
#[derive(clap::Args)]
#[command(after_help = "The device prints its URL once it answers. Its token is CELLSYNC_TOKEN; \
    with --dim and no token it is a plain embedded index. The local API's key is \
    CELLSYNC_LOCAL_KEY, or else is generated and saved as DIR/local.key.")]
pub struct Args {
    /// The tablet's folder, which is created if need be
    #[arg(long)]
    dir: PathBuf,
    /// HOST:PORT of the local API; port 0 takes any that is free
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7701")]
    listen: String,
    /// The URLs of the cloud's nodes or proxies; the device talks to no others
    #[arg(long, value_name = "URL[,URL]", value_delimiter = ',')]
    cloud: Vec<String>,
    /// Sync only when POST /v1/sync asks for it
    // Off by default, as captures and deletes would wait until the app asks. It saves an idle
    // tablet's 0.44 MB a day, and lets a sync's budget bound all traffic. Turn it on where the app
    // must choose when the link is used. See journal/held-polls.md.
    #[arg(long)]
    manual_sync: bool,
    /// A file from `cellsync bundle`, installed before the device answers; repeat it for more regions
    #[arg(long, value_name = "FILE")]
    seed: Vec<PathBuf>,
    /// The most that fetched and confirmed files take on the disk
    #[arg(long, value_name = "MB", default_value_t = Options::default().file_cache_bytes >> 20)]
    file_cache_mb: u64,
    /// Values in a vector; with a token it is only checked
    #[arg(long, value_name = "N")]
    dim: Option<usize>,
    /// cosine, l2 or dot; with a token it is only checked [default: cosine]
    #[arg(long, value_parser = parse_word::<Metric>)]
    metric: Option<Metric>,
    /// The app's embedding model; a collection that names another is refused
    #[arg(long, value_name = "NAME")]
    model: Option<String>,
    /// The cloud's certificate authority, as PEM [default: those that the system trusts]
    #[arg(long, env = "CELLSYNC_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
    /// Allow plain HTTP off loopback, to the cloud and on --listen; the network then sees the keys
    // Off by default, as the network would see the keys and the data. It saves the handshakes and
    // certificates; that gain was not measured, though plain HTTP was the control in
    // journal/bugs/tls-on-a-brief-link.md. Turn it on only on a private network, behind a proxy
    // that ends TLS.
    #[arg(long)]
    plain_http: bool,
}

impl Args {
    /// Opens the tablet, and serves it until the process is asked to end.
    pub async fn run(self) -> Result<()> {
        let options = Options {
            cloud: self.cloud.iter().map(|url| url.trim().into()).collect(),
            token: secret("CELLSYNC_TOKEN")?,
            auto_sync: !self.manual_sync,
            dim: self.dim,
            metric: self.metric,
            model: self.model,
            ca_certificate: self.ca.as_deref().map(read_file).transpose()?,
            allow_http: self.plain_http,
            more_seeds: self.seed,
            seed_watcher: Some(show_opening()),
            file_cache_bytes: self.file_cache_mb.saturating_mul(1 << 20),
            ..Options::default()
        };
        if options.token.is_some() && options.cloud.is_empty() {
            note("no --cloud is given, so this device will not sync");
        }
        // A request that comes early waits in the socket's queue, and is answered once all is ready.
        let listener = bind(&self.listen, self.plain_http).await;
        let listener = listener.with_context(|| format!("cannot listen on {}", self.listen))?;
        let dir = self.dir.clone();
        let device = spawn_blocking(|| Device::open(dir, options)).await?;
        let device =
            Arc::new(device.with_context(|| format!("cannot open {}", self.dir.display()))?);
        let key = given_or_saved_key("CELLSYNC_LOCAL_KEY", &self.dir.join("local.key"))?;

        let shutdown = termination()?;
        // A device whose stdout is closed still serves.
        let _ = print(format_args!("http://{}", listener.local_addr()?));
        serve(listener, device_router(device.clone(), key), shutdown).await?;
        device.close();
        Ok(())
    }
}

/// Shows that the device is opening, or how much of a bundle it has installed, until it is dropped.
fn show_opening() -> Watcher {
    let shown = Mutex::new((Progress::waiting("opening"), None));
    Arc::new(move |now| {
        let Ok(mut shown) = shown.lock() else { return };
        let (progress, count) = &mut *shown;
        if count.is_none() {
            *progress = Progress::counting("seeding", "records", Some(now.target_count));
        }
        let records = now.count.min(now.target_count);
        progress.advance(records.saturating_sub(count.replace(records).unwrap_or(0)));
    })
}

/// The faults in a closed tablet's folder, and what was checked.
pub async fn verify(dir: PathBuf) -> Result<(Vec<String>, String)> {
    let faults = spawn_blocking(|| Device::verify(dir)).await??;
    Ok((faults, "the tablet's captures and index".into()))
}

/// Writes a closed tablet's captures, as JSON Lines.
pub async fn export(dir: &Path, out: &Path) -> Result<()> {
    let paths = (dir.to_owned(), out.to_owned());
    let exported =
        waiting("exporting", spawn_blocking(|| Device::export(paths.0, paths.1))).await?;
    let exported = exported.with_context(|| format!("cannot export {}", dir.display()))?;
    report_export(&exported, out, "JSON Lines")
}

/// Says what an export wrote, and fails if the tablet's folder was damaged.
pub fn report_export(exported: &Exported, out: &Path, format: impl Display) -> Result<()> {
    note(format_args!("wrote {} captures to {}, as {format}", exported.captures, out.display()));
    ensure!(exported.damage.is_empty(), "some may be missing: {}", exported.damage.join("; "));
    Ok(())
}

async fn bind(address: &str, plain_http: bool) -> Result<TcpListener> {
    let addresses: Vec<_> = lookup_host(address).await?.collect();
    ensure!(
        plain_http || addresses.iter().all(|address| address.ip().is_loopback()),
        "the local API has no TLS, so it stays on loopback unless --plain-http is given"
    );
    Ok(TcpListener::bind(addresses.as_slice()).await?)
}
