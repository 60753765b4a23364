//! What the commands say when something is wrong, and whether that leads to the remedy.

use std::fs;

use serde_json::json;
use tokio::net::TcpSocket;

use crate::harness::{Server, Site, eventually, npy, vectors};

/// A socket that holds a port and refuses connections, and its URL.
fn dead_node() -> (TcpSocket, String) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}", socket.local_addr().unwrap());
    (socket, url)
}

/// A cloud whose region has three slots, all published.
fn with_records() -> Site {
    let site = Site::with_cloud();
    site.write("rows.npy", npy(&vectors(100, 1)));
    for _ in 0..3 {
        site.run("import --region north --overwrite rows.npy");
    }
    site
}

/// A command's stdout and stderr, whether or not it fails.
fn said(site: &Site, line: &str) -> (String, String) {
    let output = site.command(line).output().unwrap();
    (String::from_utf8(output.stdout).unwrap(), String::from_utf8(output.stderr).unwrap())
}

fn node(site: &Site, options: &str) -> Server {
    Server::start(&mut site.command(&format!("cloud --cache c --listen 127.0.0.1:0 {options}")))
}

#[test]
fn a_dead_node_does_not_hide_a_live_ones_refusal() {
    let site = with_records();
    site.run("backup --store cellsync-store saved");
    let (on_backup, (_port, dead)) = (node(&site, "--store saved"), dead_node());
    let line = format!("enroll t --region north --url {},{dead}", on_backup.url);
    site.refuses(&line, &["cellsync restore", "503"]);
}

#[test]
fn a_command_that_lacks_the_authority_says_once_how_to_give_it() {
    let site = Site::with_store();
    drop(node(&site, "--store store --tls-name localhost"));
    fs::rename(site.path("c/ca.pem"), site.path("other.pem")).unwrap();
    fs::remove_dir_all(site.path("c")).unwrap();
    let (secure, (_port, dead)) = (node(&site, "--tls-name localhost"), dead_node());
    let mut status = site.command(&format!("status --url {},{dead}", secure.url));
    let output = status.env("SSL_CERT_FILE", "other.pem").output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(stderr.contains("--ca or CELLSYNC_CA") && !stderr.contains("ERROR"), "{stderr}");
    site.run(&format!("status --url {} --ca c/ca.pem", secure.url));
}

#[test]
fn a_plain_url_of_a_node_with_tls_and_the_reverse_are_explained() {
    let site = Site::offline();
    let line = "cloud --listen 127.0.0.1:0 --advertise https://localhost:0";
    site.refuses(line, &["--tls-name"]);
    let secure = node(&site, "--tls-name localhost");
    let line = format!("status --url {}", secure.url.replace("https", "http"));
    site.refuses(&line, &["must begin with https://"]);
}

#[test]
fn verify_names_a_missing_blob_beside_a_missing_slot_and_a_repair_names_both() {
    let site = with_records();
    let (_, backed_up) = said(&site, "backup --store cellsync-store saved");
    assert!(backed_up.contains("the copy is finished"), "{backed_up}");
    site.run("backup --store saved store");
    fs::remove_dir_all(site.path("store/published/north/blobs")).unwrap();
    let slot = "regions/north/slots/0000000000000002";
    fs::remove_file(site.path("store").join(slot)).unwrap();

    let (faults, _) = said(&site, "verify --store store");
    let is_blobs = |line: &str| line.contains("north/blobs/") && line.ends_with("is missing");
    assert!(faults.contains("lacks slot 2") && faults.lines().any(is_blobs), "{faults}");

    let repair = "verify --store store --repair-from saved";
    let (result, report) = said(&site, repair);
    assert!(result.starts_with("sound") && report.contains("found: "), "{result} {report}");
    for object in [slot, "published/north/blobs/"] {
        assert!(report.contains(&format!("taken from the backup: {object}")), "{report}");
    }
    assert!(!said(&site, repair).1.contains("taken"));
}

#[test]
fn the_status_counts_no_versions_across_a_restore() {
    let site = with_records();
    let tablet = site.tablet("t", &site.run("enroll tablet --region north"), "");
    tablet.sync();
    // Only this one is sure to tell the cloud what the tablet holds.
    tablet.sync();
    site.cloud().call("POST /v1/restore", json!({"accept_loss": true}));
    eventually(|| site.run("status").contains("holds a version of north from before a restore"));
}
