//! Nodes with the operator's certificates, of which one is wrong.

use std::path::PathBuf;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair, date_time_ymd};

use super::*;

type Authority = CertifiedIssuer<'static, KeyPair>;

fn authority() -> Authority {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap()
}

impl Site {
    fn save(&self, text: String) -> PathBuf {
        let path = self.dir.path().join(fresh_name());
        std::fs::write(&path, text).unwrap();
        path
    }

    /// A certificate for `host` that ends in `year`, and the text of the authority to trust.
    fn files(&self, issuer: &Authority, host: &str, year: i32, trusted: String) -> Tls {
        let mut params = CertificateParams::new([host.into()]).unwrap();
        params.not_after = date_time_ymd(year, 1, 1);
        params.distinguished_name.push(rcgen::DnType::CommonName, "node");
        let key = KeyPair::generate().unwrap();
        let cert = self.save(params.signed_by(&key, issuer).unwrap().pem());
        Tls::Files { cert, key: self.save(key.serialize_pem()), ca: Some(self.save(trusted)) }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_a_bad_certificate_is_passed_nothing_and_holds_up_no_region() {
    let (ours, other) = (&authority(), &authority());
    let case = async |(issuer, host, year)| {
        let site = Site::new();
        let good = site.start("a", site.files(ours, "127.0.0.1", 4000, ours.pem())).await;
        let _bad = site.start("b", site.files(issuer, host, year, ours.pem())).await;
        let ca = ours.pem().into_bytes();
        let client = Client::new(&good.url, KEY.parse().unwrap(), Some(&ca)).unwrap();
        let metrics = async || {
            let request = trusting(&ca).get(format!("{}/metrics", good.url)).bearer_auth(KEY);
            request.send().await.unwrap().text().await.unwrap()
        };
        // Until a region's writer is the other node.
        for n in 0.. {
            assert_eq!(upsert(&client, &format!("r{n}"), "a".into()).await, 1);
            if !metrics().await.contains("failovers_total 0") {
                break;
            }
            assert!(n < 300, "the nodes never met");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        assert!(metrics().await.contains("forwards_total 0"));
    };
    let cases = [(ours, "127.0.0.1", 2020), (ours, "node", 4000), (other, "127.0.0.1", 4000)];
    join_all(cases.map(case)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_refuses_to_start_with_an_authoritys_file_that_has_no_certificate() {
    let (site, ours) = (Site::new(), authority());
    let tls = site.files(&ours, "127.0.0.1", 4000, ours.key().serialize_pem());
    let config = site.config("127.0.0.1:0", "a", tls);
    let error = cellsync_cloud::serve(config, |_| (), async {}).await.unwrap_err();
    assert!(error.to_string().contains("has no certificate"), "{error}");
}
