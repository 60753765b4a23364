//! Which options may open which folder.

mod driver;

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use cellsync::{Collection, Error, ErrorKind, Metric, Options};
use cellsync_host::MemoryDisk;
use cellsync_protocol::Token;

use crate::fixture::*;
use crate::hooked::{Call, open_hooked};

fn with_token(token: Token) -> Options {
    Options { token: Some(token.expose()), ..enrolled(tiny()) }
}

#[test]
fn a_folder_takes_only_its_own_device_collection_and_model() {
    let disk = MemoryDisk::new(1);
    add(&open(&disk, &enrolled(tiny())).unwrap(), 0..5).unwrap();
    let wrong = [
        with_token(Token { device: "u".into(), ..token() }),
        with_token(Token { collection: Collection { id: 2, ..token().collection }, ..token() }),
        Options { model: Some("other".into()), ..enrolled(tiny()) },
        Options { dim: Some(DIM + 1), ..enrolled(tiny()) },
        Options { metric: Some(Metric::L2), ..enrolled(tiny()) },
        plain(tiny()),
    ];
    for options in wrong {
        assert!(matches!(open(&disk, &options), Err(Error::Mismatch(_))));
    }
    let replaced =
        Options { model: Some("m".into()), ..with_token(Token { secret: [8; 32], ..token() }) };
    for options in [replaced, Options::default()] {
        let engine = open(&disk, &options).unwrap();
        assert_eq!((found(&engine), engine.status().pending), (set(0..5), 5));
    }
}

#[test]
fn a_plain_index_remembers_its_settings_and_takes_no_token() {
    let disk = MemoryDisk::new(1);
    add(&open(&disk, &Options::embedded(DIM, Metric::Dot)).unwrap(), 0..5).unwrap();
    assert!(matches!(open(&disk, &enrolled(tiny())), Err(Error::Mismatch(_))));
    let engine = open(&disk, &Options::default()).unwrap();
    let status = engine.status();
    assert_eq!((engine.collection().metric, status.count, status.pending), (Metric::Dot, 5, 0));
    assert!(status.complete && status.versions.is_empty());
}

#[test]
fn bad_options_are_refused_and_leave_nothing_behind() {
    let at = |url: &str| Options { cloud: vec![url.into()], ..enrolled(tiny()) };
    let wrong = [
        Options::default(),
        Options::embedded(1, Metric::L2),
        Options { token: Some("not a token".into()), ..Options::default() },
        Options { token: None, dim: Some(DIM), ..enrolled(tiny()) },
        at("http://cloud.invalid"),
        at("http://localhost.cloud.invalid"),
        at("https://user:password@cloud.invalid"),
        at("ftp://cloud.invalid"),
        at("cloud.invalid"),
    ];
    let disk = MemoryDisk::new(1);
    for options in wrong {
        assert_eq!(open(&disk, &options).unwrap_err().kind(), ErrorKind::Invalid, "{options:?}");
    }
    assert_eq!(disk.counters().changes, 0);
    for options in [
        at("http://127.0.0.1:9"),
        at("http://[::1]/a/"),
        Options { allow_http: true, ..at("http://cloud.invalid") },
    ] {
        open(&disk, &options).unwrap();
    }
    assert!(!format!("{:?}", enrolled(tiny())).contains(&token().expose()));
}

#[test]
fn a_folder_has_one_user_at_a_time() {
    let disk = MemoryDisk::new(1);
    let first = open(&disk, &plain(tiny())).unwrap();
    assert_eq!(open(&disk, &plain(tiny())).unwrap_err().kind(), ErrorKind::InUse);
    drop(first);
    open(&disk, &plain(tiny())).unwrap();
}

#[test]
fn a_segment_that_fails_to_open_only_once_leaves_no_report_of_a_loss() {
    for failing in 0..3 {
        let disk = MemoryDisk::new(1);
        let engine = open(&disk, &enrolled(tiny())).unwrap();
        add(&engine, 0..3).and_then(|_| engine.flush()).unwrap();
        drop(engine);
        let opens = AtomicUsize::new(0);
        let fail_once = move |call, path: &str| {
            let is_segment = call == Call::Open && path.ends_with(".log");
            match is_segment && opens.fetch_add(1, Relaxed) == failing {
                true => Err(io::Error::from_raw_os_error(5)),
                false => Ok(()),
            }
        };
        drop(open_hooked(&disk, &enrolled(tiny()), fail_once));
        let engine = open(&disk, &enrolled(tiny())).unwrap();
        assert_eq!((found(&engine), engine.status().damage), (set(0..3), Vec::new()), "{failing}");
    }
}
