//! `cellsync enroll --from`: rosters as people save them, and runs that are interrupted.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::Child;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use cellsync_protocol::Token;

use crate::harness::Site;

fn site() -> Site {
    let site = Site::with_cloud();
    site.run("collection --dim 8");
    site.run("region north --captures share");
    site
}

fn tokens(site: &Site, file: &str) -> BTreeMap<String, String> {
    let mut reader = csv::Reader::from_path(site.path(file)).unwrap();
    assert_eq!(reader.headers().unwrap(), vec!["name", "token"]);
    reader.deserialize().map(Result::unwrap).collect()
}

fn enrolled_count(site: &Site) -> usize {
    site.cloud().get("/v1/status")["devices"].as_array().unwrap().len()
}

/// Runs `command` until the cloud has answered its `nth` enrolment, and keeps that answer from it.
fn run_until_tokens_are_issued(site: &Site, command: &str, nth: usize) -> Child {
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let command = format!("{command} --url http://{}", proxy.local_addr().unwrap());
    let address = site.cloud().url.replace("http://", "");
    let ((withhold, withheld), answers) = (mpsc::channel(), Arc::new(AtomicUsize::new(0)));
    thread::spawn(move || {
        for mut client in proxy.incoming().flatten() {
            let mut node = TcpStream::connect(&address).unwrap();
            let (mut from, mut to) = (client.try_clone().unwrap(), node.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut from, &mut to));
            let (withhold, answers) = (withhold.clone(), answers.clone());
            thread::spawn(move || {
                let mut buffer = [0; 1 << 16];
                while let Ok(length @ 1..) = node.read(&mut buffer) {
                    let has_tokens = buffer[..length].windows(8).any(|it| it == b"\"tokens\"");
                    if has_tokens && answers.fetch_add(1, Relaxed) + 1 >= nth {
                        _ = withhold.send(());
                        return;
                    }
                    _ = client.write_all(&buffer[..length]);
                }
            });
        }
    });
    let run = site.command(&command).spawn().unwrap();
    withheld.recv_timeout(Duration::from_secs(300)).unwrap();
    run
}

fn kill(mut run: Child) {
    run.kill().unwrap();
    run.wait().unwrap();
}

