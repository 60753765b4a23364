//! The operator's own certificate: checking that tablets can accept it, and following its renewals.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use axum_server::tls_rustls::RustlsConfig;
use cellsync_host::Host;
use rustls::ServerConfig;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::time::{Instant, sleep};
use x509_parser::extensions::GeneralName;
use x509_parser::time::ASN1Time;

use super::{server_config, unusable};
use crate::{Error, Result};

/// How often the files are read again.
const RELOAD_INTERVAL: Duration = Duration::from_secs(2);
/// From this long before a certificate ends, the log says so once in each [`REMINDER_INTERVAL`].
const NOTICE: Duration = Duration::from_hours(14 * 24);
const REMINDER_INTERVAL: Duration = Duration::from_hours(1);

pub(super) struct PemFiles {
    /// The certificate's, and the key's.
    paths: [PathBuf; 2],
    /// What they held when they were last read.
    contents: [Vec<u8>; 2],
    /// The end of the certificate that is served.
    expiry: ASN1Time,
}

impl PemFiles {
    pub fn load(cert: &Path, key: &Path) -> Result<(PemFiles, Arc<ServerConfig>)> {
        let contents = [read(cert)?, read(key)?];
        let (config, expiry) = checked_config(cert, &contents)?;
        Ok((PemFiles { paths: [cert.into(), key.into()], contents, expiry }, config))
    }

    /// Gives `server` each new pair. One that is unusable, as when only one file has been replaced so
    /// far, leaves the last good one in use. Never returns.
    pub async fn keep_renewed(mut self, server: &RustlsConfig) {
        let mut next_reminder = Instant::now();
        loop {
            let is_ending = self.expiry.timestamp() - now_s() < NOTICE.as_secs() as i64;
            if is_ending && Instant::now() >= next_reminder {
                let expiry = self.expiry;
                tracing::warn!(%expiry, "renew the certificate: tablets refuse it from its expiry");
                next_reminder = Instant::now() + REMINDER_INTERVAL;
            }
            sleep(RELOAD_INTERVAL).await;
            let contents = self.paths.each_ref().map(|path| read(path).unwrap_or_default());
            if contents == self.contents {
                continue;
            }
            self.contents = contents;
            match checked_config(&self.paths[0], &self.contents) {
                Ok((config, expiry)) => {
                    server.reload_from_config(config);
                    self.expiry = expiry;
                    tracing::info!(%expiry, "loaded a renewed certificate");
                }
                Err(error) => tracing::warn!(%error, "the certificate's files are unusable"),
            }
        }
    }
}

/// Any other text would parse as an empty list, by which no node is trusted.
pub(super) fn read_authorities(path: &Path) -> Result<Vec<u8>> {
    let pem = read(path)?;
    first_certificate(path, &pem).map(|_| pem)
}

/// Refuses a certificate that no tablet would accept, whichever authority the tablet trusts.
fn checked_config(
    path: &Path,
    [cert_pem, key_pem]: &[Vec<u8>; 2],
) -> Result<(Arc<ServerConfig>, ASN1Time)> {
    let der = first_certificate(path, cert_pem)?;
    let (_, certificate) = x509_parser::parse_x509_certificate(&der).map_err(unusable)?;
    let expiry = certificate.validity().not_after;
    let usage = certificate.extended_key_usage().map_err(unusable)?;
    let names = certificate.subject_alternative_name().map_err(unusable)?;
    let is_host = |name: &_| matches!(name, GeneralName::DNSName(_) | GeneralName::IPAddress(_));
    let fault = if expiry.timestamp() < now_s() {
        format!("expired on {expiry}, by this machine's clock")
    } else if certificate.is_ca() {
        "is an authority's. Put the node's own first in the file, or if `openssl req -x509` made \
         it, add `-addext basicConstraints=critical,CA:FALSE`"
            .into()
    } else if !names.is_some_and(|names| names.value.general_names.iter().any(is_host)) {
        "names no host: it needs a subjectAltName with a DNS name or an IP address".into()
    } else if usage.is_some_and(|usage| !usage.value.server_auth) {
        "is not for a server: its extendedKeyUsage lacks serverAuth".into()
    } else {
        // A resumed session shows no certificate, so a new one ends the old one's sessions.
        let shared_secret = [&der[..], key_pem].concat();
        return Ok((server_config(cert_pem, key_pem, &shared_secret)?, expiry));
    };
    Err(unusable(format!("tablets would refuse the certificate in {}: it {fault}", path.display())))
}

fn first_certificate(path: &Path, pem: &[u8]) -> Result<CertificateDer<'static>> {
    CertificateDer::from_pem_slice(pem)
        .map_err(|_| unusable(format!("{} has no certificate as PEM", path.display())))
}

fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path)
        .map_err(|error| Error::Invalid(format!("cannot read {}: {error}", path.display())))
}

fn now_s() -> i64 {
    (Host::real().clock.unix_ms() / 1000) as i64
}
