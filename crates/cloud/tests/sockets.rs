//! Nodes on real sockets and a real store: a folder, or the S3 bucket that `CELLSYNC_TEST_STORE`
//! names, as `tools/ceph.sh` sets it.

#![allow(clippy::disallowed_methods, reason = "it runs on real sockets and threads")]

#[path = "sockets/certificates.rs"]
mod certificates;
#[path = "sockets/clients.rs"]
mod clients;
#[path = "sockets/hostile.rs"]
mod hostile;
#[path = "sockets/sessions.rs"]
mod sessions;
#[path = "sockets/strays.rs"]
mod strays;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use cellsync::{Capture, Device, Options};
use cellsync_cloud::api::{CaptureMode, Changes, Enrolment, Record, RegionSettings, Restore, Role};
use cellsync_cloud::{Client, Config, StoreAt, Tls, Tuning};
use cellsync_host::Host;
use cellsync_protocol::v2::{self, Health, Poll};
use cellsync_protocol::{Digest, Pick, Resource, routes, seal};
use cellsync_server::{Payload, Vector};
use futures::future::join_all;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, UnixTime};
use tempfile::TempDir;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, oneshot};
use tokio::task::{JoinHandle, block_in_place, spawn_blocking};
use tokio_util::sync::CancellationToken;

const KEY: &str = "secret";

struct Site {
    dir: TempDir,
    store: String,
    tuning: Tuning,
}

struct Running {
    url: String,
    stop: oneshot::Sender<()>,
    stopped: JoinHandle<cellsync_cloud::Result<()>>,
}

fn fresh_name() -> String {
    Digest(Host::real().random()).to_string()
}

impl Site {
    fn new() -> Site {
        let dir = tempfile::tempdir().unwrap();
        let root = std::env::var("CELLSYNC_TEST_STORE").unwrap_or(dir.path().display().to_string());
        let tuning = Tuning { checkpoint_slots: 8, stripe_bytes: 40, ..Tuning::default() };
        Site { store: format!("{root}/{}", fresh_name()), dir, tuning }
    }

    fn at(&self) -> StoreAt<'_> {
        StoreAt { location: &self.store, instance_credentials: false }
    }

    async fn start(&self, cache: &str, tls: Tls) -> Running {
        self.start_at("127.0.0.1:0", cache, tls).await
    }

    fn config(&self, listen: &str, cache: &str, tls: Tls) -> Config {
        Config {
            files: None,
            store: self.store.clone(),
            instance_credentials: false,
            may_begin_cloud: true,
            listen: listen.into(),
            advertise: None,
            cache: self.dir.path().join(cache),
            admin_key: KEY.parse().unwrap(),
            tls,
            tuning: self.tuning.clone(),
        }
    }

    async fn start_at(&self, listen: &str, cache: &str, tls: Tls) -> Running {
        let config = self.config(listen, cache, tls);
        let ((ready, url), (stop, stopping)) = (oneshot::channel(), oneshot::channel());
        let ready = |url: &str| ready.send(url.to_owned()).unwrap();
        let stopped =
            tokio::spawn(cellsync_cloud::serve(config, ready, async { _ = stopping.await }));
        let Ok(url) = url.await else { panic!("{:?}", stopped.await) };
        Running { url, stop, stopped }
    }
}

impl Running {
    fn client(&self) -> Client {
        Client::new(&self.url, KEY.parse().unwrap(), None).unwrap()
    }

    async fn stop(self) {
        self.stop.send(()).unwrap();
        self.stopped.await.unwrap().unwrap();
    }
}

async fn upsert(client: &Client, region: &str, id: String) -> u64 {
    let record = Record { id, vector: Vector(vec![1.0, 2.0]), payload: Payload::default() };
    client.change(region, &Changes::upserts(vec![record])).await.unwrap()
}

async fn share_captures(client: &Client) {
    let settings = RegionSettings { captures: Some(CaptureMode::Share), keep_captures: None };
    client.put_region("north", &settings).await.unwrap();
}

fn trusting(ca: &[u8]) -> reqwest::Client {
    reqwest::Client::builder().tls_certs_only(reqwest::Certificate::from_pem(ca)).build().unwrap()
}

