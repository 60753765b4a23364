//! `cellsync files`, and a tablet's local API for them.

use serde_json::{Value, json};

use crate::harness::{KEY, Server, Site, eventually, fails, request, succeeds};

fn download(server: &Server, path: &str) -> Option<Vec<u8>> {
    let client =
        reqwest::blocking::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let reply = client.get(format!("{}{path}", server.url)).bearer_auth(KEY).send().unwrap();
    (reply.status() != 404).then(|| reply.error_for_status().unwrap().bytes().unwrap().into())
}

#[test]
fn a_photo_goes_from_a_tablet_that_was_killed_to_the_office_and_on_to_another_tablet() {
    let site = Site::offline();
    let cloud = Server::start(&mut site.command("cloud --listen 127.0.0.1:0 --files files"));
    let office = |line: &str| site.command(&format!("{line} --url {}", cloud.url));
    let run = |line: &str| succeeds(&mut office(line));
    cloud.call("PUT /v1/collection", json!({"dim": 2, "captures": "hold"}));
    let tokens = ["a", "b"].map(|name| run(&format!("enroll {name} --region north")));
    let with_cloud = format!("--cloud {}", cloud.url);

    let photo = "a cracked insulator ".repeat(5000);
    let tablet = site.tablet("a", &tokens[0], &with_cloud);
    let (_, saved) = request(&tablet.url, "POST /v1/files", KEY, photo.clone()).unwrap();
    let name = saved["name"].as_str().unwrap();
    tablet.refuses("POST /v1/files", "x".repeat((256 << 10) + 1), 413, &["262144"]);
    tablet.refuses("GET /v1/files/photo.jpg", "", 400, &["no file's name"]);
    drop(tablet);
    let tablet = site.tablet("a", &tokens[0], &with_cloud);
    assert_eq!(tablet.sync()["pending_files"], 1);
    fails(&mut office(&format!("files get --region north {name} out")), &["there is no file"]);
    assert!(!site.path("out").exists());
    assert_eq!(tablet.call("POST /v1/sync", json!({"files": true}))["pending_files"], 0);
    run(&format!("files get --region north {name} out"));
    assert_eq!(std::fs::read_to_string(site.path("out")).unwrap(), photo);

    let manual = Vec::from_iter((0..700_000u32).map(|n| (n % 251) as u8));
    site.write("manual.pdf", &manual);
    let put = run("files put --region north manual.pdf");
    let manual_name = put.strip_suffix("  manual.pdf\n").unwrap();
    run(&format!("files share --region north {name}"));
    let line = format!("device --dir b --listen 127.0.0.1:0 {with_cloud}");
    let other = Server::start(site.command(&line).env("CELLSYNC_TOKEN", &tokens[1]));
    assert_eq!(download(&other, &format!("/v1/files/{name}")), None);
    other.call("POST /v1/files/want", json!({"names": [name, manual_name]}));
    eventually(|| other.get("/v1/status")["wanted_files"] == 0);
    assert!(download(&other, &format!("/v1/files/{name}")) == Some(photo.into()));
    assert!(download(&other, &format!("/v1/files/{manual_name}")) == Some(manual));

    let list = || run("files list --region north");
    let files = Vec::from_iter(list().lines().map(|it| serde_json::from_str::<Value>(it).unwrap()));
    assert!(files.len() == 2 && files.iter().all(|file| file["shared"] == true));
    assert_eq!(run(&format!("files delete --region north {name}")), "deleted 1 files\n");
    assert_eq!(run("files delete --region north --older-than-days 1 --yes"), "deleted 0 files\n");
    fails(&mut office("files delete --region north --older-than-days 0"), &["1 files", "--yes"]);
    run("files delete --region north --older-than-days 0 --yes");
    assert_eq!(list(), "");
}

#[test]
fn files_need_a_store_of_their_own() {
    let site = Site::with_cloud();
    site.write("photo", "abc");
    site.refuses("files put --region north photo", &["--files"]);
    site.refuses("files put --region north photo missing", &["cannot read missing"]);
    site.refuses("files get --region north photo out", &["no file's name"]);
    site.run("init --store store");
    for place in ["store", "store/files", ".", "cache/files"] {
        let line =
            format!("cloud --listen 127.0.0.1:0 --store store --cache cache --files {place}");
        site.refuses(&line, &["a place of their own"]);
    }
}
