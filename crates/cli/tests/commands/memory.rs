//! A real node's memory, when its callers ask for all that it will give.

use std::thread;

use serde_json::json;

use crate::harness::{Site, request};

/// The most that the node has had in memory, in MiB.
fn peak_mib(site: &Site) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{}/status", site.cloud().child.id()));
    let status = status.unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim_end_matches("kB").trim().parse::<usize>().unwrap() >> 10
}

const BODY_MIB: usize = 64;

/// The MiB that a node takes to refuse `count` such changes at once.
fn memory_to_refuse(count: usize, body: &str) -> usize {
    let site = Site::with_cloud();
    let make_key = |_| site.cloud().call("POST /v1/keys", json!({"role": "admin"}))["key"].take();
    let requests = Vec::from_iter((0..count).map(make_key).map(|key| (key, body.to_owned())));
    let (url, before) = (&site.cloud().url, peak_mib(&site));
    thread::scope(|scope| {
        for (region, (key, body)) in requests.into_iter().enumerate() {
            let route = format!("POST /v1/regions/r{region}/changes");
            let send = move || request(url, &route, key.as_str().unwrap(), body).unwrap().0;
            scope.spawn(move || assert_eq!(send(), 400));
        }
    });
    dbg!(peak_mib(&site) - before)
}

#[test]
fn changes_that_are_parsed_at_once_take_little_more_than_their_bodies() {
    // To explain its fault, the node parses it several times.
    let texts = format!(r#""{}","#, "a".repeat(64 << 10)).repeat(BODY_MIB << 4);
    let first = format!(r#"{{"id": "a", "vector": [1], "payload": [{texts} 1]}}"#);
    let used = memory_to_refuse(8, &format!(r#"{{"upsert": [{first}, {{"vector": [NaN]}}]}}"#));
    assert!(used < 8 * BODY_MIB + 384, "{used} MiB");
}

#[test]
fn a_long_string_in_the_place_of_a_list_is_not_quoted() {
    let used =
        memory_to_refuse(1, &format!(r#"{{"delete": "{}"}}"#, "\x7f".repeat(BODY_MIB << 20)));
    assert!(used < 3 * BODY_MIB, "{used} MiB");
}

#[test]
fn the_documented_bounds_add_up_to_less_than_a_node_is_given() {
    let page = include_str!("../../../../docs/capacity.md");
    let table = page.lines().skip_while(|line| !line.starts_with("| Use |")).skip(2);
    let mib = |row: &str| row.rsplit('|').nth(1)?.trim().replace(',', "").parse::<usize>().ok();
    let bounds = Vec::from_iter(table.map_while(mib));
    let tuning = cellsync_cloud::Tuning::default();
    let set = [tuning.write_buffer_bytes, tuning.download_buffer_bytes, tuning.publish.cache_bytes];
    assert_eq!([bounds[0], bounds[2], bounds[4]], set.map(|bytes| bytes >> 20));
    assert!(page.contains("Give a node 9 GiB"));
    assert!(bounds.len() > 10 && bounds.iter().sum::<usize>() < 9 << 10, "{bounds:?}");
}
