//! The certificates that a node serves and trusts.
//!
//! The cloud's own authority lives in the store, which its nodes trust with everything else too.
//! So a new node needs no set-up, and a device needs one file for the life of the cloud.

use std::path::Path;

use axum_server::tls_rustls::RustlsConfig;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use serde::{Deserialize, Serialize};

use crate::store::Store;
use crate::{Error, Result};

/// What a node serves, and the authority that its peers are checked against.
pub(super) struct Identity {
    pub server: RustlsConfig,
    pub ca_pem: Option<Vec<u8>>,
}

#[derive(Serialize, Deserialize)]
struct Authority {
    cert_pem: String,
    key_pem: String,
}

impl Identity {
    /// The operator's own.
    pub async fn from_files(cert: &Path, key: &Path, ca: Option<&Path>) -> Result<Identity> {
        let read = |path: &Path| {
            std::fs::read(path)
                .map_err(|error| Error::Invalid(format!("cannot read {}: {error}", path.display())))
        };
        let server = RustlsConfig::from_pem(read(cert)?, read(key)?).await.map_err(unusable)?;
        Ok(Identity { server, ca_pem: ca.map(read).transpose()? })
    }

    /// A new certificate for `names` from the cloud's own authority, which is created if need be.
    /// It doesn't expire, since a tablet's clock can be years out, and its key is never saved.
    pub async fn private(store: &Store, names: Vec<String>) -> Result<Identity> {
        let authority = store.get_or_create(&"tls/authority".into(), new_authority).await?;
        let issue = || {
            let issuer = Issuer::new(authority_params(), KeyPair::from_pem(&authority.key_pem)?);
            let (mut params, key) = (CertificateParams::new(names)?, KeyPair::generate()?);
            params.distinguished_name.push(DnType::CommonName, "cellsync node");
            params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
            params.use_authority_key_identifier_extension = true;
            Ok::<_, rcgen::Error>((params.signed_by(&key, &issuer)?.pem(), key.serialize_pem()))
        };
        let (cert, key) = issue().map_err(unusable)?;
        let server = RustlsConfig::from_pem(cert.into(), key.into()).await.map_err(unusable)?;
        Ok(Identity { server, ca_pem: Some(authority.cert_pem.into()) })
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
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn unusable(error: impl std::fmt::Display) -> Error {
    Error::Invalid(format!("cannot set up TLS: {error}"))
}
