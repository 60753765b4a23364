//! Tablets behind a real nginx that caches, set up as the manual says.

use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command};

use serde_json::json;

use crate::harness::*;

/// nginx, in front of a site's cloud.
struct Proxy {
    url: String,
    child: Child,
}

impl Proxy {
    fn start(site: &Site) -> Proxy {
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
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
                    }}
                }}
            }}",
            site.cloud().url
        );
        site.write("nginx.conf", config);
        let mut nginx = Command::new("nginx");
        nginx.arg("-p").arg(site.path("")).args(["-e", "stderr", "-c", "nginx.conf"]);
        let proxy = Proxy { url: format!("http://{address}"), child: nginx.spawn().unwrap() };
        eventually(|| TcpStream::connect(address).is_ok());
        proxy
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

#[test]
#[ignore = "it needs nginx"]
fn five_first_downloads_cost_about_one_copy_and_tokens_are_still_checked() {
    const ROWS: usize = 200_000;
    let site = Site::with_cloud();
    site.write("rows.npy", npy(&vectors(ROWS, 1)));
    site.run("import --region r rows.npy");
    let (proxy, mut token) = (Proxy::start(&site), String::new());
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
