//! The certificates that a node serves and trusts.
//!
//! The cloud's own authority lives in the store, which its nodes trust with everything else too.
//! So a new node needs no set-up, and a device needs one file for the life of the cloud.

use std::path::{Path, PathBuf};
use std::time::Duration;

use axum_server::tls_rustls::RustlsConfig;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, date_time_ymd,
};
use serde::{Deserialize, Serialize};

use crate::store::Store;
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
        let contents = [read(cert)?, read(key)?];
        let [cert_pem, key_pem] = contents.clone();
        let server = RustlsConfig::from_pem(cert_pem, key_pem).await.map_err(unusable)?;
        let files = Some(PemFiles { paths: [cert.into(), key.into()], contents });
        Ok(Identity { server, ca_pem: ca.map(read).transpose()?, files })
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
                let [cert, key] = now;
                match self.server.reload_from_pem(cert, key).await {
                    Ok(()) => tracing::info!("loaded a renewed certificate"),
                    Err(error) => tracing::warn!(%error, "the certificate's files are unusable"),
                }
            }
        }
    }

    /// A new certificate for `names` from the cloud's own authority, which is created if need be.
    /// It holds from 1970 on, since a tablet's clock can be reset or far ahead, and its key is
    /// never saved.
    pub async fn private(store: &Store, names: Vec<String>) -> Result<Identity> {
        let authority = store.get_or_create(&"tls/authority".into(), new_authority).await?;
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
        let server = RustlsConfig::from_pem(cert.into(), key.into()).await.map_err(unusable)?;
        Ok(Identity { server, ca_pem: Some(authority.cert_pem.into()), files: None })
    }
}

fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path)
        .map_err(|error| Error::Invalid(format!("cannot read {}: {error}", path.display())))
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