fn enrolment(name: String) -> Enrolment {
    Enrolment { name, regions: vec!["north".into()], replace: false, first: None }
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_join_and_leave_under_load_give_each_write_its_own_version() {
    let site = Site::new();
    let mut nodes = join_all(["a", "b", "c"].map(|cache| site.start(cache, Tls::Auto))).await;
    let urls: Vec<&str> = nodes.iter().map(|node| node.url.as_str()).collect();
    let (urls, done) = (urls.join(","), &AtomicBool::new(false));
    let write = async |region: &str| {
        let (client, mut versions) =
            (Client::new(&urls, KEY.parse().unwrap(), None).unwrap(), vec![]);
        while !done.load(Relaxed) || versions.is_empty() {
            versions.push(upsert(&client, region, fresh_name()).await);
        }
        versions
    };
    let churn = async {
        for cache in ["a", "b"] {
            nodes.remove(0).stop().await;
            nodes.push(site.start(cache, Tls::Auto).await);
        }
        done.store(true, Relaxed);
    };
    let (written, ()) =
        tokio::join!(join_all(["north", "north", "south", "south"].map(write)), churn);

    for (region, versions) in ["north", "south"].into_iter().zip(written.chunks(2)) {
        let mut versions = versions.concat();
        versions.sort();
        assert!(versions.windows(2).all(|pair| pair[0] < pair[1]));
        assert_eq!(nodes[2].client().region(region).await.unwrap().count, versions.len() as u64);
    }
    assert_eq!(site.at().verify().await.unwrap().faults, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_fails_no_sync_and_loses_no_capture() {
    let site = Site::new();
    let caches = ["a", "b", "c"];
    let mut nodes = join_all(caches.map(|cache| site.start(cache, Tls::Auto))).await;
    let urls = Vec::from_iter(nodes.iter().map(|node| node.url.clone()));
    let (client, done) = (nodes[0].client(), CancellationToken::new());
    let stop = done.clone().drop_guard();
    upsert(&client, "north", fresh_name()).await;
    share_captures(&client).await;
    let tokens = client.enroll((0..4).map(|n| enrolment(format!("t{n}"))).collect()).await.unwrap();
    let tablets = Vec::from_iter(tokens.iter().map(|token| {
        let options =
            Options { auto_sync: false, cloud: urls.clone(), ..Options::synced("", token) };
        let (dir, done) = (site.dir.path().join(fresh_name()), done.clone());
        spawn_blocking(move || {
            let (device, mut syncs) = (Device::open(dir, options).unwrap(), 0);
            while !done.is_cancelled() {
                device.add(&[Capture::new(&[1.0, syncs as f32])]).unwrap();
                assert_eq!(device.sync(Duration::from_secs(60)).unwrap().pending, 0);
                syncs += 1;
            }
            syncs
        })
    }));
    for cache in caches {
        let node = nodes.remove(0);
        let address = node.url.replace("http://", "");
        node.stop().await;
        nodes.push(site.start_at(&address, cache, Tls::Auto).await);
    }
    drop(stop);
    let syncs: u64 = join_all(tablets).await.into_iter().map(Result::unwrap).sum();
    assert_eq!(client.region("north").await.unwrap().count, 1 + syncs);
    assert_eq!(client.status().await.unwrap().regions[0].confirmed_captures, syncs);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_taken_under_load_is_whole_and_a_device_refills_what_it_lacks() {
    let (site, copy) = (Site::new(), Site::new());
    let node = site.start("a", Tls::Auto).await;
    let (client, done) = (node.client(), AtomicBool::new(false));
    for n in 0..20 {
        upsert(&client, "north", n.to_string()).await;
    }
    share_captures(&client).await;
    let token = client.enroll(vec![enrolment("t".into())]).await.unwrap().remove(0);
    let load = async {
        while !done.load(Relaxed) {
            upsert(&client, "north", fresh_name()).await;
            client.region("north").await.unwrap();
        }
    };
    tokio::join!(load, async {
        site.at().back_up(copy.at(), &|_| ()).await.unwrap();
        done.store(true, Relaxed);
    });
    assert!(copy.at().back_up(site.at(), &|_| ()).await.is_err());
    assert_eq!(copy.at().verify().await.unwrap().faults, [""; 0]);

    let sync = |url: &str, captures: &[Capture]| {
        let options = Options { auto_sync: false, ..Options::synced(url, &token) };
        let device = Device::open(site.dir.path().join("tablet"), options).unwrap();
        device.add(captures).unwrap();
        device.sync(Duration::from_secs(120)).unwrap()
    };
    let capture = Capture { vector: &[3.0, 4.0], key: Some("after the backup"), payload: None };
    let lost = block_in_place(|| sync(&node.url, &[capture])).versions["north"];
    node.stop().await;

    let restore = Restore { accept_loss: true, ..Restore::default() };
    assert!(copy.at().restore(restore).await.unwrap().versions["north"] > lost);
    let node = copy.start("a", Tls::Auto).await;
    let status = block_in_place(|| sync(&node.url, &[]));
    assert!(status.versions["north"] > lost && status.count > 20);
    assert!(node.client().record("north", "t/after the backup").await.unwrap().is_some());
}

/// Ceph refuses a delete that a write overtakes, as the second copy of a slow write may.
#[tokio::test(flavor = "multi_thread")]
async fn a_delete_succeeds_though_a_copy_of_the_objects_write_is_under_way() {
    let site = Site::new();
    let objects = cellsync_store::backend::open(&site.store, false).await.unwrap().objects;
    let store = cellsync_store::Store::new(objects, Duration::from_secs(60), Arc::default());
    for round in 0..60 {
        let path = fresh_name().into();
        store.put(&path, "bytes").await.unwrap();
        let delete = async {
            tokio::time::sleep(Duration::from_millis(round % 10)).await;
            match round % 3 {
                0 => store.delete_all(vec![path.clone()]).await,
                _ => store.delete(&path).await,
            }
        };
        let (_, deleted) = tokio::join!(store.put(&path, "bytes"), delete);
        deleted.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_makes_no_authority_on_a_backup_before_its_restore() {
    let (site, copy, private) = (Site::new(), Site::new(), || Tls::Private { names: Vec::new() });
    site.start("a", Tls::Auto).await.stop().await;
    site.at().back_up(copy.at(), &|_| ()).await.unwrap();
    site.start("a", private()).await.stop().await;

    let early = cellsync_cloud::serve(copy.config("127.0.0.1:0", "a", private()), |_| (), async {});
    assert!(early.await.unwrap_err().to_string().contains("cellsync restore"));
    copy.at().restore_after(site.at(), Restore::default()).await.unwrap();
    copy.start("a", private()).await.stop().await;
    let ca = |site: &Site| std::fs::read(site.dir.path().join("a/ca.pem")).unwrap();
    assert_eq!(ca(&copy), ca(&site));
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_share_one_authority_and_a_client_must_have_its_certificate() {
    let site = Site::new();
    let private = || Tls::Private { names: Vec::new() };
    let nodes = join_all(["a", "b"].map(|cache| site.start(cache, private()))).await;
    let ca = std::fs::read(site.dir.path().join("a/ca.pem")).unwrap();
    let client = Client::new(&nodes[1].url, KEY.parse().unwrap(), Some(&ca)).unwrap();
    let http = trusting(&ca);
    let metrics = || http.get(format!("{}/metrics", nodes[1].url)).bearer_auth(KEY).send();
    // Sooner or later a region's writer is the other node.
    for n in 0.. {
        upsert(&client, &format!("r{n}"), fresh_name()).await;
        if !metrics().await.unwrap().text().await.unwrap().contains("forwards_total 0") {
            break;
        }
        assert!(n < 300, "the nodes never talked to each other");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert!(reqwest::get(format!("{}/healthz", nodes[0].url)).await.is_err());
    assert!(
        reqwest::get(format!("{}/healthz", nodes[0].url.replace("https", "http"))).await.is_err()
    );
}

/// The certificate that a node shows to a client that trusts `ca`.
async fn certificate_of(node: &Running, ca: &[u8]) -> reqwest::Result<Vec<u8>> {
    let http = reqwest::Client::builder().tls_certs_only(reqwest::Certificate::from_pem(ca));
    let answer = http.tls_info(true).build()?.get(format!("{}/healthz", node.url)).send().await?;
    let info: &reqwest::tls::TlsInfo = answer.extensions().get().unwrap();
    Ok(info.peer_certificate().unwrap().to_vec())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tablet_whose_clock_says_1970_accepts_the_clouds_own_certificates() {
    let site = Site::new();
    let node = site.start("a", Tls::Private { names: Vec::new() }).await;
    let ca = std::fs::read(site.dir.path().join("a/ca.pem")).unwrap();
    let shown = CertificateDer::from(certificate_of(&node, &ca).await.unwrap());
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(&ca).unwrap()).unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build();
    let (name, now) = ("localhost".try_into().unwrap(), UnixTime::since_unix_epoch(Duration::ZERO));
    verifier.unwrap().verify_server_cert(&shown, &[], &name, &[], now).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renewed_certificate_is_served_once_its_key_is_there_too() {
    let site = Site::new();
    let [cert, key] = ["cert.pem", "key.pem"].map(|name| site.dir.path().join(name));
    let [old, new] =
        [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap());
    std::fs::write(&cert, old.cert.pem()).unwrap();
    std::fs::write(&key, old.signing_key.serialize_pem()).unwrap();
    let node = site.start("a", Tls::Files { cert: cert.clone(), key: key.clone(), ca: None }).await;

    std::fs::write(&cert, new.cert.pem()).unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    certificate_of(&node, old.cert.pem().as_bytes()).await.unwrap();

    std::fs::write(&key, new.signing_key.serialize_pem()).unwrap();
    for tries in 0.. {
        match certificate_of(&node, new.cert.pem().as_bytes()).await {
            Ok(_) => break,
            Err(error) => assert!(tries < 300, "{error:?}"),
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

/// As when a router forgets its connections, or a proxy hangs: no packet says that they are dead.
#[tokio::test(flavor = "multi_thread")]
async fn a_device_gives_up_a_tls_connection_that_has_gone_silent() {
    let site = Site::new();
    let node = site.start("a", Tls::Private { names: Vec::new() }).await;
    let ca = std::fs::read(site.dir.path().join("a/ca.pem")).unwrap();
    let client = Client::new(&node.url, KEY.parse().unwrap(), Some(&ca)).unwrap();
    upsert(&client, "north", fresh_name()).await;
    let token = client.enroll(vec![enrolment("t".into())]).await.unwrap().remove(0);

    let (proxy, forget) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(Notify::new()));
    let url = format!("https://{}", proxy.local_addr().unwrap());
    let (address, forgotten) = (node.url.replace("https://", ""), forget.clone());
    tokio::spawn(async move {
        while let Ok((mut near, _)) = proxy.accept().await {
            let (mut far, forgotten) =
                (TcpStream::connect(&address).await.unwrap(), forgotten.clone());
            tokio::spawn(async move {
                tokio::select! {
                    _ = copy_bidirectional(&mut near, &mut far) => {}
                    () = forgotten.notified() => std::future::pending().await,
                }
            });
        }
    });
    let mut options = Options { auto_sync: false, ..Options::synced(&url, &token) };
    (options.ca_certificate, options.tuning.stall_timeout) = (Some(ca), Duration::from_secs(1));
    block_in_place(|| {
        let device = Device::open(site.dir.path().join("tablet"), options).unwrap();
        device.sync(Duration::from_secs(60)).unwrap();
        forget.notify_waiters();
        device.add(&[Capture::new(&[3.0, 4.0])]).unwrap();
        assert_eq!(device.sync(Duration::from_secs(60)).unwrap().pending, 0);
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_is_never_shown_to_the_environments_proxy() {
    if std::env::var_os("IS_BEHIND_PROXY").is_some() {
        let site = Site::new();
        let site = Site { store: site.dir.path().join("store").display().to_string(), ..site };
        site.start("a", Tls::Auto).await.client().status().await.unwrap();
        return;
    }
    // The environment is the whole process's, so the test runs itself in another.
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let child = tokio::process::Command::new(std::env::current_exe().unwrap())
        .args(["--exact", "a_key_is_never_shown_to_the_environments_proxy"])
        .env_clear()
        .env("IS_BEHIND_PROXY", "1")
        .env("http_proxy", format!("http://{}", proxy.local_addr().unwrap()))
        .kill_on_drop(true)
        .output();
    tokio::select! {
        output = child => assert!(String::from_utf8(output.unwrap().stdout).unwrap().contains("ok. 1 passed")),
        _ = proxy.accept() => panic!("a request in the clear went to the proxy"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_key_or_token_reaches_the_log_at_any_level() {
    let site = Site::new();
    let path = site.dir.path().join("log");
    let log = tracing_subscriber::fmt().with_writer(std::fs::File::create(&path).unwrap());
    log.with_max_level(tracing::Level::TRACE).init();
    let nodes = join_all(["a", "b"].map(|cache| site.start(cache, Tls::Auto))).await;
    let key = nodes[0].client().create_key(Role::Admin).await.unwrap();
    let client = Client::new(&nodes[1].url, key.key.parse().unwrap(), None).unwrap();
    upsert(&client, "north", fresh_name()).await;
    let token = client.enroll(vec![enrolment("t".into())]).await.unwrap().remove(0);
    let cloud = Vec::from_iter(nodes.iter().map(|node| node.url.clone()));
    let options = Options { auto_sync: false, cloud, ..Options::synced("", &token) };
    let device = block_in_place(|| Device::open(site.dir.path().join("tablet"), options).unwrap());
    let sync =
        || device.add(&[Capture::new(&[3.0, 4.0])]).and(device.sync(Duration::from_secs(60)));
    block_in_place(sync).unwrap();
    client.revoke("t").await.unwrap();
    nodes[0].client().revoke_key(&key.id).await.unwrap();
    assert!(block_in_place(sync).is_err() && client.status().await.is_err());
    block_in_place(|| drop(device));

    let log = std::fs::read_to_string(path).unwrap();
    assert!(log.contains(&key.id) && log.contains("/upload"));
    let secrets = [key.key, token].into_iter().chain(std::env::var("AWS_SECRET_ACCESS_KEY"));
    assert!(secrets.into_iter().all(|secret| !log.contains(&secret)));
}

/// A server or a kernel that took a copy of the reply would escape the budget for downloads.
#[tokio::test(flavor = "multi_thread")]
async fn a_download_counts_against_the_budget_until_its_reader_has_it() {
    let site = Site { tuning: Tuning::default(), ..Site::new() };
    let node = site.start("a", Tls::Private { names: Vec::new() }).await;
    let ca = std::fs::read(site.dir.path().join("a/ca.pem")).unwrap();
    let client = Client::new(&node.url, KEY.parse().unwrap(), Some(&ca)).unwrap();
    let payload = Payload(format!("{:?}", "p".repeat(4000)));
    let record = |n: u32| Record {
        id: n.to_string(),
        vector: Vector(vec![1.0, n as f32]),
        payload: payload.clone(),
    };
    let changes = Changes::upserts((0..2000).map(record).collect());
    let version = client.change("north", &changes).await.unwrap();
    client.region("north").await.unwrap();
    let token = client.enroll(vec![enrolment("t".into())]).await.unwrap().remove(0);

    let http = trusting(&ca);
    let picks = vec![Pick { cell: 0, positions: std::iter::once(0..2000).collect() }];
    let fetch = http.post(node.url.clone() + &routes::fetch("north", 0)).bearer_auth(token);
    let reply = fetch.body(seal(&Resource::Records { version, picks })).send().await.unwrap();
    let is_held = async || {
        let metrics = http.get(format!("{}/metrics", node.url)).bearer_auth(KEY).send().await;
        !metrics.unwrap().text().await.unwrap().contains("download_buffer_bytes 0")
    };
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert!(is_held().await, "{reply:?}");
    assert!(reply.bytes().await.unwrap().len() > 8_000_000);
    assert!(!is_held().await);
}
