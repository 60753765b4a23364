//! Clients that ordinary HTTP libraries wouldn't be.

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;

impl Running {
    async fn connect(&self) -> TcpStream {
        TcpStream::connect(self.url.replace("http://", "")).await.unwrap()
    }

    /// The whole reply to a `GET` of exactly this path.
    async fn get_verbatim(&self, path: &str) -> String {
        let (mut link, mut reply) = (self.connect().await, String::new());
        let request = format!("GET {path} HTTP/1.0\r\nAuthorization: Bearer {KEY}\r\n\r\n");
        link.write_all(request.as_bytes()).await.unwrap();
        link.read_to_string(&mut reply).await.unwrap();
        reply
    }
}

/// An HTTP/2 frame.
fn frame(kind: u8, flags: u8, stream: u32, body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), body].concat()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_connection_without_a_key_has_only_a_few_requests_read_at_a_time() {
    const HEADERS: u8 = 1;
    const SETTINGS: u8 = 4;
    const PING: u8 = 6;
    let site = Site::new();
    let node = site.start("a", Tls::Auto).await;
    // A POST to / over http, whose body never comes. Each is refused after a while.
    let request = |at: u32| frame(HEADERS, 4, 2 * at + 1, b"\x83\x86\x84\x01\x01n");
    let sent = [
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(),
        frame(SETTINGS, 0, 0, &[]),
        (0..20).flat_map(request).collect(),
        frame(PING, 0, 0, &[0; 8]),
    ];
    let mut link = node.connect().await;
    link.write_all(&sent.concat()).await.unwrap();
    loop {
        let mut head = [0; 9];
        link.read_exact(&mut head).await.unwrap();
        assert_ne!(head[3], PING, "the node took in every request before it had answered one");
        if head[3] == HEADERS {
            break;
        }
        link.read_exact(&mut vec![0; head[2].into()]).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_may_have_many_requests_and_long_bodies_on_one_connection() {
    let site = Site { tuning: Tuning::default(), ..Site::new() };
    let node = site.start("a", Tls::Auto).await;
    let http = reqwest::Client::builder().http2_prior_knowledge().no_proxy().build().unwrap();
    let change = async |n: usize| {
        let body =
            format!(r#"{{"upsert": [{{"id": "{n}", "vector": [1, 2]}}]{}}}"#, " ".repeat(100 * n));
        let request = http.post(format!("{}/v1/regions/north/changes", node.url));
        request.bearer_auth(KEY).body(body).send().await.unwrap().status()
    };
    assert_eq!(change(0).await, 200);
    assert!(join_all((1..300).map(change)).await.iter().all(|&status| status == 200));
    assert_eq!(node.client().region("north").await.unwrap().count, 300);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_with_dot_segments_is_the_same_record_on_every_node() {
    let site = Site::new();
    let nodes = join_all(["a", "b"].map(|cache| site.start(cache, Tls::Auto))).await;
    // Until a region's writer is the other node.
    let mut regions = (0..300).map(|n| format!("r{n}"));
    let region = loop {
        let region = regions.next().expect("the nodes never talked to each other");
        upsert(&nodes[0].client(), &region, "b".into()).await;
        if !nodes[0].get_verbatim("/metrics").await.contains("forwards_total 0") {
            break region;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    };
    let get = async |id| nodes[0].get_verbatim(&format!("/v1/regions/{region}/records/{id}")).await;
    for (id, written) in [("..", "%2E%2e"), (".", "."), ("a/../b", "a/../b"), ("a\\b", "a\\b")] {
        upsert(&nodes[0].client(), &region, id.into()).await;
        let reply = get(written).await;
        assert!(reply.contains(&format!(r#"{{"id":{id:?}"#)), "{reply}");
    }
    assert!(get("../../../../peer/v1/health").await.starts_with("HTTP/1.0 404"));
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_downloads_count_against_their_device_and_end_when_it_is_revoked() {
    let site = Site { tuning: Tuning::default(), ..Site::new() };
    let node = site.start("a", Tls::Auto).await;
    let (client, payload) = (node.client(), Payload(format!("{:?}", "p".repeat(4000))));
    let record = |n: u32| Record {
        id: n.to_string(),
        vector: Vector(vec![1.0, n as f32]),
        payload: payload.clone(),
    };
    let version =
        client.change("north", &Changes::upserts((0..2000).map(record).collect())).await.unwrap();
    client.region("north").await.unwrap();
    let token = client.enroll(vec![enrolment("t".into())]).await.unwrap().remove(0);

    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let picks = vec![Pick { cell: 0, positions: std::iter::once(0..2000).collect() }];
    let body = seal(&Resource::Records { version, picks });
    let mut unread = Vec::new();
    for _ in 0..33 {
        let fetch = http.post(node.url.clone() + &routes::fetch("north", 0)).bearer_auth(&token);
        unread.push(fetch.body(body.clone()).send().await.unwrap());
    }
    assert_eq!([unread[31].status(), unread[32].status()], [200, 429]);
    client.revoke("t").await.unwrap();
    for tries in 0.. {
        if node.get_verbatim("/metrics").await.contains("download_buffer_bytes 0") {
            break;
        }
        assert!(tries < 300, "the node still holds them");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    assert!(unread.remove(0).bytes().await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn replies_that_a_replaced_token_left_unread_dont_count_against_the_new_one() {
    let site = Site::new();
    let node = site.start("a", Tls::Auto).await;
    upsert(&node.client(), "north", "a".into()).await;
    let enroll = async || {
        let device = Enrolment { replace: true, ..enrolment("t".into()) };
        node.client().enroll(vec![device]).await.unwrap().remove(0)
    };
    let http = reqwest::Client::builder().http2_prior_knowledge().no_proxy();
    let http = http.http2_initial_stream_window_size(0).build().unwrap();
    let poll = async |token: &str| {
        let poll = http.post(node.url.clone() + &routes::poll("north")).bearer_auth(token);
        poll.body(v2::seal(&Poll::default())).send().await.unwrap()
    };
    let (lost, mut unread) = (enroll().await, Vec::new());
    for _ in 0..33 {
        unread.push(poll(&lost).await);
    }
    assert_eq!([unread[31].status(), unread[32].status()], [200, 429]);
    assert_eq!(poll(&enroll().await).await.status(), 200);
}
