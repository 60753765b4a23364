//! Tablets behind a real nginx or HAProxy, set up as the manual says.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::{Child, Command};

use serde_json::json;

use crate::harness::*;

/// A proxy in front of a site's cloud.
struct Proxy {
    url: String,
    child: Child,
}

impl Proxy {
    fn haproxy(site: &Site, mode: &str) -> Proxy {
        let (address, node) = (free_address(), site.cloud().url.trim_start_matches("http://"));
        let config = format!(
            "listen cellsync
                bind {address}
                mode {mode}
                timeout client 2m
                timeout server 2m
                timeout connect 5s
                server a {node}\n"
        );
        site.write("haproxy.cfg", config);
        Proxy::start(Command::new("haproxy").arg("-f").arg(site.path("haproxy.cfg")), address)
    }

    fn nginx(site: &Site, settings: &str) -> Proxy {
        let address = free_address();
        let temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
        let temporary = temporary.map(|kind| format!("{kind}_temp_path {kind};")).concat();
        let config = format!(
            "daemon off; master_process off; pid nginx.pid; events {{}}
            http {{
                {temporary}
                log_format traffic '$status $body_bytes_sent $upstream_response_length $uri';
                access_log traffic.log traffic;
                proxy_cache_path nginx-cache keys_zone=cellsync:1m inactive=1d;
                server {{
                    listen {address};
                    location / {{
                        proxy_pass {};
                        proxy_cache cellsync;
                        proxy_cache_revalidate on;
                        proxy_cache_lock on;
                        {settings}
                    }}
                }}
            }}",
            site.cloud().url
        );
        site.write("nginx.conf", config);
        let mut nginx = Command::new("nginx");
        nginx.arg("-p").arg(site.path("")).args(["-e", "stderr", "-c", "nginx.conf"]);
        Proxy::start(&mut nginx, address)
    }

    fn start(command: &mut Command, address: SocketAddr) -> Proxy {
        let proxy = Proxy { url: format!("http://{address}"), child: command.spawn().unwrap() };
        eventually(|| TcpStream::connect(address).is_ok());
        proxy
    }
}

fn free_address() -> SocketAddr {
    TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap()
}

impl Drop for Proxy {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Drains a backlog through a proxy, and says how many of its uploads went in streams.
fn drain_through(proxy: impl FnOnce(&Site) -> Proxy) -> u64 {
    let site = Site::with_cloud();
    site.write("rows.npy", npy(&vectors(10, 1)));
    site.run("import --region r rows.npy");
    site.run("region r --captures hold");
    let (proxy, token) = (proxy(&site), site.run("enroll t --region r"));
    let line = format!("device --dir t --listen 127.0.0.1:0 --manual-sync --cloud {}", proxy.url);
    let tablet = Server::start(site.command(&line).env("CELLSYNC_TOKEN", token.trim()));
    for seed in 0..8 {
        let record = |vector| json!({"vector": vector, "payload": "x".repeat(1000)});
        let records = Vec::from_iter(vectors(500, seed).into_iter().map(record));
        tablet.call("POST /v1/add", json!({"records": records}));
    }
    assert_eq!(tablet.sync()["pending"], 0);

    let client =
        reqwest::blocking::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let metrics = client.get(format!("{}/metrics", site.cloud().url)).bearer_auth(KEY);
    let metrics = metrics.send().unwrap().text().unwrap();
    let count =
        |name: &str| metrics.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
    assert_eq!(count("cellsync_captures_total"), Some(4000));
    count(r#"cellsync_requests_total{route="streamed upload",status="200"}"#).unwrap_or(0)
}

#[test]
#[ignore = "it needs nginx and HAProxy"]
fn a_backlog_goes_as_a_stream_through_a_proxy_that_passes_bytes_on_as_they_come() {
    let unbuffered = "proxy_http_version 1.1; proxy_request_buffering off; client_max_body_size 0;";
    assert!(drain_through(|site| Proxy::nginx(site, unbuffered)) > 3);
    for mode in ["tcp", "http"] {
        assert!(drain_through(|site| Proxy::haproxy(site, mode)) > 3);
    }
}

#[test]
#[ignore = "it needs nginx"]
fn a_backlog_drains_through_a_proxy_that_buffers_either_way_or_limits_bodies() {
    let limited = "proxy_http_version 1.1; proxy_request_buffering off;";
    let buffering_replies = format!("{limited} proxy_ignore_headers X-Accel-Buffering;");
    for settings in ["", limited, &buffering_replies] {
        drain_through(|site| Proxy::nginx(site, settings));
    }
}

#[test]
#[ignore = "it needs nginx"]
fn five_first_downloads_cost_about_one_copy_and_tokens_are_still_checked() {
    const ROWS: usize = 200_000;
    let site = Site::with_cloud();
    site.write("rows.npy", npy(&vectors(ROWS, 1)));
    site.run("import --region r rows.npy");
    let (proxy, mut token) = (Proxy::nginx(&site, ""), String::new());
    for number in 0..5 {
        // Each tablet downloads another version.
        site.cloud().call("POST /v1/regions/r/changes", json!({"delete": [number.to_string()]}));
        token = site.run(&format!("enroll t{number} --region r")).trim().into();
        let line = format!(
            "device --dir t{number} --listen 127.0.0.1:0 --manual-sync --cloud {}",
            proxy.url
        );
        let tablet = Server::start(site.command(&line).env("CELLSYNC_TOKEN", &token));
        assert_eq!(tablet.sync()["count"], ROWS - number - 1);
    }

    let log = std::fs::read_to_string(site.path("traffic.log")).unwrap();
    let lines = Vec::from_iter(log.lines().map(|line| Vec::from_iter(line.split(' '))));
    let total = |column: usize| {
        lines.iter().filter_map(|line| line[column].parse::<f64>().ok()).sum::<f64>()
    };
    let copies = total(2) / (total(1) / 5.0);
    assert!((0.9..1.3).contains(&copies), "the cloud sent {copies} copies");

    let cached = lines.iter().rfind(|line| line[3].contains("/records/")).unwrap()[3];
    site.cloud().call("DELETE /v1/devices/t4", json!({}));
    for key in [&token, "wrong"] {
        assert_eq!(
            request(&proxy.url, &format!("GET {cached}"), key, String::new()).unwrap().0,
            401
        );
    }
}
