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

#[test]
fn changes_that_are_parsed_at_once_take_little_more_than_their_bodies() {
    const BODY_MIB: usize = 64;
    let site = Site::with_cloud();
    // To explain its fault, the node parses it several times.
    let body = format!(
        r#"{{"upsert": [{{"id": "a", "vector": [1], "payload": "\u0041{}"}}, {{"id": "b", "vector": [NaN]}}]}}"#,
        "a".repeat(BODY_MIB << 20)
    );
    let (url, before) = (&site.cloud().url, peak_mib(&site));
    let make_key = |_| site.cloud().call("POST /v1/keys", json!({"role": "admin"}))["key"].take();
    let requests = Vec::from_iter((0..8).map(make_key).map(|key| (key, body.clone())));
    thread::scope(|scope| {
        for (region, (key, body)) in requests.into_iter().enumerate() {
            let route = format!("POST /v1/regions/r{region}/changes");
            scope.spawn(move || {
                assert_eq!(request(url, &route, key.as_str().unwrap(), body).unwrap().0, 400)
            });
        }
    });
    let used = peak_mib(&site) - before;
    println!("{used} MiB");
    assert!(used < 8 * BODY_MIB + 384 + 256, "{used} MiB");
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
    assert!(bounds.len() > 10 && bounds.iter().sum::<usize>() < 8 << 10, "{bounds:?}");
}
