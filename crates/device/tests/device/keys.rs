//! Telling a retry from another capture with the same key.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use cellsync::{Capture, ErrorKind, Record};
use cellsync_host::MemoryDisk;

use crate::fixture::*;

/// Whether adding the second after the first, under one key, counts as a retry.
fn is_retry(first: Capture<'_>, second: Capture<'_>) -> bool {
    let engine = open(&MemoryDisk::new(1), &plain(tiny())).unwrap();
    engine.add(&[first.key("k")]).unwrap();
    let is_conflict = |error: &cellsync::Error| assert_eq!(error.kind(), ErrorKind::Conflict);
    engine.add(&[second.key("k")]).inspect_err(is_conflict).is_ok()
}

#[test]
fn payloads_are_the_same_only_if_every_digit_is() {
    let values = vector(1);
    for (first, second, expected) in [
        ("89014103211118510720", "89014103211118510799", false),
        (r#"{"a":[0.10000000000000000001]}"#, r#"{"a":[0.10000000000000000002]}"#, false),
        ("1e-400", "0.0", false),
        ("1e-400", "1e-401", false),
        ("0.010e-400", "1E-402", true),
        ("[1,2]", "[1,2,3]", false),
        (r#"{"a":1}"#, r#"{"b":1}"#, false),
        (r#"{"a":1.50,"b":["\u0041"]}"#, r#" { "b": [ "A" ], "a": 15e-1 } "#, true),
        ("[89014103211118510720]", "[ 89014103211118510720 ]", true),
    ] {
        let [a, b] = [first, second].map(|payload| Capture::new(&values).payload(payload));
        assert_eq!(is_retry(a, b), expected, "{first} and {second}");
    }
}

#[test]
fn vectors_are_the_same_only_if_every_bit_is() {
    let [positive, negative] = [0.0, -0.0].map(|zero| [1., 1., 1., 1., 1., 1., 1., zero]);
    assert!(!is_retry(Capture::new(&positive), Capture::new(&negative)));
}

#[test]
fn get_gives_one_whole_capture_while_its_key_is_deleted_and_added_again() {
    let engine = open(&MemoryDisk::new(1), &plain(tiny())).unwrap();
    let is_done = AtomicBool::new(false);
    let read = || {
        while !is_done.load(Relaxed) {
            if let Some(Record { payload, vector: found, .. }) = engine.get("local/k").unwrap() {
                assert_eq!(found, Some(vector(payload.unwrap().parse().unwrap())));
            }
        }
    };
    std::thread::scope(|scope| {
        let readers = [(); 2].map(|()| scope.spawn(read));
        for number in (0..3000).take_while(|_| !readers.iter().any(|it| it.is_finished())) {
            engine.delete(&["local/k"]).unwrap();
            engine
                .add(&[Capture::new(&vector(number)).key("k").payload(&number.to_string())])
                .unwrap();
            engine.maintain().unwrap();
        }
        is_done.store(true, Relaxed);
    });
}
