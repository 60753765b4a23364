//! What a bad request costs. It has a process of its own, so that the peak is its own too.

#![cfg(target_os = "linux")]

use cellsync_server::parse;
use serde::Deserialize;

fn peak_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<usize>().unwrap() << 10
}

#[test]
fn naming_a_bad_record_takes_no_memory_for_each_field() {
    #[derive(Debug, Deserialize)]
    #[expect(dead_code)]
    struct Record {
        vector: Vec<f32>,
    }
    #[derive(Debug, Deserialize)]
    #[expect(dead_code)]
    struct Changes {
        upsert: Vec<Record>,
    }
    let fields = |body: &mut String| (0..1_000_000).for_each(|n| *body += &format!(r#","{n}":0"#));
    let mut body = String::from(r#"{"upsert": [{"vector": [NaN], "id": "a""#);
    fields(&mut body);
    body += "}]";
    fields(&mut body);
    body += "}";

    let before = peak_bytes();
    let error = parse::<Changes>(body.as_bytes()).unwrap_err();
    assert!(error.message.starts_with(r#"upsert[0].vector[0] (id "a"): NaN"#), "{error:?}");
    assert!(peak_bytes() - before < 3 * body.len(), "{} bytes", peak_bytes() - before);
}
