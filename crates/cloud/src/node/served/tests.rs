//! Logs that have more than can be unpacked at once, as older releases confirmed them.

use std::sync::Arc;

use cellsync_host::{Host, MemoryDisk};
use cellsync_protocol::v2::{Frame, Scope, Write, WriteId, seal};
use cellsync_protocol::{Digest, Dtype, PackedVectors, StreamId};
use cellsync_region::history::{Change, History};
use cellsync_region::{Frames, Limits, Upload};
use cellsync_store::context::Context;
use object_store::memory::InMemory;

use crate::control::Control;
use crate::node::Cloud;
use crate::{Result, Tuning};

const DIM: usize = 64;

/// Ten adds whose vectors are their numbers, over and over. Keys come round again after 150.
fn frame(first: u64) -> Result<(Frame, Frames)> {
    let add = |seq: u64| Write {
        key: (seq % 150).to_string(),
        time: seq,
        payload: Some(seq.to_string()),
    };
    let values = Vec::from_iter((first..first + 10).flat_map(|seq| [seq as f32; DIM]));
    let frame = Frame {
        first: WriteId { stream: StreamId([1; 12]), seq: first },
        scope: Scope::Home,
        writes: (first..first + 10).map(add).collect(),
        vectors: PackedVectors::pack(&values, Dtype::F32),
    };
    Ok((frame.clone(), Frames::Inline(seal(&frame).into())))
}

#[tokio::test(start_paused = true)]
async fn a_slot_that_unpacks_to_many_batches_is_read_packed_and_published_whole() {
    let host = Host::simulated(MemoryDisk::new(1), 1);
    let context = Context::new("node", host, Arc::new(InMemory::new()), Tuning::tiny());
    let cloud = Cloud::alone(context, "/cache".into());
    cloud.require_history().await.unwrap();
    let draft = Control::default().proposed_collection(Digest([0; 16]), Some(DIM)).unwrap();
    let control = cloud.prepare(&Control::default(), "north", Some(&draft)).await.unwrap();
    let frames = (1..200).step_by(10).map(frame);
    let limits = Limits { collection: &draft, space: &draft.space().unwrap(), highest_time: 200 };
    let (upload, _) = Upload::check("t", frames, &limits).unwrap();
    cloud.region("north").log_upload(Arc::new(upload)).await.unwrap();

    let served = cloud.served(&control, "north").unwrap();
    let commits = served.replay.after(0).await.unwrap();
    let mut changes = commits.iter().flat_map(|commit| &commit.changes);
    assert!(!changes.any(|logged| matches!(logged.change, Change::Share(_))), "it was unpacked");
    assert_eq!(served.catch_up().await.unwrap().1.manifest.count, 150);
    for seq in 51..=200 {
        let record = served.publication.record(&format!("t/{}", seq % 150)).await.unwrap().unwrap();
        assert_eq!((record.payload, record.vector), (seq.to_string(), vec![seq as f32; DIM]));
    }
}
