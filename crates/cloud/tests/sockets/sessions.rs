//! Resuming TLS sessions.

use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, HandshakeKind, RootCertStore, SupportedProtocolVersion};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsConnector;

use super::*;

/// A client that keeps its sessions.
fn client(ca: &[u8], version: &'static SupportedProtocolVersion) -> TlsConnector {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(ca).unwrap()).unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let config = ClientConfig::builder_with_provider(provider).with_protocol_versions(&[version]);
    Arc::new(config.unwrap().with_root_certificates(roots).with_no_client_auth()).into()
}

/// Makes a request under the one name that a balancer would give all nodes.
async fn resumes(client: &TlsConnector, node: &Running) -> bool {
    let socket = TcpStream::connect(node.url.replace("https://", "")).await.unwrap();
    let mut link = client.connect("localhost".try_into().unwrap(), socket).await.unwrap();
    link.write_all(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n").await.unwrap();
    link.flush().await.unwrap();
    assert_eq!(link.read_u8().await.unwrap(), b'H');
    link.get_ref().1.handshake_kind() == Some(HandshakeKind::Resumed)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_resumes_on_another_node_and_after_a_restart_unless_it_is_of_tls_1_2() {
    let (site, private) = (Site::new(), || Tls::Private { names: Vec::new() });
    let (first, second) = (site.start("a", private()).await, site.start("b", private()).await);
    let ca = std::fs::read(site.dir.path().join("a/ca.pem")).unwrap();
    let (tablet, old) = (client(&ca, &TLS13), client(&ca, &TLS12));
    assert!(!resumes(&tablet, &first).await && !resumes(&old, &first).await);
    assert!(resumes(&tablet, &second).await && !resumes(&old, &second).await);

    first.stop().await;
    second.stop().await;
    let restarted = site.start("a", private()).await;
    let crowd = Vec::from_iter((0..300).map(|_| client(&ca, &TLS13)));
    assert!(!join_all(crowd.iter().map(|other| resumes(other, &restarted))).await.contains(&true));
    assert!(resumes(&tablet, &restarted).await);
}
