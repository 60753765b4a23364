//! Packs, moves, anchors, codes, tables, member lists and record lists, as a replica takes them.
#![no_main]

use std::path::Path;
use std::sync::LazyLock;

use cellsync_codec::{Anchors, Encoded, Key, Metric, Record, Scorer, Space, encode_group};
use cellsync_fuzz::{DIM, Edit, resealed, vector};
use cellsync_host::MemoryDisk;
use cellsync_protocol::*;
use cellsync_replica::{Replica, Result, Sink, Source};
use futures::executor::block_on;

const IDS: [&str; 12] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];
static SPACE: LazyLock<Space> = LazyLock::new(|| Space::new(DIM, Metric::L2, 1).unwrap());
static ENCODED: LazyLock<Encoded> = LazyLock::new(|| {
    let mut points = vec![0.; IDS.len() * SPACE.width()];
    for (number, point) in points.chunks_mut(SPACE.width()).enumerate() {
        // An offset makes an anchor worth its bytes.
        SPACE.project(&vector(number).map(|value| value + 1000.), point).unwrap();
    }
    encode_group(&Anchors::new(SPACE.clone()), 0, &[], &points)
});

fn records() -> Vec<Record<'static>> {
    IDS.iter().zip(&ENCODED.codes).map(|(id, code)| Record { id, payload: "{}", code }).collect()
}

fn anchors() -> Vec<Anchor<'static>> {
    ENCODED.anchors.iter().map(|(id, bytes)| Anchor { id: *id, bytes }).collect()
}

fn table() -> Table {
    let mut cell = CellState { version: 1, ..Default::default() };
    records().iter().for_each(|record| cell.sum.add(record.digest()));
    let anchors = anchors().iter().map(|a| (a.id, Table::anchor_hash(a.bytes))).collect();
    Table { cells: vec![cell], anchors, mean_record_bytes: 50 }
}

fn pack() -> Vec<u8> {
    let delta = CellDelta {
        cell: 0,
        age: 0,
        removed: vec![Key::of("a")],
        inserted: records()[..1].to_vec(),
    };
    let moves = Some(Moves::encode(&[(0, 1); IDS.len() - 1]));
    seal(&Pack {
        from: 1,
        to: 2,
        new_anchors: anchors(),
        dropped_anchors: vec![],
        moves,
        cells: vec![delta],
    })
}

fn receipts() -> v2::Receipts {
    let (timestamp, vector) = (v2::Timestamp::of_cloud(1), Some(v2::VectorHash(2)));
    let receipts =
        vec![v2::Receipt::Winner { key: 1, timestamp, vector, is_promotion: false, check: None }];
    let of_format_1 = Some(seal(&v1::Receipts(vec![v1::Receipt::Touched(Key(1))])));
    v2::Receipts { receipts, of_format_1 }
}

/// Serves a region, with edits to the messages of one kind.
struct Edited<'a>(u8, &'a [Edit]);

#[async_trait::async_trait]
impl Source for Edited<'_> {
    async fn read(&self, resource: &Resource, _: u64, sink: &mut Sink<'_>) -> Result<()> {
        let digests = records().iter().map(|record| record.digest().to_le_bytes()).collect();
        let (kind, sealed) = match resource {
            Resource::Pack(_) => (0, pack()),
            Resource::ReceiptsV2 { .. } => (1, v2::seal(&receipts())),
            Resource::Table { .. } => (2, seal(&table())),
            Resource::Anchors { .. } => (3, seal(&AnchorList(anchors()))),
            Resource::Members { .. } => {
                (4, seal(&MemberLists(vec![CellMembers { cell: 0, digests }])))
            }
            Resource::Records { .. } => {
                (5, seal(&RecordLists(vec![CellRecords { cell: 0, records: records() }])))
            }
            Resource::Proof { .. } => (4, seal(&Proof::of(records().iter().map(Proof::hash)))),
            _ => unreachable!("a replica asks this source for nothing else"),
        };
        sink(&resealed(&sealed, if kind == self.0 % 6 { self.1 } else { &[] }))
    }
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Edit>)| {
    let (kind, edits) = (input.0, &input.1[..]);
    let mut held = Anchors::new(SPACE.clone());
    ENCODED.anchors.iter().for_each(|(id, bytes)| held.insert(*id, bytes.clone()).unwrap());
    let content = content_digest(table().cells, held.digest());
    let mut replica = Replica::open(MemoryDisk::new(0), Path::new("/r"), SPACE.clone()).unwrap();
    let pack = Route::Pack { digest: Digest::of(&resealed(&pack(), edits)), bytes: 1 };
    for (version, route) in [(1, Route::Compare), (2, pack), (3, Route::Compare)] {
        let target = Manifest { version, epoch: version as u32, content, ..Default::default() };
        let step = Step { target, route, receipts_after: Some(0), restored: false, first: None };
        if let Ok(part) = block_on(replica.begin(step).unwrap().next(&Edited(kind, edits))) {
            let _ = replica.install(part);
        }
        let view = replica.view();
        assert_eq!(view.manifest.is_some(), view.complete, "a version is whole or not taken");
    }

    let code = cellsync_fuzz::edited(&ENCODED.codes[0], edits);
    let mut point = vec![0.5; SPACE.width()];
    let mut scorer = Scorer::default();
    scorer.set_query(&held, &point);
    assert!(!scorer.distance(&held, &code).is_nan());
    assert_eq!(held.check(&code).is_ok(), held.decode(&code, &mut point).is_ok());
});
