//! Other makers' clients, which hold a node to more of HTTP than this project's own do.

use tokio::process::Command;

use super::*;

/// The fleet page as Chromium renders it.
async fn fleet_page(site: &Site, node: &Running, key: &str, query: &str) -> String {
    let output = Command::new("chromium")
        .args(["--headless", "--disable-gpu", "--no-first-run", "--disable-background-networking"])
        .args(["--disable-component-update", "--disable-sync", "--dump-dom"])
        // Chromium has no flag that names an authority. The test with curl checks the certificate.
        .arg("--ignore-certificate-errors")
        .args(rustix::process::geteuid().is_root().then_some("--no-sandbox"))
        .arg(format!("--user-data-dir={}", site.dir.path().join(fresh_name()).display()))
        .arg(format!("{}/fleet?{query}", node.url.replace("//", &format!("//anyone:{key}@"))))
        .output();
    String::from_utf8(output.await.unwrap().stdout).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs curl on the PATH"]
async fn curl_reads_short_long_and_streamed_replies_of_a_tls_node_in_each_protocol() {
    let site = Site::new();
    let node = site.start("a", Tls::Private { names: Vec::new() }).await;
    let ca = site.dir.path().join("a/ca.pem");
    let client = Client::new(&node.url, KEY.parse().unwrap(), Some(&std::fs::read(&ca).unwrap()));
    upsert(&client.unwrap(), "north", "a-record".into()).await;
    for (version, tls) in [("1.1", "1.2"), ("1.1", "1.3"), ("2", "1.2"), ("2", "1.3")] {
        let curl = async |path: &str, flags: &[&str]| {
            let output = Command::new("curl")
                .args(["--silent", "--show-error", "--noproxy", "*", "--oauth2-bearer", KEY])
                .args(["--write-out", "\nHTTP/%{http_version} %{http_code}", "--tls-max", tls])
                .args([format!("--http{version}"), format!("{}{path}", node.url)])
                .args(["--cacert".as_ref(), ca.as_os_str()])
                .args(flags)
                .output();
            let output = output.await.unwrap();
            assert!(output.status.success(), "{path}: {}", String::from_utf8_lossy(&output.stderr));
            let text = String::from_utf8(output.stdout).unwrap();
            let (body, status) = text.split_once(&format!("\nHTTP/{version} ")).expect(version);
            (status.parse::<u16>().unwrap(), body.to_owned())
        };
        for (path, status, text) in [
            ("/healthz", 200, "ok"),
            ("/metrics", 200, "cellsync_requests_total"),
            ("/v1/regions/north/export", 200, "a-record"),
            ("/v1/regions/south", 404, "no region"),
        ] {
            let reply = curl(path, &[]).await;
            assert!(reply.0 == status && reply.1.contains(text), "{path}: {reply:?}");
        }
        assert_eq!(curl("/healthz", &["--head"]).await.0, 200);

        let names = (0..1500).map(|n| enrolment(format!("t-{version}-{tls}-{n}")));
        let body = serde_json::json!({"devices": Vec::from_iter(names)});
        let file = site.dir.path().join("body");
        std::fs::write(&file, body.to_string()).unwrap();
        let (status, tokens) =
            curl("/v1/devices", &["--json", &format!("@{}", file.display())]).await;
        assert!(status == 200 && tokens.len() > 64 << 10, "{status} {tokens}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs chromium on the PATH"]
async fn chromium_shows_the_fleet_page_of_a_tls_node() {
    let site = Site::new();
    let node = site.start("a", Tls::Private { names: Vec::new() }).await;
    let ca = std::fs::read(site.dir.path().join("a/ca.pem")).unwrap();
    let client = Client::new(&node.url, KEY.parse().unwrap(), Some(&ca)).unwrap();
    upsert(&client, "north", fresh_name()).await;
    client.enroll(vec![enrolment("tablet-7".into())]).await.unwrap();
    let page = fleet_page(&site, &node, KEY, "").await;
    assert!(page.contains("<th scope=\"row\">tablet-7"), "{page}");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs chromium on the PATH"]
async fn the_fleet_page_shows_forty_thousand_tablets_in_a_browser_and_text_stays_text() {
    const MARKUP: &str = "<img src=x onerror=alert(1)><b id=injected>";
    let site = Site::new();
    let node = site.start("a", Tls::Auto).await;
    let client = node.client();
    upsert(&client, "north", fresh_name()).await;
    let mut tokens = Vec::new();
    for batch in 0..4 {
        let names = (0..10_000).map(|n| enrolment(format!("tablet-{batch}{n:04}")));
        tokens = client.enroll(names.collect()).await.unwrap();
    }
    let health = Health { last_error: Some(MARKUP.into()), ..Default::default() };
    let poll = v2::seal(&Poll { health, ..Default::default() });
    let request = reqwest::Client::new().post(node.url.clone() + &routes::poll("north"));
    request.bearer_auth(&tokens[7]).body(poll).send().await.unwrap().error_for_status().unwrap();

    let browse = async |key: &str, query: &str| fleet_page(&site, &node, key, query).await;
    let key = client.create_key(Role::ReadOnly).await.unwrap().key;
    let page = browse(&key, "").await;
    assert!(page.contains("39,999</b>Never seen") && page.contains("Page 1 of 400"), "{page}");
    assert!(page.find("tablet-30007") < page.find("tablet-00000"), "the failing tablet is first");
    assert!(page.contains("&lt;img src=x") && !page.contains("<img") && page.len() < 100_000);

    let page = browse(&key, "name=%22%3E%3Cb+id%3Dinjected%3E").await;
    assert!(page.contains("No tablet matches") && !page.contains("<b id=\"injected\""));
    assert!(browse(&key, "name=tablet-21234").await.contains("<th scope=\"row\">tablet-21234"));
    assert!(!browse("wrong", "").await.contains("tablet-"));
}
