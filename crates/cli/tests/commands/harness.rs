//! Runs the binary, and talks to the servers that it starts.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

pub const KEY: &str = "a test's key";
pub const DIM: usize = 8;

/// A temporary folder that commands run in, and the cloud that they talk to once there is one.
pub struct Site {
    cloud: Option<Server>,
    dir: TempDir,
}

impl Site {
    pub fn offline() -> Site {
        Site { cloud: None, dir: tempfile::tempdir().unwrap() }
    }

    /// A site with no node, whose folder `store` has a new cloud.
    pub fn with_store() -> Site {
        let site = Site::offline();
        site.run("init --store store");
        site
    }

    pub fn with_cloud() -> Site {
        let mut site = Site::offline();
        site.cloud = Some(Server::start(&mut site.command("cloud --listen 127.0.0.1:0")));
        site.run("collection --captures share");
        site
    }

    pub fn cloud(&self) -> &Server {
        self.cloud.as_ref().unwrap()
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        std::fs::write(self.path(name), bytes).unwrap();
    }

    /// The binary, with the words of `line` as its arguments.
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_cellsync"));
        command.args(line.split_whitespace()).current_dir(&self.dir).env_clear();
        command.env("TMPDIR", self.dir.path());
        command.env("CELLSYNC_ADMIN_KEY", KEY).env("CELLSYNC_LOCAL_KEY", KEY);
        command.envs(self.cloud.iter().map(|cloud| ("CELLSYNC_URL", &cloud.url)));
        command
    }

    /// The stdout of a command that must succeed.
    #[track_caller]
    pub fn run(&self, line: &str) -> String {
        succeeds(&mut self.command(line))
    }

    /// Checks that a command fails, and says each of `causes`.
    #[track_caller]
    pub fn refuses(&self, line: &str, causes: &[&str]) {
        fails(&mut self.command(line), causes);
    }

    /// A tablet in the folder `name`, which syncs only when asked.
    pub fn tablet(&self, name: &str, token: &str, options: &str) -> Server {
        let line = format!("device --dir {name} --listen 127.0.0.1:0 --manual-sync {options}");
        let cloud = self.cloud.iter().flat_map(|cloud| ["--cloud", &cloud.url]);
        Server::start(self.command(&line).args(cloud).env("CELLSYNC_TOKEN", token))
    }
}

#[track_caller]
pub fn succeeds(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
pub fn fails(command: &mut Command, causes: &[&str]) {
    let output = command.output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(matches!(output.status.code(), Some(1 | 2)), "{}: {stderr}", output.status);
    assert!(output.stdout.is_empty() && !stderr.contains("panicked"), "{stderr}");
    assert_mentions(&stderr, causes);
}

#[track_caller]
fn assert_mentions(text: &str, parts: &[&str]) {
    assert!(parts.iter().all(|part| text.contains(part)), "{text:?} lacks some of {parts:?}");
}

/// A process that prints its URL. It is killed when this is dropped.
pub struct Server {
    pub url: String,
    pub child: Child,
    stdout: BufReader<ChildStdout>,
}

impl Server {
    pub fn start(command: &mut Command) -> Server {
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let stdout = BufReader::new(child.stdout.take().unwrap());
        let mut server = Server { url: String::new(), child, stdout };
        server.url = server.next_url();
        server
    }

    pub fn next_url(&mut self) -> String {
        let mut line = String::new();
        self.stdout.read_line(&mut line).unwrap();
        assert!(line.starts_with("http"), "it printed {line:?}");
        line.trim().into()
    }

    pub fn terminate(mut self) -> ExitStatus {
        signal(self.child.id(), Signal::TERM);
        self.child.wait().unwrap()
    }

    /// The answer to `route`, such as `GET /v1/status`, which must succeed.
    #[track_caller]
    pub fn call(&self, route: &str, body: Value) -> Value {
        let (status, answer) = request(&self.url, route, KEY, body.to_string()).unwrap();
        assert_eq!(status, 200, "{route}: {answer}");
        answer
    }

    #[track_caller]
    pub fn get(&self, path: &str) -> Value {
        self.call(&format!("GET {path}"), json!({}))
    }

    /// Checks that `route` answers `status`, with an error that says each of `causes`.
    #[track_caller]
    pub fn refuses(&self, route: &str, body: impl ToString, status: u16, causes: &[&str]) {
        let (found, answer) = request(&self.url, route, KEY, body.to_string()).unwrap();
        assert_eq!(found, status, "{route}: {answer}");
        assert!(answer["error"]["code"].is_string(), "{answer}");
        assert_mentions(answer["error"]["message"].as_str().unwrap(), causes);
    }

    #[track_caller]
    pub fn sync(&self) -> Value {
        self.call("POST /v1/sync", json!({"timeout_s": 60}))
    }

    #[track_caller]
    pub fn nearest(&self, vector: &[f32]) -> Value {
        self.call("POST /v1/search", json!({"vector": vector, "k": 1}))["hits"][0].take()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

pub fn request(url: &str, route: &str, key: &str, body: String) -> reqwest::Result<(u16, Value)> {
    let (method, path) = route.split_once(' ').unwrap();
    let client = reqwest::blocking::Client::builder().no_proxy().tls_certs_only([]).timeout(None);
    let request = client.build()?.request(method.parse().unwrap(), format!("{url}{path}"));
    let response = request.bearer_auth(key).body(body).send()?;
    Ok((response.status().as_u16(), serde_json::from_slice(&response.bytes()?).unwrap()))
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

#[track_caller]
pub fn eventually(condition: impl Fn() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < Duration::from_secs(60), "it never came about");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn vectors(rows: usize, seed: u64) -> Vec<[f32; DIM]> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    (0..rows).map(|_| std::array::from_fn(|_| rng.random_range(-1.0..1.0))).collect()
}

pub fn floats(list: &Value) -> Vec<f32> {
    serde_json::from_value(list.clone()).unwrap()
}

/// The bytes of a .npy file.
pub fn npy<const N: usize>(rows: &[[f32; N]]) -> Vec<u8> {
    let shape = (rows.len(), N);
    let header = format!("{{'descr': '<f4', 'fortran_order': False, 'shape': {shape:?}, }}");
    let values = bytemuck::cast_slice(rows.as_flattened());
    [b"\x93NUMPY\x01\x00\x76\x00", format!("{header:117}\n").as_bytes(), values].concat()
}
