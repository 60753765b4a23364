//! `cellsync cluster`: several nodes on one store, as child processes.

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use cellsync_cloud::StoreAt;
use cellsync_server::Key;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};

use crate::console::{note, print};
use crate::process::{ADMIN_KEY, given_or_saved_key, termination};

/// More than a node gives its requests. One that takes longer to stop is killed.
const STOP_GRACE: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
#[command(after_help = "The nodes stop when this command does; it goes on if some of them die. \
    The admin key is CELLSYNC_ADMIN_KEY, or else is generated and saved as DIR/admin.key.")]
pub struct Args {
    /// A folder for the store, the files and the nodes' caches
    #[arg(long)]
    dir: PathBuf,
    /// How many nodes
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=64))]
    nodes: u16,
    /// The first node's port, with the others after it [default: any that are free]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..65_472))]
    first_port: Option<u16>,
}

/// A node's process. It is killed when this is dropped.
pub struct Node {
    child: Child,
    pub url: String,
}

/// Begins a cloud for the nodes in `dir`, unless one of them has run before.
pub async fn begin_cloud(dir: &Path) -> Result<()> {
    if !dir.join("node-0").exists() {
        let store = std::path::absolute(dir.join("store"))?;
        let location = store.to_str().context("the folder's name is not text")?;
        StoreAt { location, instance_credentials: false }.begin_cloud().await?;
    }
    Ok(())
}

impl Node {
    /// The command of the node that is `number` in `dir`.
    pub fn command(dir: &Path, number: u16, port: u16, key: &Key) -> Result<Command> {
        let (mut command, dir) =
            (Command::new(std::env::current_exe()?), std::path::absolute(dir)?);
        command
            .args(["cloud", "--until-stdin-closes", "--listen", &format!("127.0.0.1:{port}")])
            .arg("--store")
            .arg(dir.join("store"))
            .arg("--cache")
            .arg(dir.join(format!("node-{number}")))
            .env(ADMIN_KEY, key.expose());
        Ok(command)
    }

    /// Starts a node, and waits until it answers. It stops by itself when its stdin closes, as it
    /// does if this process dies.
    pub async fn start(command: &mut Command) -> Result<Node> {
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
        let stdout = child.stdout.take().context("a node has no stdout")?;
        let url = BufReader::new(stdout).lines().next_line().await?;
        Ok(Node { child, url: url.context("a node didn't start")? })
    }

    async fn exit(mut self) -> (String, std::io::Result<ExitStatus>) {
        (self.url, self.child.wait().await)
    }
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let mut terminated = pin!(termination()?);
        let key = given_or_saved_key(ADMIN_KEY, &self.dir.join("admin.key"))?;
        begin_cloud(&self.dir).await?;
        let start = async |number| {
            let port = self.first_port.map_or(0, |first| first + number);
            let mut command = Node::command(&self.dir, number, port, &key)?;
            Node::start(command.arg("--files").arg(std::path::absolute(self.dir.join("files"))?))
                .await
        };
        let mut nodes = tokio::select! {
            nodes = futures::future::try_join_all((0..self.nodes).map(start)) => nodes?,
            () = &mut terminated => return Ok(()),
        };
        print(nodes.iter().map(|node| node.url.as_str()).collect::<Vec<_>>().join("\n"))?;
        let pids: Vec<_> = nodes.iter().filter_map(|node| node.child.id()).collect();
        note(format_args!("the nodes are up, as processes {pids:?}; Ctrl-C stops them"));

        let lifelines: Vec<ChildStdin> =
            nodes.iter_mut().filter_map(|node| node.child.stdin.take()).collect();
        let mut exits: FuturesUnordered<_> = nodes.into_iter().map(Node::exit).collect();
        loop {
            tokio::select! {
                biased;
                () = &mut terminated => break,
                exit = exits.next() => match exit {
                    Some((url, status)) => note(format_args!("the node at {url} ended: {}", status?)),
                    None => bail!("every node has ended"),
                },
            }
        }
        drop(lifelines);
        let _ = tokio::time::timeout(STOP_GRACE, exits.count()).await;
        Ok(())
    }
}
