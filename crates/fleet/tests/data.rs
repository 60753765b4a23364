//! The workloads' vectors.

use std::fs;

use cellsync_fleet::data::{Clusters, FIRST_QUERY, Files, Shape, Vectors, payloads};
use npyz::WriterBuilder;
use serde_json::Value;

/// Versions are timed against each other on these vectors, so nothing may change them: not an
/// edit, and not an update of the random number crates.
#[test]
fn the_benchmarks_vectors_never_change() {
    let clusters = Clusters::new(Shape::embeddings(384), 1);
    let sums = [0..2_000, FIRST_QUERY..FIRST_QUERY + 2_000]
        .map(|rows| clusters.rows(rows).iter().map(|&x| f64::from(x)).sum::<f64>());
    assert_eq!(sums.map(|sum| format!("{sum:.2}")), ["-52.74", "18.61"]);
}

#[test]
fn files_give_their_rows_then_variations_and_refuse_to_be_cut_off() {
    let folder = tempfile::tempdir().unwrap();
    let clusters = Clusters::new(Shape::blobs(64, 10, 0.5), 1);
    fs::create_dir(folder.path().join("kinds")).unwrap();
    for (name, values) in [
        ("base.npy", clusters.rows(0..3)),
        ("queries.npy", clusters.queries(3)),
        ("kinds/word.npy", clusters.rows(7..10)),
        ("kinds/word.truth.npy", clusters.rows(0..3)),
    ] {
        let file = fs::File::create(folder.path().join(name)).unwrap();
        let options = npyz::WriteOptions::new().default_dtype().shape(&[3, 64]);
        let mut writer = options.writer(file).begin_nd().unwrap();
        writer.extend(values).unwrap();
        writer.finish().unwrap();
    }
    let files = Files::open(folder.path()).unwrap();
    assert_eq!((files.rows(0..3), files.queries(3)), (clusters.rows(0..3), clusters.queries(3)));
    let [held_out, word] = &files.kinds()[..] else { panic!("{:?}", files.kinds()) };
    assert_eq!((held_out.name.as_str(), word.name.as_str()), ("held-out", "word"));
    assert_eq!(files.rows(word.rows()), clusters.rows(7..10));
    let likeness: f32 = files.row(4).iter().zip(files.row(1)).map(|(a, b)| a * b).sum();
    assert!((0.7..0.95).contains(&likeness), "{likeness}");

    let base = fs::read(folder.path().join("base.npy")).unwrap();
    fs::write(folder.path().join("base.npy"), &base[..base.len() - 1]).unwrap();
    let error = Files::open(folder.path()).err().unwrap();
    assert!(format!("{error:#}").ends_with("base.npy: it is cut off"), "{error:#}");
}

#[test]
fn payloads_are_about_200_bytes_and_filters_match_their_stated_shares() {
    let all = Vec::from_iter((0..100_000).map(payloads::payload));
    let mean = all.iter().map(String::len).sum::<usize>() / all.len();
    assert!((195..=210).contains(&mean), "{mean}: {}", all[0]);
    let all = Vec::from_iter(all.iter().map(|text| serde_json::from_str::<Value>(text).unwrap()));
    for (share, filter) in payloads::filters() {
        let matches = |fields: &&Value| filter.iter().all(|(name, value)| fields[name] == *value);
        let expected = share.trim_end_matches('%').parse::<f64>().unwrap() * 1000.0;
        let found = all.iter().filter(matches).count() as f64;
        assert!((found - expected).abs() < 3.0 * expected.sqrt(), "{share}: {found}");
    }
}
