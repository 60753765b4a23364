//! The cloud of a run: nodes that it starts, or ones that it is given.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cellsync_cloud::ImportPart;
use cellsync_cloud::api::{Changes, CollectionSettings, Enrolment, Import, Record, Retrained};
use cellsync_host::Host;
use cellsync_server::{Key, Vector};
use xxhash_rust::xxh3::xxh3_64;

use super::confinement::set_cores_aside;
use super::endpoint::{agent, trusting, urls};
use super::stand_in::BUCKET;
use super::{
    Client, Confinement, Endpoint, Harness, Meeting, Metrics, Recorder, Server, StandIn, for_each,
};
use crate::data::Vectors;
use crate::flags::Part;
use crate::history::{Imported, Party};

/// How long the back office waits for an answer.
const OFFICE_TIMEOUT: Duration = Duration::from_secs(300);
const BARRIER_LIMIT: Duration = Duration::from_secs(3600);
const BARRIER_POLL: Duration = Duration::from_millis(100);
const METRICS_TIMEOUT: Duration = Duration::from_secs(5);
const IMPORT_THREADS: usize = 6;
/// The rows that one thread imports at a time.
const IMPORT_ROWS: u64 = 32_768;
const ENROLMENTS_AT_ONCE: usize = 10_000;

pub struct Cloud<'a> {
    harness: &'a Harness,
    /// The nodes that the run started, if any.
    pub nodes: Vec<Node>,
    pub stand_in: Option<StandIn>,
    /// Every node, as the nodes name each other.
    pub endpoints: Vec<Endpoint>,
    /// What tablets are given: the same, or a balancer in front of them.
    pub for_tablets: Vec<Endpoint>,
    pub ca_file: Option<PathBuf>,
    pub ca_pem: Option<Vec<u8>>,
    pub admin: cellsync_cloud::Client,
    pub key: Key,
    dim: usize,
}

pub struct Node {
    pub server: Arc<Server>,
    pub cache: PathBuf,
}

