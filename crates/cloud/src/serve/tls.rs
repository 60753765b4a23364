//! The certificates that a node serves and trusts.
//!
//! The cloud's own authority lives in the store, which its nodes trust with everything else too.
//! So a new node needs no set-up, and a device needs one file for the life of the cloud.

mod operator;
mod tickets;

use std::path::Path;
use std::sync::Arc;

use axum_server::tls_rustls::RustlsConfig;
use cellsync_host::Host;
use cellsync_protocol::routes::TLS_RECORD_BYTES;
use cellsync_store::backend::EXPOSED_AUTHORITY;
use cellsync_store::{AUTHORITY, Store};
use operator::PemFiles;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, date_time_ymd,
};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{CipherSuite, ServerConfig};
use serde::{Deserialize, Serialize};
use tickets::Tickets;
pub(super) use tickets::allow_ticket;

use crate::node::authority::{check_not_lost, mark_issued};
use crate::{Error, Result};

/// What a node serves, and the authority that its peers are checked against.
pub(super) struct Identity {
    pub server: RustlsConfig,
    pub ca_pem: Option<Vec<u8>>,
    /// The operator's certificate and key, if that is what it serves.
    files: Option<PemFiles>,
}

#[derive(Serialize, Deserialize)]
struct Authority {
    cert_pem: String,
    key_pem: String,
}

impl Identity {
    /// The operator's own.
    pub fn from_files(cert: &Path, key: &Path, ca: Option<&Path>) -> Result<Identity> {
        let (files, config) = PemFiles::load(cert, key)?;
        let ca_pem = ca.map(operator::read_authorities).transpose()?;
        Ok(Identity { server: RustlsConfig::from_config(config), ca_pem, files: Some(files) })
    }

    /// Gives new connections the operator's certificate as it is renewed.
    pub async fn keep_renewed(self) {
        if let Some(files) = self.files {
            files.keep_renewed(&self.server).await;
        }
    }

    /// A new certificate for `names` from the cloud's own authority, which is created if need be.
    /// It holds from 1970 on, since a tablet's clock can be reset or far ahead, and its key is
    /// never saved.
    pub async fn private(store: &Store, names: Vec<String>) -> Result<Identity> {
        if store.get(&EXPOSED_AUTHORITY.into()).await?.is_some() {
            return Err(Error::Conflict(format!(
                "other users of this machine could read the key of the cloud's certificate \
                 authority. To replace it, stop all nodes, remove the store's folder tls, and give \
                 tablets the new ca.pem. To go on trusting it, remove only {EXPOSED_AUTHORITY}"
            )));
        }
        let path = AUTHORITY.into();
        if store.get(&path).await?.is_none() && store.is_unrestored().await? {
            return Err(Error::Conflict(
                "this store is a backup with no certificate authority, and tablets may trust the \
                 lost store's: run `cellsync restore --store` on it first"
                    .into(),
            ));
        }
        check_not_lost(store).await?;
        let authority = store.get_or_create(&path, new_authority).await?;
        mark_issued(store).await?;
        let issue = || {
            let issuer = Issuer::new(authority_params(), KeyPair::from_pem(&authority.key_pem)?);
            let (mut params, key) = (CertificateParams::new(names)?, new_key()?);
            params.not_before = date_time_ymd(1970, 1, 1);
            params.distinguished_name.push(DnType::CommonName, "cellsync node");
            params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
            params.use_authority_key_identifier_extension = true;
            Ok::<_, rcgen::Error>((params.signed_by(&key, &issuer)?.pem(), key.serialize_pem()))
        };
        let (cert, key) = issue().map_err(unusable)?;
        let config = server_config(cert.as_bytes(), key.as_bytes(), authority.key_pem.as_bytes())?;
        let server = RustlsConfig::from_config(config);
        Ok(Identity { server, ca_pem: Some(authority.cert_pem.into()), files: None })
    }
}

/// Nodes with one `shared_secret` resume each other's sessions.
fn server_config(
    cert_pem: &[u8],
    key_pem: &[u8],
    shared_secret: &[u8],
) -> Result<Arc<ServerConfig>> {
    let chain = CertificateDer::pem_slice_iter(cert_pem).collect::<std::result::Result<_, _>>();
    let key = PrivateKeyDer::from_pem_slice(key_pem)
        .map_err(|error| unusable(format!("the key's file has no private key as PEM: {error}")))?;
    let mut crypto = aws_lc_rs::default_provider();
    // Processors have instructions for SHA-256, and few do for the SHA-384 of the usual first choice.
    crypto.cipher_suites.sort_by_key(|it| it.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    let mut config = ServerConfig::builder_with_provider(crypto.into())
        .with_safe_default_protocol_versions()
        .expect("the default provider supports them")
        .with_no_client_auth()
        .with_single_cert(chain.map_err(unusable)?, key)
        .map_err(unusable)?;
    config.ignore_client_order = true;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    config.max_fragment_size = Some(TLS_RECORD_BYTES);
    config.ticketer = Arc::new(Tickets::new(shared_secret, Host::real()));
    Ok(Arc::new(config))
}

/// The library's default is P-384, whose signature would be most of the cost of a handshake.
fn new_key() -> std::result::Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

fn new_authority() -> Result<Authority> {
    let key = new_key().map_err(unusable)?;
    let cert_pem = authority_params().self_signed(&key).map_err(unusable)?.pem();
    Ok(Authority { cert_pem, key_pem: key.serialize_pem() })
}

fn authority_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "cellsync authority");
    params.not_before = date_time_ymd(1970, 1, 1);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn unusable(error: impl std::fmt::Display) -> Error {
    Error::Invalid(format!("cannot set up TLS: {error}"))
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use rustls::{ClientConfig, ClientConnection, Connection, RootCertStore, ServerConnection};

    use super::*;

    /// Passes on at most `bytes` of what `from` has to send.
    fn pass(from: &mut Connection, to: &mut Connection, bytes: usize) {
        let mut wire = Vec::new();
        while from.wants_write() {
            from.write_tls(&mut wire).unwrap();
        }
        let mut arrived = &wire[..bytes.min(wire.len())];
        while !arrived.is_empty() {
            to.read_tls(&mut arrived).unwrap();
            to.process_new_packets().unwrap();
        }
    }

    #[test]
    fn a_reply_that_is_cut_after_a_few_kilobytes_is_not_all_lost() {
        let issued = rcgen::generate_simple_self_signed(["node".to_owned()]).unwrap();
        let (cert, key) = (issued.cert.pem(), issued.signing_key.serialize_pem());
        let config = server_config(cert.as_bytes(), key.as_bytes(), b"").unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(issued.cert.der().clone()).unwrap();
        let client = ClientConfig::builder_with_provider(config.crypto_provider().clone());
        let client = client.with_safe_default_protocol_versions().unwrap();
        let client = client.with_root_certificates(roots).with_no_client_auth();
        let client = ClientConnection::new(client.into(), "node".try_into().unwrap()).unwrap();
        let (mut client, mut server) =
            (client.into(), ServerConnection::new(config).unwrap().into());
        for _ in 0..2 {
            pass(&mut client, &mut server, usize::MAX);
            pass(&mut server, &mut client, usize::MAX);
        }
        server.writer().write_all(&[7; 40_000]).unwrap();
        pass(&mut server, &mut client, 4200);
        assert!(client.reader().read(&mut [0; 8000]).is_ok_and(|bytes| bytes > 2000));
    }
}
