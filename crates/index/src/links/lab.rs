//! Trials.
#![allow(missing_docs, clippy::all)]
use super::*;
use crate::Snapshot;
use crate::leaves::Points;
use bytes::Bytes;
use cellsync_codec::kmeans::Centroids;
use rayon::prelude::*;

pub static TUNED: parking_lot::RwLock<Vec<(String, f32)>> = parking_lot::RwLock::new(Vec::new());
pub fn tune(name: &str, default: f32) -> f32 {
    TUNED.read().iter().rev().find(|it| it.0 == name).map_or(default, |it| it.1)
}
pub fn set(text: &str) {
    *TUNED.write() = text
        .split('+')
        .filter_map(|one| one.split_once('='))
        .map(|(k, v)| (k.to_string(), v.parse().unwrap()))
        .collect();
}

pub fn attach(snapshot: &mut Snapshot, path: &str, huge: impl Fn(&[u8]) -> Bytes) {
    let t = std::time::Instant::now();
    let records = &snapshot.records;
    let part = snapshot.search_index.part(records);
    let width = records.anchors().space().width();
    let end = records.end();
    let count = tune("C", 512.0) as usize;
    let sample = Points::of_rows(
        records,
        &Vec::from_iter((0..end).step_by((end as usize).div_ceil(count * 48))),
    );
    let centroids =
        Centroids::train(width, &sample.iter().flatten().copied().collect::<Vec<_>>(), count, 1);
    let centres = Centres::new(&centroids, &sample);
    let cache = format!(
        "{path}.{:x}.blob",
        xxhash_rust::xxh3::xxh3_64(format!("{:?}", TUNED.read()).as_bytes())
    );
    let bits = (32 - end.leading_zeros()) as usize;
    if !std::path::Path::new(&cache).exists() {
        let picks: Vec<Vec<u32>> = match std::fs::read(path) {
            Ok(bytes) => postcard::from_bytes(&bytes).unwrap(),
            Err(_) => {
                let only = tune("ONLY", 1.0) as u32;
                let rounded = picks::Rounded::new(part, &centres.middle, &huge);
                eprintln!("rounded {:?}", t.elapsed());
                let picks: Vec<Vec<u32>> = Vec::from_iter(0..end)
                    .par_chunks(4096)
                    .with_max_len(4)
                    .map_init(batch_search::BatchSearch::default, |search, rows| {
                        if rows[0] / 4096 % only == 0 {
                            picks::pick(
                                search,
                                part,
                                &rounded,
                                &centres.middle,
                                centres.spread,
                                rows,
                            )
                        } else {
                            vec![]
                        }
                    })
                    .flatten_iter()
                    .collect();
                eprintln!(
                    "picked {:?} us/row {:?}",
                    t.elapsed(),
                    picks::CLOCKS.each_ref().map(|c| c
                        .swap(0, std::sync::atomic::Ordering::Relaxed)
                        * only as u64
                        / end as u64
                        / 1000)
                );
                if only > 1 {
                    std::process::exit(0);
                }
                std::fs::write(path, postcard::to_stdvec(&picks).unwrap()).unwrap();
                picks
            }
        };
        let graph = graph::assemble(&picks);
        let blobs: Vec<(usize, Vec<u8>)> = graph
            .par_chunks(PAGE_ROWS)
            .enumerate()
            .map(|(page, lists)| {
                let rows =
                    Vec::from_iter((0..lists.len()).map(|at| (page * PAGE_ROWS + at) as u32));
                let points = Points::of_rows(records, &rows);
                let assigned =
                    centroids.assign(&points.iter().flatten().copied().collect::<Vec<_>>());
                let (mut out, mut start) = (Vec::new(), 0);
                for at in 0..rows.len() {
                    centres.encode(
                        points.get(at),
                        assigned[at].0 as u16,
                        Span { start, count: lists[at].len() as u16 },
                        &mut out,
                    );
                    start += lists[at].len() as u32;
                }
                let lines = out.len();
                page::pack(&lists.concat(), bits, &mut out);
                out.resize(out.len().next_multiple_of(64), 0);
                (lines, out)
            })
            .collect();
        std::fs::write(
            format!("{cache}.sizes"),
            postcard::to_stdvec(&Vec::from_iter(blobs.iter().map(|it| (it.0, it.1.len()))))
                .unwrap(),
        )
        .unwrap();
        std::fs::write(&cache, blobs.iter().map(|it| &it.1[..]).collect::<Vec<_>>().concat())
            .unwrap();
    }
    let mut all = huge(&std::fs::read(&cache).unwrap());
    let sizes: Vec<(usize, usize)> =
        postcard::from_bytes(&std::fs::read(format!("{cache}.sizes")).unwrap()).unwrap();
    eprintln!(
        "links {} MB, {:?} {:?}",
        all.len() / 1_000_000,
        t.elapsed(),
        std::fs::read_to_string("/proc/self/smaps_rollup")
            .unwrap()
            .lines()
            .filter(|l| l.contains("AnonHuge") || l.contains("FilePmd"))
            .collect::<Vec<_>>()
    );
    let pages = sizes
        .iter()
        .map(|(lines, len)| Page {
            lines: all.split_to(*lines),
            links: all.split_to(len - lines),
            bits,
        })
        .collect();
    snapshot.search_index.links = Some(Links { centres, pages: Arc::new(pages), end });
}
