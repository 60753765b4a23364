//! HTTP clients that carry a key.

mod names;

use std::error::Error;
use std::time::Duration;

/// Starts a client of HTTP/1.1 that follows no redirect.
pub fn http_client(ca_pem: Option<&[u8]>) -> reqwest::Result<reqwest::ClientBuilder> {
    // Large bodies on one HTTP/2 connection would hold up each other.
    Ok(client_builder(ca_pem)?.http1_only())
}

/// Starts a client that follows no redirect, so that a key goes only where it was meant to.
pub fn client_builder(ca_pem: Option<&[u8]>) -> reqwest::Result<reqwest::ClientBuilder> {
    let builder = reqwest::Client::builder()
        .redirect(reqwest::redirect::Policy::none())
        .dns_resolver(names::Resolver)
        .connect_timeout(Duration::from_secs(5));
    Ok(match ca_pem {
        Some(pem) => builder.tls_certs_only(reqwest::Certificate::from_pem_bundle(pem)?),
        None => builder,
    })
}

/// Has `build` make a client that trusts `ca_pem`, or else the system's authorities. A machine may
/// have none, and a client that `needs_tls` for nothing then trusts nobody. An error names the cause.
pub fn with_authorities<T>(
    ca_pem: Option<&[u8]>,
    needs_tls: bool,
    build: impl Fn(Option<&[u8]>) -> reqwest::Result<T>,
) -> Result<T, String> {
    let outcome = match build(ca_pem) {
        Err(_) if ca_pem.is_none() && !needs_tls => build(Some(&[])),
        outcome => outcome,
    };
    outcome.map_err(|error| {
        let cause = error.source().unwrap_or(&error);
        match ca_pem {
            Some(_) => format!("cannot use the certificate authority: {cause}"),
            None => format!(
                "cannot use this machine's certificates ({cause}): install the package \
                 ca-certificates, or name a file of them in SSL_CERT_FILE"
            ),
        }
    })
}
