//! HTTP clients that carry a key.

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
        .connect_timeout(Duration::from_secs(5));
    Ok(match ca_pem {
        Some(pem) => builder.tls_certs_only(reqwest::Certificate::from_pem_bundle(pem)?),
        None => builder,
    })
}
