//! Every file of a device's folder: the capture log, and an index's journal, records and leaves.
#![no_main]

use std::path::Path;
use std::sync::{Arc, LazyLock};

use cellsync::{Capture, Engine, Filter, HttpTransport, Metric, Options, Search};
use cellsync_fuzz::{DIM, Edit, edit_file, runtime, vector};
use cellsync_host::{Host, MemoryDisk};

static TRANSPORT: LazyLock<Arc<HttpTransport>> =
    LazyLock::new(|| Arc::new(HttpTransport::new(None).unwrap()));
static DISK: LazyLock<Arc<MemoryDisk>> = LazyLock::new(|| {
    let disk = MemoryDisk::new(0);
    let engine = open(&disk, 1).unwrap();
    for number in 0..80 {
        let (key, payload) = (number.to_string(), format!(r#"{{"n":{number}}}"#));
        engine.add(&[Capture::new(&vector(number)).key(&key).payload(&payload)]).unwrap();
    }
    engine.delete(&["local/7"]).unwrap();
    while engine.maintain().unwrap() {}
    disk
});

fn open(disk: &Arc<MemoryDisk>, seed: u64) -> cellsync::Result<Engine> {
    let mut options = Options::embedded(DIM, Metric::Cosine);
    options.tuning.segment_bytes = 2048;
    Engine::open(Host::simulated(disk.clone(), seed), TRANSPORT.clone(), Path::new("/d"), &options)
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Edit>)| {
    let runtime = runtime();
    let _inside = runtime.enter();
    let disk = DISK.copy(0);
    edit_file(&disk, input.0, &input.1);

    let Ok(engine) = open(&disk, 2) else { return };
    let filter: Filter = serde_json::from_str(r#"{"n": {"gte": 0}}"#).unwrap();
    for _ in 0..2 {
        let query = vector(3);
        for search in [Search::new(&query, 100), Search::new(&query, 5).filter(&filter)] {
            for hit in engine.search(search).unwrap().hits {
                let number = hit.id.strip_prefix("local/").unwrap();
                assert_eq!(hit.payload.unwrap(), format!(r#"{{"n":{number}}}"#));
            }
        }
        while !engine.scrub(u64::MAX).unwrap() {}
        while engine.maintain().unwrap() {}
    }
});
