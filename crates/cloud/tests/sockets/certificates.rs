//! Nodes with the operator's certificates, of which one is wrong.

use std::path::PathBuf;

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, ExtendedKeyUsagePurpose, IsCa, KeyPair,
    date_time_ymd,
};

use super::*;

type Authority = CertifiedIssuer<'static, KeyPair>;

fn authority() -> Authority {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap()
}

fn valid_for(host: &str) -> CertificateParams {
    CertificateParams::new([host.into()]).unwrap()
}

fn ending_in(time: Duration) -> CertificateParams {
    let mut params = valid_for("127.0.0.1");
    let now = Duration::from_millis(Host::real().clock.unix_ms());
    params.not_after = date_time_ymd(1970, 1, 1) + now + time;
    params
}

impl Site {
    fn save(&self, text: String) -> PathBuf {
        let path = self.dir.path().join(fresh_name());
        std::fs::write(&path, text).unwrap();
        path
    }

    /// A certificate with `params`, and the text of the authority to trust.
    fn files(&self, issuer: &Authority, mut params: CertificateParams, trusted: String) -> Tls {
        params.distinguished_name.push(rcgen::DnType::CommonName, "node");
        let key = KeyPair::generate().unwrap();
        let cert = self.save(params.signed_by(&key, issuer).unwrap().pem());
        Tls::Files { cert, key: self.save(key.serialize_pem()), ca: Some(self.save(trusted)) }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_a_bad_certificate_is_passed_nothing_and_holds_up_no_region() {
    let (ours, other) = (&authority(), &authority());
    let case = async |(issuer, params)| {
        let site = Site::new();
        let good = site.start("a", site.files(ours, valid_for("127.0.0.1"), ours.pem())).await;
        let _bad = site.start("b", site.files(issuer, params, ours.pem())).await;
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
    let cases = [(ours, valid_for("node")), (other, valid_for("127.0.0.1"))];
    join_all(cases.map(case)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_certificate_expires_as_it_runs_is_passed_nothing_and_holds_up_no_region() {
    let (site, ours, life) = (Site::new(), authority(), Duration::from_secs(10));
    let bad = site.start("b", site.files(&ours, ending_in(life), ours.pem())).await;
    tokio::time::sleep(life + Duration::from_secs(1)).await;
    let good = site.start("a", site.files(&ours, valid_for("127.0.0.1"), ours.pem())).await;
    let ca = ours.pem().into_bytes();
    let client = Client::new(&good.url, KEY.parse().unwrap(), Some(&ca)).unwrap();
    assert!(client.status().await.unwrap().nodes.iter().any(|node| node.url == bad.url));
    // About half of these would be the other node's.
    for n in 0..30 {
        assert_eq!(upsert(&client, &format!("r{n}"), "a".into()).await, 1);
    }
    let metrics = trusting(&ca).get(format!("{}/metrics", good.url)).bearer_auth(KEY).send();
    assert!(metrics.await.unwrap().text().await.unwrap().contains("forwards_total 0"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_refuses_to_start_with_an_authoritys_file_that_has_no_certificate() {
    let (site, ours) = (Site::new(), authority());
    let tls = site.files(&ours, valid_for("127.0.0.1"), ours.key().serialize_pem());
    let config = site.config("127.0.0.1:0", "a", tls);
    let error = cellsync_cloud::serve(config, |_| (), async {}).await.unwrap_err();
    assert!(error.to_string().contains("has no certificate"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_that_no_tablet_accepts_is_refused_at_the_start_and_as_a_renewal() {
    let (site, ours) = (Site::new(), authority());
    let served = site.files(&ours, valid_for("127.0.0.1"), ours.pem());
    let node = site.start("a", served.clone()).await;
    let shown = async || certificate_of(&node, ours.pem().as_bytes()).await.unwrap();
    let first = shown().await;

    let [mut expired, mut of_authority, mut nameless, mut of_client] =
        ["127.0.0.1"; 4].map(valid_for);
    expired.not_after = date_time_ymd(2020, 1, 1);
    of_authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    nameless.subject_alt_names.clear();
    of_client.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    for (params, cause) in [
        (expired, "expired on Jan  1 00:00:00 2020"),
        (of_authority, "CA:FALSE"),
        (nameless, "subjectAltName"),
        (of_client, "serverAuth"),
    ] {
        let tls = site.files(&ours, params, ours.pem());
        let config = site.config("127.0.0.1:0", "b", tls.clone());
        let error = cellsync_cloud::serve(config, |_| (), async {}).await.unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");

        for (new, old) in paths(&tls).into_iter().zip(paths(&served)) {
            std::fs::copy(new, old).unwrap();
        }
        tokio::time::sleep(Duration::from_millis(2500)).await;
        assert_eq!(shown().await, first);
    }
}

fn paths(tls: &Tls) -> [&PathBuf; 2] {
    let Tls::Files { cert, key, .. } = tls else { panic!("it has no files") };
    [cert, key]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_authority_is_reported_and_is_made_anew_only_if_all_of_tls_is_removed() {
    use object_store::ObjectStoreExt;
    let (site, tls) = (Site::new(), || Tls::Private { names: Vec::new() });
    site.start("a", tls()).await.stop().await;
    let store = cellsync_store::backend::open(&site.store, false).await.unwrap().objects;
    store.delete(&"tls/authority".into()).await.unwrap();
    assert!(site.at().verify().await.unwrap().faults.concat().contains("tls/authority"));
    let config = site.config("127.0.0.1:0", "b", tls());
    let error = cellsync_cloud::serve(config, |_| (), async {}).await.unwrap_err();
    assert!(error.to_string().contains("from a backup"), "{error}");

    store.delete(&"tls/issued".into()).await.unwrap();
    site.start("a", tls()).await.stop().await;
}
