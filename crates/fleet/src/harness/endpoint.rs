//! Where a server is, and the blocking HTTP client that reaches it.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ureq::tls::{PemItem, RootCerts, TlsConfig, parse_pem};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// A URL with no path, and the address that it resolves to.
#[derive(Clone, Debug)]
pub struct Endpoint {
    pub url: String,
    pub address: SocketAddr,
}

impl Endpoint {
    pub fn new(address: SocketAddr, tls: bool) -> Endpoint {
        Endpoint { url: format!("{}://{address}", if tls { "https" } else { "http" }), address }
    }

    /// Reads `http://HOST:PORT` or `https://HOST:PORT`.
    pub fn resolve(url: &str) -> Result<Endpoint> {
        let url = url.trim_end_matches('/');
        let (scheme, origin) = url.split_once("://").unwrap_or_default();
        ensure!(["http", "https"].contains(&scheme), "{url} must start with http:// or https://");
        let found = origin.to_socket_addrs();
        let mut found = found.with_context(|| format!("can't find the host and port of {url}"))?;
        let address = found.find(SocketAddr::is_ipv4);
        let address = address.with_context(|| format!("{url} has no IPv4 address"))?;
        Ok(Endpoint { url: url.to_owned(), address })
    }

    pub fn has_tls(&self) -> bool {
        self.url.starts_with("https:")
    }

    /// `HOST:PORT`.
    pub fn origin(&self) -> &str {
        self.url.split_once("://").map_or("", |(_, origin)| origin)
    }

    /// Whether one of the run's own processes answers its health check. Its certificate is not
    /// checked, as the authority isn't known until the first node is up.
    pub fn is_ready(&self) -> bool {
        let tls = TlsConfig::builder().unversioned_rustls_crypto_provider(crypto());
        let agent = agent(CONNECT_TIMEOUT, tls.disable_verification(true).build());
        let answer = agent.get(format!("{}/healthz", self.url)).call();
        answer.is_ok_and(|response| response.status().is_success())
    }
}

/// Endpoints as the commands take them.
pub fn urls(endpoints: &[Endpoint]) -> String {
    Vec::from_iter(endpoints.iter().map(|endpoint| endpoint.url.as_str())).join(",")
}

/// Trusts the certificate authorities in `ca_pem`, and no others.
pub fn trusting(ca_pem: Option<&[u8]>) -> TlsConfig {
    let roots = parse_pem(ca_pem.unwrap_or_default()).filter_map(|item| match item {
        Ok(PemItem::Certificate(certificate)) => Some(certificate),
        _ => None,
    });
    let tls = TlsConfig::builder().unversioned_rustls_crypto_provider(crypto());
    tls.root_certs(RootCerts::new_with_certs(&Vec::from_iter(roots))).build()
}

pub fn agent(timeout: Duration, tls: TlsConfig) -> ureq::Agent {
    // An overall timeout would cost a thread for each request.
    let config = ureq::Agent::config_builder()
        .proxy(None)
        .tls_config(tls)
        .http_status_as_error(false)
        .max_idle_connections_per_host(8)
        .max_idle_age(Duration::from_secs(4))
        .timeout_connect(Some(timeout.min(CONNECT_TIMEOUT)))
        .timeout_per_read(Some(timeout))
        .timeout_per_write(Some(timeout));
    config.build().new_agent()
}

fn crypto() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}
