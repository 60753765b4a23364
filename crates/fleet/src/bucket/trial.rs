//! Timing a stand-in for S3 with no node, to show that it won't be what limits a load.

use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use cellsync_host::Host;
use cellsync_protocol::StreamId;
use cellsync_protocol::v2::seal;
use futures::future::try_join_all;
use indicatif::DecimalBytes;
use parking_lot::Mutex;

use crate::data::{Clusters, Shape};
use crate::flags::count;
use crate::harness::StandIn;
use crate::load::{CAPTURE_INTERVAL, Captures};
use crate::report::Latencies;

/// An object of 2 MB has an upload of eight frames from each of these clients.
const CLIENTS: usize = 22;
const FRAMES: u64 = 8;
/// For each such object, nodes write about so many slots, and read about so many.
const SLOT_WRITES: usize = 5;
const SLOT_READS: usize = 8;
const SLOT: &[u8] = &[0; 4096];

/// Arguments of `cellsync fleet bucket-trial`.
#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Plan {
    /// The stand-ins that keep the objects. Restart them before a load
    #[arg(long, value_delimiter = ',', value_name = "URL", required = true)]
    stand_in: Vec<String>,
    /// The gateway to write through [default: none, and the first stand-in takes all]
    #[arg(long, value_name = "URL")]
    gateway: Option<String>,
    /// How long it writes
    #[arg(long, default_value_t = 20, value_parser = count())]
    seconds: usize,
    /// Objects that are under way at once. Each allows 25 MB a second at a bucket's delays
    #[arg(long, default_value_t = 16, value_parser = count())]
    writers: usize,
}

/// Writes as quickly as the stand-in allows, and prints how quickly that was.
pub fn run(plan: &Plan) -> Result<()> {
    let stand_in = StandIn::at(&plan.stand_in, plan.gateway.as_slice())?;
    let captures = Captures::new(&Clusters::new(Shape::embeddings(384), 1));
    stand_in.teach(&captures)?;
    let (object, client) = (object_of_frames(&captures), super::gateway::client()?);
    let url = &stand_in.gateways.first().unwrap_or(stand_in.first()).url;
    let (times, began) = (Mutex::new(Latencies::default()), Instant::now());
    let call = async |request: reqwest::RequestBuilder| {
        let sent = Instant::now();
        request.send().await?.error_for_status()?.bytes().await?;
        times.lock().add(sent.elapsed());
        reqwest::Result::Ok(())
    };
    let write = async |_| {
        let (name, mut objects) = (u64::from_le_bytes(Host::real().random()), 0);
        let slot = |number| format!("{url}/trial/regions/{name}/{}", number % SLOT_WRITES);
        try_join_all((0..SLOT_WRITES).map(|n| call(client.put(slot(n)).body(SLOT)))).await?;
        while began.elapsed() < Duration::from_secs(plan.seconds as u64) {
            call(client.put(format!("{url}/trial/uploads/{name}/{objects}")).body(object.clone()))
                .await?;
            let writes = (0..SLOT_WRITES).map(|number| client.put(slot(number)).body(SLOT));
            let reads = (0..SLOT_READS).map(|number| client.get(slot(number)));
            try_join_all(writes.chain(reads).map(&call)).await?;
            objects += 1;
        }
        reqwest::Result::Ok(objects)
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let objects: usize =
        runtime.block_on(try_join_all((0..plan.writers).map(&write)))?.iter().sum();
    let (seconds, times) = (began.elapsed().as_secs_f64(), times.lock());
    println!(
        "It took {}/s in {:.0} calls a second. A call took {} ms at p50, and {} ms at p99.",
        DecimalBytes(((objects * object.len()) as f64 / seconds) as u64),
        times.count() as f64 / seconds,
        times.micros(0.5) / 1000,
        times.micros(0.99) / 1000,
    );
    Ok(())
}

fn object_of_frames(captures: &Captures) -> Bytes {
    let frame = |client, number| {
        let seqs = number * cellsync_sync::FRAME_WRITES as u64 + 1..u64::MAX;
        seal(&captures.frame(client, StreamId([1; 12]), seqs, |seq| seq * CAPTURE_INTERVAL))
    };
    let upload = |client| (0..FRAMES).flat_map(move |number| frame(client, number));
    (0..CLIENTS).flat_map(upload).collect()
}
