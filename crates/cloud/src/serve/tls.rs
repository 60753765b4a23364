//! The certificates that a node serves and trusts.
//!
//! The cloud's own authority lives in the store, which its nodes trust with everything else too.
//! So a new node needs no set-up, and a device needs one file for the life of the cloud.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use axum_server::tls_rustls::RustlsConfig;
use cellsync_protocol::routes::TLS_RECORD_BYTES;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, date_time_ymd,
};
use serde::{Deserialize, Serialize};

use crate::store::{AUTHORITY, Store};
use crate::{Error, Result};

/// How often the operator's certificate files are read again.
const RELOAD_INTERVAL: Duration = Duration::from_secs(2);

/// What a node serves, and the authority that its peers are checked against.
pub(super) struct Identity {
    pub server: RustlsConfig,
    pub ca_pem: Option<Vec<u8>>,
    /// The operator's certificate and key, if that is what it serves.
    files: Option<PemFiles>,
}

struct PemFiles {
    paths: [PathBuf; 2],
    /// What they held when they were last read.
    contents: [Vec<u8>; 2],
}

#[derive(Serialize, Deserialize)]
struct Authority {
    cert_pem: String,
    key_pem: String,
}

impl Identity {
    /// The operator's own.
    pub async fn from_files(cert: &Path, key: &Path, ca: Option<&Path>) -> Result<Identity> {
        let contents = [read_certificates(cert)?, read(key)?];
        let server = server_config(contents.clone()).await?;
        let files = Some(PemFiles { paths: [cert.into(), key.into()], contents });
        Ok(Identity { server, ca_pem: ca.map(read_certificates).transpose()?, files })
    }

    /// Gives new connections the operator's certificate as it is renewed. A pair that doesn't
    /// match, as when only one file has been replaced so far, leaves the last good one in use.
    pub async fn keep_renewed(self) {
        let Some(PemFiles { paths, mut contents }) = self.files else { return };
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let now = paths.each_ref().map(|path| read(path).unwrap_or_default());
            if now != contents {
                contents = now.clone();
                match server_config(now).await {
                    Ok(config) => {
                        self.server.reload_from_config(config.get_inner());
                        tracing::info!("loaded a renewed certificate");
                    }
                    Err(error) => tracing::warn!(%error, "the certificate's files are unusable"),
                }
            }
        }
    }

    /// A new certificate for `names` from the cloud's own authority, which is created if need be.
    /// It holds from 1970 on, since a tablet's clock can be reset or far ahead, and its key is
    /// never saved.
    pub async fn private(store: &Store, names: Vec<String>) -> Result<Identity> {
        let path = AUTHORITY.into();
        if store.get(&path).await?.is_none() && store.is_unrestored().await? {
            return Err(Error::Conflict(
                "this store is a backup with no certificate authority, and tablets may trust the \
                 lost store's: run `cellsync restore --store` on it first"
                    .into(),
            ));
        }
        let authority = store.get_or_create(&path, new_authority).await?;
        let issue = || {
            let issuer = Issuer::new(authority_params(), KeyPair::from_pem(&authority.key_pem)?);
            let (mut params, key) = (CertificateParams::new(names)?, KeyPair::generate()?);
            params.not_before = date_time_ymd(1970, 1, 1);
            params.distinguished_name.push(DnType::CommonName, "cellsync node");
            params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
            params.use_authority_key_identifier_extension = true;
            Ok::<_, rcgen::Error>((params.signed_by(&key, &issuer)?.pem(), key.serialize_pem()))
        };
        let (cert, key) = issue().map_err(unusable)?;
        let server = server_config([cert.into(), key.into()]).await?;
        Ok(Identity { server, ca_pem: Some(authority.cert_pem.into()), files: None })
    }
}

async fn server_config([cert_pem, key_pem]: [Vec<u8>; 2]) -> Result<RustlsConfig> {
    let mut config = RustlsConfig::from_pem(cert_pem, key_pem).await.map_err(unusable)?.get_inner();
    Arc::make_mut(&mut config).max_fragment_size = Some(TLS_RECORD_BYTES);
    Ok(RustlsConfig::from_config(config))
}

fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path)
        .map_err(|error| Error::Invalid(format!("cannot read {}: {error}", path.display())))
}

/// Any other text would parse as an empty list, by which no node is trusted.
fn read_certificates(path: &Path) -> Result<Vec<u8>> {
    let pem = read(path)?;
    match reqwest::Certificate::from_pem_bundle(&pem).is_ok_and(|all| !all.is_empty()) {
        true => Ok(pem),
        false => Err(unusable(format!("{} has no certificate as PEM", path.display()))),
    }
}

fn new_authority() -> Result<Authority> {
    let key = KeyPair::generate().map_err(unusable)?;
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

    #[tokio::test]
    async fn a_reply_that_is_cut_after_a_few_kilobytes_is_not_all_lost() {
        let issued = rcgen::generate_simple_self_signed(["node".to_owned()]).unwrap();
        let pems = [issued.cert.pem().into(), issued.signing_key.serialize_pem().into()];
        let config = server_config(pems).await.unwrap().get_inner();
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