#[test]
fn an_enrolment_of_40000_that_is_killed_before_an_answer_loses_no_token() {
    let site = site();
    let rows: String = (0..40_000).map(|number| format!("t{number},north\n")).collect();
    site.write("fleet.csv", format!("name,region\n{rows}"));
    let command = "enroll --from fleet.csv --out tokens.csv";
    let run = run_until_tokens_are_issued(&site, command, 2);
    site.refuses(command, &["another enrolment"]);
    kill(run);
    let before = tokens(&site, "tokens.csv");
    assert_eq!((before.len(), enrolled_count(&site)), (10_000, 20_000));
    for file in ["tokens.csv", "tokens.csv.pending"] {
        assert_eq!(site.path(file).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }

    // Neither another key nor an edited roster costs the tokens that were withheld.
    site.write("other.key", site.run("keys create"));
    site.refuses(&format!("{command} --key-file other.key"), &["same cloud and admin key"]);
    site.write("fleet.csv", format!("name,region\nlate,north\n{rows}"));
    site.run(command);
    let after = tokens(&site, "tokens.csv");
    assert_eq!((after.len(), enrolled_count(&site)), (40_001, 40_001));
    assert!(before.iter().all(|(name, token)| after[name] == *token));
    assert!(after.iter().all(|(name, token)| token.parse::<Token>().unwrap().device == *name));
    for name in ["t0", "t15000", "t39999", "late"] {
        site.tablet(name, &after[name], "").sync();
    }
    assert!(site.run(command).starts_with("enrolled 0 devices"));
    assert!(tokens(&site, "tokens.csv") == after && !site.path("tokens.csv.pending").exists());
}

#[test]
fn replacing_tokens_in_bulk_can_be_resumed_but_never_passes_over_old_tokens() {
    let site = site();
    site.write("fleet.csv", "name\na\nb\n");
    site.run("enroll --from fleet.csv --out old.csv --region north");
    site.refuses("enroll --from fleet.csv --out old.csv --replace", &["another --out"]);
    let command = "enroll --from fleet.csv --out new.csv --replace";
    kill(run_until_tokens_are_issued(&site, command, 1));
    site.run(command);
    let [old, new] = ["old.csv", "new.csv"].map(|file| tokens(&site, file));
    assert_ne!(old["a"], new["a"]);
    site.tablet("a", &new["a"], "").sync();
}

#[test]
fn a_refused_enrolment_succeeds_once_its_cause_is_put_right() {
    let site = Site::with_cloud();
    site.write("fleet.csv", "name,region\na,north\n");
    let command = "enroll --from fleet.csv --out tokens.csv";
    site.refuses(command, &["no dim"]);
    site.run("collection --dim 8");
    assert!(site.run(command).starts_with("enrolled 1 "));
}

#[test]
fn repeating_an_enrolment_does_not_let_a_revoked_device_back_in() {
    let site = site();
    site.write("fleet.csv", "name,region\nstolen,north\n");
    site.run("enroll --from fleet.csv --out tokens.csv");
    site.run("revoke stolen");
    site.run("enroll --from fleet.csv --out tokens.csv");
    assert_eq!(site.cloud().get("/v1/devices/stolen")["condition"], "revoked");
}

#[test]
fn a_roster_is_read_however_a_spreadsheet_saved_it() {
    let site = site();
    let utf16 = "\u{feff}Tablet\tRegions\r\n007\tnorth\r\nb\tsouth, north\r\n".encode_utf16();
    let rosters: [Vec<u8>; _] = [
        "name,regions\n007,north\nb,\"south,north\"".into(),
        "\u{feff}Tablets, by depot\r\n;\r\nDevice Name;Region;\r\n 007 ;north;\r\n;;\r\nb;south,north;\r\n".into(),
        ",Region 2,crew,name,Region 1\r0,,é,007,north\r1,north,x,b,south\r".into(),
        "sep=,\nname,region,region\n007,north\nb,south,north\n".into(),
        utf16.flat_map(u16::to_le_bytes).collect(),
    ];
    for (number, roster) in rosters.iter().enumerate() {
        site.write("fleet.csv", roster);
        site.run(&format!("enroll --from fleet.csv --out {number} --replace"));
        let found = tokens(&site, &number.to_string()).into_iter().map(|(name, token)| {
            format!("{name}: {}", token.parse::<Token>().unwrap().regions.join(" "))
        });
        assert_eq!(Vec::from_iter(found), ["007: north", "b: south north"], "roster {number}");
    }
}

#[test]
fn a_rosters_own_first_filter_overrules_the_option() {
    let site = site();
    site.write("fleet.csv", "name,region,first\na,north,\"{\"\"depot\"\": 1}\"\nb,north,\n");
    let command = r#"enroll --from fleet.csv --out tokens.csv --first {"depot":2}"#;
    kill(run_until_tokens_are_issued(&site, command, 1));
    let parse = |text: &str| serde_json::from_str::<serde_json::Value>(text).unwrap();
    let pending = parse(&fs::read_to_string(site.path("tokens.csv.pending")).unwrap());
    let sent = parse(pending["request"]["body"].as_str().unwrap());
    assert_eq!([0, 1].map(|at| sent["devices"][at]["first"]["depot"].clone()), [1, 2]);
}

#[test]
fn one_bad_row_of_a_roster_enrols_nothing() {
    let site = site();
    site.run("enroll taken --region north");
    let long_filter = format!("b,north,\"{{\"\"note\"\": \"\"{}\"\"}}\"", "x".repeat(9000));
    let cases: [(&str, &[&str]); _] = [
        ("b c,north", &["line 3", "name"]),
        ("b,North East", &["line 3", "North East"]),
        ("b,", &["line 3", "no region"]),
        ("b,north;north", &["line 3", "twice"]),
        ("b,north,,south", &["line 3", "column 4"]),
        ("b,north,near", &["line 3", "filter"]),
        (&long_filter, &["line 3", "bytes at most"]),
        ("a,south", &["line 3", "line 2"]),
        ("name,region,first", &["line 3", "header"]),
        ("Total,1", &["line 3", "total"]),
        ("b,North", &["no region North"]),
        ("taken,north", &["taken", "--replace"]),
    ];
    for (row, causes) in cases {
        site.write("fleet.csv", format!("name,region,first\na,north,\n{row}\n"));
        site.refuses("enroll --from fleet.csv --out tokens.csv", causes);
    }
    site.write("fleet.csv", "a,north\n");
    site.refuses("enroll --from fleet.csv --out tokens.csv", &["name,region"]);
    site.write("fleet.csv", "name,region\na,north\n");
    site.refuses("enroll --from fleet.csv --out fleet.csv", &["not a file of names and tokens"]);
    site.refuses("enroll --from fleet.csv --out absent/tokens.csv", &["cannot write"]);
    let counted = site.run("enroll --from fleet.csv --out tokens.csv --dry-run");
    assert!(counted.starts_with("would enrol 1 "));
    assert_eq!(enrolled_count(&site), 1);
    assert!(!site.path("tokens.csv").exists() && !site.path("tokens.csv.pending").exists());
}

#[test]
fn a_new_regions_name_may_not_differ_from_a_regions_only_by_case() {
    let site = site();
    site.write("rows.jsonl", r#"{"id": "a", "vector": [1, 2, 3, 4, 5, 6, 7, 8]}"#);
    let commands = [
        "enroll t --region North",
        "enroll t --region north --region North",
        "region North --captures share",
        "import --region North rows.jsonl",
    ];
    let refuse_all = || commands.map(|it| site.refuses(it, &["no region North", "there is north"]));
    refuse_all();
    assert_eq!(enrolled_count(&site), 0);

    // A deleted region holds no name, and gets no favour.
    site.run("region north --delete");
    site.run("import --region North rows.jsonl");
    site.run("region North --delete");
    site.run("region north --captures hold");
    refuse_all();
}

#[test]
fn a_dry_run_judges_the_case_of_a_name_that_a_tablet_has_had_as_the_import_does() {
    let site = site();
    site.write("rows.jsonl", r#"{"id": "a", "vector": [1, 2, 3, 4, 5, 6, 7, 8]}"#);
    site.run("enroll revoked --region South");
    site.run("revoke revoked");
    site.run("enroll moved --region West");
    site.run("reassign moved --region north");
    site.run("region south --captures share");
    site.run("region west --captures share");
    for flag in ["--dry-run", ""] {
        site.refuses(&format!("import --region South rows.jsonl {flag}"), &["there is south"]);
        site.run(&format!("import --region West rows.jsonl {flag}"));
    }
}

#[test]
fn a_tablet_that_had_its_region_before_a_twin_of_that_name_was_made_still_uploads() {
    let site = site();
    let tablet = site.tablet("t", &site.run("enroll t --region South"), "");
    tablet.call("POST /v1/add", serde_json::json!({"records": [{"vector": vec![1; 8]}]}));
    site.refuses("region south --captures share", &["spell it so"]);
    site.run("region elsewhere --captures share");
    site.run("reassign t --region elsewhere");
    site.run("region south --captures share");
    assert_eq!(tablet.sync()["pending"], 0);
    site.run("revoke t");
    for region in ["south", "South"] {
        site.run(&format!("region {region} --captures hold"));
        site.run(&format!("enroll in-{region} --region {region}"));
    }
}
