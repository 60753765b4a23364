//! Whole runs of real processes, each judged by the history checker.
//!
//! If one of these fails, fix cellsync: don't change the workload or the seed.

#![allow(clippy::disallowed_methods, reason = "these wait for real processes")]

use std::fs;
use std::net::TcpStream;
use std::process::{Child, Command, Output};
use std::time::Duration;

fn command(arguments: &str, folder: &tempfile::TempDir) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_cellsync"));
    command.args(arguments.split_whitespace()).current_dir(folder).env("TMPDIR", folder.path());
    command
}

fn run(arguments: &str, folder: &tempfile::TempDir) -> Output {
    command(arguments, folder).output().unwrap()
}

/// Gives what it printed.
#[track_caller]
fn succeed(arguments: &str, folder: &tempfile::TempDir) -> String {
    let output = run(arguments, folder);
    let [stdout, stderr] = [output.stdout, output.stderr].map(|s| String::from_utf8(s).unwrap());
    assert!(output.status.success(), "{stderr}{stdout}");
    stdout
}

fn promises_held(stdout: &str) -> usize {
    stdout.lines().filter(|line| line.ends_with(" held")).count()
}

#[test]
fn the_demo_keeps_every_promise_and_leaves_only_its_page() {
    let folder = tempfile::tempdir().unwrap();
    let stdout = succeed("demo --html page.html", &folder);
    assert_eq!(promises_held(&stdout), 10, "{stdout}");
    assert!(stdout.lines().last().unwrap().starts_with("search p99: "), "{stdout}");
    let page = fs::read_to_string(folder.path().join("page.html")).unwrap();
    assert!(page.contains("Every promise held") && page.contains("<svg"));
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
}

#[test]
fn every_promise_holds_while_nodes_and_tablets_fail() {
    let folder = tempfile::tempdir().unwrap();
    let flags = "--seed 1 --seconds 25 --fault-every-s 1 --retrain-every-s 6 --vectors 4000";
    let stdout = succeed(&format!("fleet faults {flags}"), &folder);
    assert_eq!(promises_held(&stdout), 11, "{stdout}");
    for call in ["promote", "ack", "patch", "rollback"] {
        let line = stdout.lines().find_map(|line| line.strip_prefix(&format!("  cloud: {call} ")));
        let succeeded = line.and_then(|line| line.split_whitespace().next());
        assert!(succeeded.is_some_and(|count| count != "0"), "{call}: {stdout}");
    }
}