impl<'a> Cloud<'a> {
    /// Starts `nodes` nodes, unless the deployment names running ones, and sets the collection up.
    pub fn open(harness: &'a Harness, nodes: usize, dim: usize) -> Result<Cloud<'a>> {
        let deployment = &harness.deployment;
        let resolve = |urls: &[String]| {
            urls.iter().map(|url| Endpoint::resolve(url)).collect::<Result<Vec<_>>>()
        };
        let mut stand_in = None;
        let (key, nodes, endpoints, ca_file) = if deployment.cloud.is_empty() {
            let key = Key::generate(&Host::real());
            let cores = deployment.node_cores.map(|count| set_cores_aside(count, nodes));
            let cores = cores.transpose()?.unwrap_or(vec![Vec::new(); nodes]);
            stand_in = deployment.bucket.then(|| harness.start_bucket()).transpose()?;
            let bucket = stand_in.as_ref().map(StandIn::first);
            let mut init = harness.command("init")?;
            name_store(&mut init, harness, bucket);
            // It fails if the store has a cloud. If anything else is wrong, the nodes say so.
            init.output()?;
            let start = |index, cores: &Vec<_>| Node::start(harness, index, &key, bucket, cores);
            let nodes = for_each(&cores, nodes, start)?;
            let endpoints = nodes.iter().map(|node| node.server.endpoint.clone()).collect();
            // A copy, as a fault test empties the nodes' caches.
            let ca_file = deployment.tls.then(|| harness.folder().join("ca.pem"));
            ca_file
                .iter()
                .try_for_each(|file| fs::copy(nodes[0].cache.join("ca.pem"), file).map(drop))?;
            (key, nodes, endpoints, ca_file)
        } else {
            let key =
                std::env::var("CELLSYNC_ADMIN_KEY").context("--cloud needs CELLSYNC_ADMIN_KEY")?;
            (key.parse()?, Vec::new(), resolve(&deployment.cloud)?, deployment.ca.clone())
        };
        let mut for_tablets = resolve(&deployment.balancer)?;
        if for_tablets.is_empty() {
            for_tablets.clone_from(&endpoints);
        }
        let needs_ca = endpoints.iter().chain(&for_tablets).any(Endpoint::has_tls);
        ensure!(ca_file.is_some() || !needs_ca, "https:// needs --ca, such as a node's ca.pem");
        let read = |file: &PathBuf| {
            fs::read(file).with_context(|| format!("can't read {}", file.display()))
        };
        let ca_pem = ca_file.as_ref().map(read).transpose()?;
        let admin = cellsync_cloud::Client::new(&urls(&endpoints), key.clone(), ca_pem.as_deref())?;
        let collection = CollectionSettings { dim: Some(dim), ..CollectionSettings::default() };
        harness
            .runtime
            .block_on(admin.put_collection(&collection))
            .context("can't set the collection")?;
        Ok(Cloud {
            harness,
            nodes,
            stand_in,
            endpoints,
            for_tablets,
            ca_file,
            ca_pem,
            admin,
            key,
            dim,
        })
    }

    /// Makes a region of the `imported` records, and gives the client of its back office.
    pub fn create_region(
        &self,
        name: &str,
        shares: bool,
        vectors: &Arc<dyn Vectors>,
        imported: Imported,
    ) -> Result<Client> {
        let region = format!("{}{name}", self.harness.deployment.prefix);
        let recorder =
            Recorder::new(region, shares, imported.clone(), self.harness.clock, vectors.clone());
        let office = self.client(
            &recorder,
            &in_order_for(&recorder.region, &self.endpoints),
            OFFICE_TIMEOUT,
        );
        office.set_sharing(shares).with_context(|| format!("can't create {}", recorder.region))?;
        if !imported.rows.is_empty() {
            let import = self.import(&recorder, &imported);
            import.with_context(|| format!("can't import {}", recorder.region))?;
        }
        Ok(office)
    }

    /// A client of some of the nodes.
    pub fn client(&self, region: &Arc<Recorder>, nodes: &[Endpoint], timeout: Duration) -> Client {
        Client::new(
            Party::Cloud,
            region.clone(),
            (nodes, self.ca_pem.as_deref()),
            self.key.expose(),
            timeout,
        )
    }

    /// Enrols each named device in its region, and gives their tokens.
    pub fn enroll(&self, devices: &[(String, String)]) -> Result<Vec<String>> {
        let mut tokens = Vec::new();
        for batch in devices.chunks(ENROLMENTS_AT_ONCE) {
            let enrolments = batch.iter().map(|(name, region)| Enrolment {
                name: name.clone(),
                regions: vec![region.clone()],
                replace: false,
                first: None,
            });
            let enrolled = self.harness.runtime.block_on(self.admin.enroll(enrolments.collect()));
            tokens.extend(enrolled.context("can't enrol the tablets")?);
        }
        Ok(tokens)
    }

    /// Fails unless a new epoch comes of it.
    pub fn retrain(&self) -> Result<()> {
        match self.harness.runtime.block_on(self.admin.retrain()).context("can't retrain")? {
            Retrained::Published { .. } => Ok(()),
            other => bail!("the retrain made no new epoch: {other:?}"),
        }
    }

    pub fn metrics_of(&self, node: &Endpoint) -> Result<Metrics> {
        Ok(Metrics::parse(&self.read_page(node, "/metrics", METRICS_TIMEOUT)?))
    }

    /// One node's answer to a `GET` with the admin key, with no second try.
    pub fn read_page(&self, node: &Endpoint, path: &str, timeout: Duration) -> Result<String> {
        let url = format!("{}{path}", node.url);
        let read = || -> Result<String> {
            let request = agent(timeout, trusting(self.ca_pem.as_deref())).get(&url);
            let mut reply =
                request.header("authorization", format!("Bearer {}", self.key.expose())).call()?;
            ensure!(reply.status().is_success(), "it answers {}", reply.status());
            Ok(std::io::read_to_string(reply.body_mut().as_reader())?)
        };
        read().with_context(|| format!("can't read {url}"))
    }

    /// The sum of every node's counters.
    pub fn metrics(&self) -> Result<Metrics> {
        self.endpoints
            .iter()
            .try_fold(Metrics::default(), |sum, node| Ok(sum.plus(self.metrics_of(node)?)))
    }

    /// Whether a [`Cloud::barrier`] needs no node.
    pub fn can_meet_without_nodes(&self) -> bool {
        self.meeting().is_some() || self.stand_in.is_some()
    }

    /// Where the parts meet, if one of them has started the nodes and the other parts.
    fn meeting(&self) -> Option<Meeting<'_>> {
        let own = (!self.nodes.is_empty()).then(|| self.harness.folder());
        own.or(self.harness.deployment.meeting.as_deref()).map(Meeting)
    }

