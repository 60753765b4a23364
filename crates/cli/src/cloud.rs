//! `cellsync init`, which begins a cloud, and `cellsync cloud`, which runs one of its nodes.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use cellsync_cloud::{Config, StoreAt, Tls, Tuning};
use tokio::sync::oneshot;

use crate::console::{note, print};
use crate::process::{ADMIN_KEY, given_or_saved_key, termination};
use crate::recovery::StoreAccess;

#[derive(clap::Args)]
#[command(after_help = "Run it once, by hand. In a service's start it could begin a second cloud \
    on a volume that isn't mounted.")]
pub struct Init {
    /// A folder, or s3://BUCKET/PREFIX with the endpoint and keys in the AWS_* variables
    #[arg(long, value_name = "DIR_OR_URL")]
    store: String,
    #[command(flatten)]
    access: StoreAccess,
}

impl Init {
    pub async fn run(self) -> Result<()> {
        let (location, instance_credentials) = (&*self.store, self.access.instance_credentials);
        let is_begun = StoreAt { location, instance_credentials }.begin_cloud().await?;
        ensure!(is_begun, "the store {location} has a cloud already, and is left as it is");
        note(format_args!("began a cloud in {location}, whose regions hold their captures"));
        Ok(())
    }
}

#[derive(clap::Args)]
#[command(after_help = "The node prints its URL once it answers. The admin key is \
    CELLSYNC_ADMIN_KEY, or else is generated and saved as admin.key in the cache folder. Give every \
    node of a cluster the same key.")]
pub struct Args {
    /// A folder, or s3://BUCKET/PREFIX with the endpoint and keys in the AWS_* variables, in which
    /// `cellsync init` has begun a cloud [default: cellsync-store, which on loopback needs no init]
    #[arg(long, value_name = "DIR_OR_URL")]
    store: Option<String>,
    /// Another folder or s3://BUCKET/PREFIX, for photos and manuals; the same on every node
    #[arg(long, value_name = "DIR_OR_URL")]
    files: Option<String>,
    /// HOST:PORT; port 0 takes any that is free
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7700")]
    listen: String,
    /// A folder for this node alone, which can be deleted while it is stopped
    #[arg(long, value_name = "DIR", default_value = "cellsync-cache")]
    cache: PathBuf,
    /// The URL at which the other nodes reach this one [default: from --listen]
    #[arg(long, value_name = "URL")]
    advertise: Option<String>,
    #[command(flatten)]
    access: StoreAccess,
    /// How long the feed keeps captures, and the store keeps deleted records [default: 30]
    #[arg(long, value_name = "DAYS", value_parser = clap::value_parser!(u16).range(1..))]
    retention_days: Option<u16>,
    /// Accept a bucket with versioning on, which keeps erased records until its own rules expire them
    // Off by default, as such a bucket keeps erased records past their erasure date. It lets a node
    // use a bucket that must have versioning, which is no gain to measure. Turn it on only with a
    // lifecycle rule that expires old versions. See journal/bugs/suspended-versioning.md.
    #[arg(long)]
    allow_versioning: bool,
    /// Memory for writes under way; past it the node refuses more [default: 1536]
    #[arg(long, value_name = "MB", value_parser = clap::value_parser!(u16).range(128..))]
    write_buffer_mb: Option<u16>,
    /// Memory for cached blocks of published regions [default: 512]
    #[arg(long, value_name = "MB", value_parser = clap::value_parser!(u16).range(16..))]
    cache_mb: Option<u16>,
    #[command(flatten)]
    tls: TlsArgs,
    /// Stop when stdin closes, so that a node never outlives the process that started it
    // Off by default, as a service's stdin is closed from its start. It leaves no stray node when
    // the parent is killed, which is no gain to measure. Turn it on when a program starts nodes of
    // its own. It has no journal entry.
    #[arg(long, hide = true)]
    until_stdin_closes: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "TLS (off loopback the default is the cloud's own authority, \
    saved as ca.pem in the cache)")]
struct TlsArgs {
    /// A host name for the certificate from the cloud's own authority; turns TLS on anywhere
    #[arg(long, value_name = "HOST", conflicts_with = "tls_cert")]
    tls_name: Vec<String>,
    /// Your own certificate chain, as PEM; a renewed one is loaded within seconds
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// Its private key, as PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// The authority that signed the other nodes' certificates, unless the system trusts it
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_ca: Option<PathBuf>,
    /// Serve plain HTTP off loopback, for a private network behind a proxy that ends TLS
    // Off by default, as the network would see the keys and the data. It saves the handshakes and
    // certificates; that gain was not measured, though plain HTTP was the control in
    // journal/bugs/tls-on-a-brief-link.md. Turn it on only on a private network, behind a proxy
    // that ends TLS.
    #[arg(long, conflicts_with_all = ["tls_name", "tls_cert"])]
    plain_http: bool,
}

impl From<TlsArgs> for Tls {
    fn from(args: TlsArgs) -> Tls {
        match args.tls_cert.zip(args.tls_key) {
            Some((cert, key)) => Tls::Files { cert, key, ca: args.tls_ca },
            None if args.plain_http => Tls::Off,
            None if args.tls_name.is_empty() => Tls::Auto,
            None => Tls::Private { names: args.tls_name },
        }
    }
}

impl Args {
    fn tuning(&self) -> Tuning {
        let mut tuning = Tuning { allow_versioning: self.allow_versioning, ..Tuning::default() };
        if let Some(days) = self.retention_days {
            tuning.retention = Duration::from_hours(24) * days.into();
        }
        if let Some(mb) = self.write_buffer_mb {
            tuning.write_buffer_bytes = usize::from(mb) << 20;
        }
        if let Some(mb) = self.cache_mb {
            tuning.publish.cache_bytes = usize::from(mb) << 20;
        }
        tuning
    }

    pub async fn run(self) -> Result<()> {
        let terminated = termination()?;
        let shutdown = async move {
            tokio::select! {
                () = terminated => {}
                () = stdin_closed(), if self.until_stdin_closes => {}
            }
        };
        let config = Config {
            admin_key: given_or_saved_key(ADMIN_KEY, &self.cache.join("admin.key"))?,
            tuning: self.tuning(),
            may_begin_cloud: self.store.is_none(),
            store: self.store.unwrap_or_else(|| "cellsync-store".into()),
            files: self.files,
            instance_credentials: self.access.instance_credentials,
            listen: self.listen,
            advertise: self.advertise,
            cache: self.cache,
            tls: self.tls.into(),
        };
        // A node whose stdout is closed still serves.
        Ok(cellsync_cloud::serve(config, |url| _ = print(url), shutdown).await?)
    }
}

/// The read has a thread of its own, because the runtime would wait for one of its own at an exit.
async fn stdin_closed() {
    let (closed, wait) = oneshot::channel();
    std::thread::spawn(|| closed.send(io::copy(&mut io::stdin(), &mut io::sink()).is_ok()));
    let _ = wait.await;
}