#[test]
fn light_clients_lose_nothing_and_saved_results_can_be_joined() {
    let folder = tempfile::tempdir().unwrap();
    let flags = "--clients 60 --captures 400 --dim 32 --kbps 2000 --nodes 3 --mode mixed --regions 3 \
        --vectors 2000 --changes 300 --delay-ms 10 --cut-every-s 4 --cut-for-s 0.3 --memory-mb 0 \
        --lose-node-at-s 2";
    let stdout = succeed(&format!("fleet load {flags} --json load.json"), &folder);
    assert!(stdout.contains("TLS true") && !stdout.contains("too light"), "{stdout}");
    assert_eq!(succeed("fleet report load.json", &folder), stdout);
    assert!(succeed("fleet report load.json load.json", &folder).contains("Clients 120,"));

    let saved = fs::read_to_string(folder.path().join("load.json")).unwrap();
    fs::write(folder.path().join("bad.json"), saved.replace(r#""broken":0"#, r#""broken":1"#))
        .unwrap();
    let output = run("fleet report load.json bad.json", &folder);
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("promises were broken"));
}

#[test]
fn a_load_in_several_processes_finds_its_captures_in_a_store_that_drops_them() {
    let flags = "fleet load --bucket --processes 2 --clients 40 --dim 128 --kbps 1000 --nodes 3 --regions 4 \
        --vectors 1000 --changes 100 --delay-ms 10 --cut-every-s 4 --cut-for-s 0.3 --memory-mb 0 \
        --burst-bytes 1400 --lose-node-at-s 1";
    let all_arrived = "All of a client's captures have arrived by the end";
    for (ending, is_whole) in [("--captures 400", true), ("--captures 1200 --stop-at-s 4", false)] {
        let stdout = succeed(&format!("{flags} {ending}"), &tempfile::tempdir().unwrap());
        assert!(stdout.contains("Clients 40, regions 4,"), "{stdout}");
        assert!(stdout.contains("passed, on every log and 4 of 4 feeds"), "{stdout}");
        assert_eq!(stdout.contains(all_arrived), is_whole, "{stdout}");
        let (_, ending) = stdout.split_once("Where the time went").unwrap();
        assert_eq!(ending.contains("40 clients took "), is_whole, "{stdout}");
        assert!(ending.len() < 1800, "{stdout}");
    }
}

/// A server that ends when this is dropped.
struct Served(Child);

impl Drop for Served {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

/// Starts a server on loopback, and gives its URL once it listens.
fn serve(mut command: Command) -> (Served, String) {
    // Bound but never listening, it keeps the port from other tests.
    let reservation = tokio::net::TcpSocket::new_v4().unwrap();
    reservation.set_reuseaddr(true).and(reservation.bind(([127, 0, 0, 1], 0).into())).unwrap();
    let address = reservation.local_addr().unwrap();
    let mut served = Served(command.args(["--listen", &address.to_string()]).spawn().unwrap());
    while TcpStream::connect(address).is_err() {
        assert!(served.0.try_wait().unwrap().is_none(), "{command:?} has ended");
        std::thread::sleep(Duration::from_millis(20));
    }
    (served, format!("http://{address}"))
}

#[test]
fn parts_that_share_only_a_cloud_find_their_captures_behind_its_gateways() {
    let folder = &tempfile::tempdir().unwrap();
    let command = |arguments: &str| {
        let mut command = command(arguments, folder);
        command.env("CELLSYNC_ADMIN_KEY", "a-key-for-this-test-alone-0123456789");
        command
    };
    let stores = [(); 2].map(|()| serve(command("fleet bucket --get-ms 1 --put-ms 1")));
    let keepers = format!("{},{}", stores[0].1, stores[1].1);
    let gateways =
        [(); 2].map(|()| serve(command(&format!("fleet bucket --gateway-to {keepers}"))));
    let on_bucket = |index: usize, arguments: &str| {
        let mut node = command(&format!("{arguments} --store s3://fleet"));
        let settings = std::env::vars_os().map(|(name, _)| name);
        for name in settings.filter(|name| name.as_encoded_bytes().starts_with(b"AWS_")) {
            node.env_remove(name);
        }
        node.env("AWS_ENDPOINT", &gateways[index].1).env("AWS_ALLOW_HTTP", "true");
        node.env("AWS_ACCESS_KEY_ID", "any").env("AWS_SECRET_ACCESS_KEY", "any");
        node.env("NO_PROXY", "127.0.0.1");
        node
    };
    assert!(on_bucket(0, "init").status().unwrap().success());
    let nodes =
        [0, 1].map(|index| serve(on_bucket(index, &format!("cloud --cache cache-{index}"))));
    let flags = format!(
        "fleet load --cloud {},{} --stand-in {keepers} --gateway {},{} --clients 10 --regions 2 --captures 200 \
        --dim 128 --kbps 1000 --vectors 1000 --changes 100 --delay-ms 10 --memory-mb 0 --tablets 1",
        nodes[0].1, nodes[1].1, gateways[0].1, gateways[1].1
    );
    let start = |part| command(&format!("{flags} --part {part}/2 --json {part}.json")).spawn();
    let mut parts = Vec::from([1, 2].map(|part| Served(start(part).unwrap())));
    while !parts.is_empty() {
        // One that fails would leave the other waiting for it.
        parts.retain_mut(|part| {
            part.0.try_wait().unwrap().inspect(|it| assert!(it.success())).is_none()
        });
        std::thread::sleep(Duration::from_millis(50));
    }
    let joined = succeed("fleet report 1.json 2.json", folder);
    assert!(joined.ends_with("passed, on every log and 4 of 4 feeds\n"), "{joined}");
    assert!(succeed("fleet report 2.json", folder).ends_with("but only for 10 of 20 clients\n"));

    let trial = run(&format!("fleet bucket-trial --stand-in {keepers}"), folder);
    assert!(String::from_utf8_lossy(&trial.stderr).contains("it has served another load"));
}

#[test]
fn a_run_whose_results_could_not_be_saved_never_starts() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("file"), "").unwrap();
    let output = run("demo --html file/page.html", &folder);
    assert!(!output.status.success() && output.stdout.is_empty());
    assert!(String::from_utf8_lossy(&output.stderr).contains("file/page.html"));
}

#[test]
fn a_corpus_is_measured_at_each_size() {
    let folder = tempfile::tempdir().unwrap();
    let flags = "--regions 1,3 --vectors 2000 --dim 32 --churn-s 1 --nodes 2 --upserts 2500";
    let stdout = succeed(&format!("fleet corpus {flags} --json corpus.json"), &folder);
    assert!(stdout.contains("At 2,000 vectors") && stdout.contains("At 6,000 vectors"), "{stdout}");
    assert!(stdout.contains("a read, during the upserts"), "{stdout}");
    let saved = fs::read(folder.path().join("corpus.json")).unwrap();
    let saved: serde_json::Value = serde_json::from_slice(&saved).unwrap();
    let import = &saved["results"]["corpus"]["sizes"][1]["works"][0];
    assert!(import["written_bytes"].as_u64().unwrap() > 4000 * 32 * 4, "{import}");
    assert!(import["heap_bytes"].as_u64().unwrap() > 0 && import["puts"].as_u64().unwrap() > 0);
}

#[test]
fn nodes_keep_a_corpus_in_the_stand_in_for_a_bucket() {
    let folder = tempfile::tempdir().unwrap();
    let flags = "--bucket --dir run --vectors 2000 --dim 32 --churn-s 1 --nodes 2";
    assert!(succeed(&format!("fleet corpus {flags}"), &folder).contains("At 2,000 vectors"));
    assert!(!folder.path().join("run/store").exists());
}

#[test]
fn deletes_get_through_among_shared_captures() {
    let folder = tempfile::tempdir().unwrap();
    let flags = "--vectors 1000 --dim 32 --captures-per-day 5000000 --seconds 5";
    let stdout = succeed(&format!("fleet share {flags}"), &folder);
    assert!(stdout.lines().any(|line| line.contains("3. A delete") && line.ends_with(" held")));
}