    /// Waits until every part has called this for `stage`. Across machines, each leaves a mark in the
    /// stand-in for S3, or else a record in one small region, so they needn't reach each other.
    pub fn barrier(&self, stage: &str, part: Part) -> Result<()> {
        if part.total() == 1 {
            return Ok(());
        }
        if let Some(meeting) = self.meeting() {
            return meeting.wait_for_all(stage, part);
        }
        let deadline = self.harness.clock.now() + BARRIER_LIMIT;
        if let Some(stand_in) = &self.stand_in {
            stand_in.leave_mark(stage, part)?;
            while stand_in.marks(stage)? < part.total() {
                ensure!(self.harness.clock.now() < deadline, "some part never reached {stage}");
                std::thread::sleep(BARRIER_POLL);
            }
            return Ok(());
        }
        let region = format!("{}meeting", self.harness.deployment.prefix);
        let mark = |run| format!("{stage}-{run}");
        self.harness.runtime.block_on(async {
            let vector = Vector(vec![1.0; self.dim]);
            let upsert =
                vec![Record { id: mark(part.number()), vector, payload: Default::default() }];
            self.admin.change(&region, &Changes::upserts(upsert)).await?;
            for other in 1..=part.total() {
                while !matches!(self.admin.record(&region, &mark(other)).await, Ok(Some(_))) {
                    ensure!(
                        self.harness.clock.now() < deadline,
                        "part {other} never reached {stage}"
                    );
                    tokio::time::sleep(BARRIER_POLL).await;
                }
            }
            Ok(())
        })
    }

    fn import(&self, region: &Recorder, imported: &Imported) -> Result<()> {
        let rows = &imported.rows;
        let (runtime, name) = (&self.harness.runtime, &region.region);
        let nodes = urls(&in_order_for(name, &self.endpoints));
        let admin = cellsync_cloud::Client::new(&nodes, self.key.clone(), self.ca_pem.as_deref())?;
        let count = rows.end - rows.start;
        let bar = self.harness.begin(format_args!("importing {count} vectors into {name}"), count);
        let starts = Vec::from_iter(rows.clone().step_by(IMPORT_ROWS as usize));
        let parts = for_each(&starts, IMPORT_THREADS, |_, &start| {
            let (mut part, mut staged) = (ImportPart::new(), Vec::new());
            let end = rows.end.min(start + IMPORT_ROWS);
            for row in start..end {
                let record = imported.record(row);
                part.push(&record.id, &record.payload, &region.vectors.row(row));
                if part.is_full() || row + 1 == end {
                    let body = std::mem::replace(&mut part, ImportPart::new()).finish();
                    staged.push(runtime.block_on(admin.stage(name, body))?);
                }
            }
            bar.inc(end - start);
            Ok(staged)
        })?;
        let import = Import { parts: parts.concat(), overwrite: false };
        Ok(runtime.block_on(admin.import(name, &import)).map(drop)?)
    }
}

impl Node {
    fn start(
        harness: &Harness,
        index: usize,
        key: &Key,
        bucket: Option<&Endpoint>,
        cores: &[usize],
    ) -> Result<Node> {
        let name = format!("node-{index}");
        let cache = harness.folder().join(&name);
        let confinement = Confinement { cores: cores.into(), memory: None };
        let server = harness.server(&name, "cloud", confinement, |command| {
            name_store(command, harness, bucket);
            command.arg("--cache").arg(&cache).args(&harness.deployment.node_arg);
            command.env("CELLSYNC_ADMIN_KEY", key.expose());
        })?;
        server.start()?;
        Ok(Node { server, cache })
    }
}

/// Gives a node, or the command that begins its cloud, the run's store.
fn name_store(command: &mut Command, harness: &Harness, bucket: Option<&Endpoint>) {
    let store = bucket.map(|_| format!("s3://{BUCKET}")).or(harness.deployment.store.clone());
    command.arg("--store").arg(store.map_or(harness.folder().join("store"), PathBuf::from));
    if let Some(bucket) = bucket {
        use_stand_in(command, bucket);
    }
}

/// Points a node at the stand-in for S3. The user's own settings might lead it to a real bucket.
fn use_stand_in(node: &mut Command, bucket: &Endpoint) {
    for (name, _) in std::env::vars_os() {
        if name.as_encoded_bytes().starts_with(b"AWS_") {
            node.env_remove(name);
        }
    }
    node.env("AWS_ENDPOINT", &bucket.url).env("AWS_ALLOW_HTTP", "true");
    node.env("AWS_ACCESS_KEY_ID", "any").env("AWS_SECRET_ACCESS_KEY", "any");
    node.env("NO_PROXY", "127.0.0.1");
}

/// The endpoints in the order that `name` tries them. If all began with one, they would crowd it.
pub fn in_order_for(name: &str, endpoints: &[Endpoint]) -> Vec<Endpoint> {
    let mut order = endpoints.to_vec();
    order.rotate_left(xxh3_64(name.as_bytes()) as usize % endpoints.len());
    order
}
