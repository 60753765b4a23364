//! The real network.

mod sessions;

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use cellsync_protocol::routes::TLS_RECORD_BYTES;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use reqwest::Client;
use reqwest::redirect::Policy;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::time_provider::{DefaultTimeProvider, TimeProvider};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};

use crate::failure::{DROPPED_HANDSHAKE, REFUSED_HANDSHAKE};
use crate::{Body, Error, Transport, UploadPieces};
use sessions::{Chains, Sessions};

/// The start of 2026, in seconds since 1970. A clock that shows an earlier time is wrong.
const EARLIEST_TIME: Duration = Duration::from_secs(1_767_225_600);

/// HTTP and HTTPS over the machine's network.
#[derive(Debug)]
pub struct HttpTransport {
    /// Shared by every client, so that new connections resume TLS sessions.
    tls: ClientConfig,
    /// It owns the idle connections. It is made when first needed, and after a `reconnect`.
    client: Mutex<Option<Client>>,
}

impl HttpTransport {
    /// A client that trusts the PEM `ca_certificate` if given, or else the system's.
    pub fn new(ca_certificate: Option<&[u8]>) -> Result<HttpTransport, Error> {
        let unusable = |cause| Error::Invalid(format!("the CA certificate is unusable: {cause}"));
        let verifier = Verifier::new(ca_certificate).map_err(unusable)?;
        let tls = tls_config(verifier, Arc::new(DefaultTimeProvider));
        Ok(HttpTransport { tls, client: Mutex::default() })
    }

    fn client(&self) -> reqwest::Result<Client> {
        let mut current = self.client.lock();
        if let Some(client) = &*current {
            return Ok(client.clone());
        }
        // The token must reach only the URLs that the device was given. HTTP/2 would keep a
        // connection after a request on it has stalled, and send every retry the same dead way.
        let client = Client::builder().redirect(Policy::none()).no_proxy().http1_only();
        // TCP's probes would cost more than the held polls, which have their own.
        let client =
            client.tcp_keepalive(None).tcp_keepalive_interval(None).tcp_keepalive_retries(None);
        Ok(current.insert(client.tls_backend_preconfigured(self.tls.clone()).build()?).clone())
    }

    async fn exchange(
        &self,
        request: http::Request<reqwest::Body>,
    ) -> io::Result<http::Response<Body>> {
        let (client, request) = (self.client().map_err(cut)?, request.try_into().map_err(cut)?);
        let reply = client.execute(request).await.map_err(cut)?;
        let (status, headers) = (reply.status(), reply.headers().clone());
        let mut reply = http::Response::new(reply.bytes_stream().map_err(cut).boxed());
        (*reply.status_mut(), *reply.headers_mut()) = (status, headers);
        Ok(reply)
    }
}

#[async_trait::async_trait]
impl Transport for HttpTransport {
    async fn send(&self, request: http::Request<Bytes>) -> io::Result<http::Response<Body>> {
        self.exchange(request.map(Into::into)).await
    }

    async fn send_stream(
        &self,
        request: http::Request<UploadPieces>,
    ) -> io::Result<http::Response<Body>> {
        let to_wire = |pieces: UploadPieces| pieces.map(|piece| io::Result::Ok(piece.to_wire()));
        self.exchange(request.map(to_wire).map(reqwest::Body::wrap_stream)).await
    }

    fn close_idle(&self) {
        self.reconnect();
    }

    fn reconnect(&self) {
        *self.client.lock() = None;
    }
}

fn tls_config(verifier: Verifier, clock: Arc<dyn TimeProvider>) -> ClientConfig {
    let builder = ClientConfig::builder_with_details(verifier.crypto.clone(), clock.clone());
    let sessions = Arc::new(Sessions::new(verifier, clock));
    let mut tls = builder
        .with_safe_default_protocol_versions()
        .expect("the default provider supports them")
        .dangerous()
        .with_custom_certificate_verifier(sessions.verifier.clone())
        .with_no_client_auth();
    tls.resumption = Resumption::store(sessions);
    tls.max_fragment_size = Some(TLS_RECORD_BYTES);
    // A busy node of 0.4.0 makes clients that name no protocol wait.
    tls.alpn_protocols = vec![b"http/1.1".into()];
    tls
}

/// An error with its causes, since the last of them is the one that says something.
fn cut(error: reqwest::Error) -> io::Error {
    let is_connecting = error.is_connect();
    let error: &(dyn std::error::Error + 'static) = &error.without_url();
    let chain = std::iter::successors(Some(error), |error| error.source());
    let message = chain.clone().map(ToString::to_string).collect::<Vec<_>>().join(": ");
    let kind = chain.filter(|_| is_connecting).find_map(kind_of_failed_connection);
    io::Error::new(kind.unwrap_or(io::ErrorKind::Other), message)
}

fn kind_of_failed_connection(error: &(dyn std::error::Error + 'static)) -> Option<io::ErrorKind> {
    use io::ErrorKind::*;
    let Some(error) = error.downcast_ref::<io::Error>() else {
        return error.is::<rustls::Error>().then_some(REFUSED_HANDSHAKE);
    };
    match error.kind() {
        UnexpectedEof | ConnectionReset | BrokenPipe => Some(DROPPED_HANDSHAKE),
        kind @ (NetworkDown | NetworkUnreachable) => Some(kind),
        // The source of an `io::Error` skips the error that it wraps.
        _ => kind_of_failed_connection(error.get_ref()?),
    }
}

/// The usual checks of a certificate, for a device whose clock may be behind.
///
/// A flat battery resets a tablet's clock, and a network with no time server never sets it again.
/// So a chain is checked at the latest of three times: the clock's, [`EARLIEST_TIME`], and the start
/// of its own validity, which a trusted authority has vouched for. Its signatures, names and expiry
/// are checked as ever.
#[derive(Debug)]
struct Verifier {
    crypto: Arc<CryptoProvider>,
    /// The system's certificates are slow to load, so that waits for the first handshake.
    trusted: OnceLock<Arc<dyn ServerCertVerifier>>,
    accepted: Chains,
}

impl Verifier {
    fn new(ca_certificate: Option<&[u8]>) -> Result<Verifier, Box<dyn std::error::Error>> {
        let crypto = Arc::new(aws_lc_rs::default_provider());
        let Some(pem) = ca_certificate else {
            return Ok(Verifier { crypto, trusted: OnceLock::new(), accepted: Chains::default() });
        };
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(pem) {
            roots.add(certificate?)?;
        }
        if roots.is_empty() {
            return Err("it holds no PEM certificate".into());
        }
        let trusted: Arc<dyn ServerCertVerifier> =
            WebPkiServerVerifier::builder_with_provider(roots.into(), crypto.clone()).build()?;
        Ok(Verifier { crypto, trusted: trusted.into(), accepted: Chains::default() })
    }

    fn trusted(&self) -> Result<&dyn ServerCertVerifier, rustls::Error> {
        if let Some(trusted) = self.trusted.get() {
            return Ok(&**trusted);
        }
        let system = rustls_platform_verifier::Verifier::new(self.crypto.clone())?;
        Ok(&**self.trusted.get_or_init(|| Arc::new(system)))
    }

    fn check(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let (trusted, now) = (self.trusted()?, now.max(UnixTime::since_unix_epoch(EARLIEST_TIME)));
        let check_at =
            |time| trusted.verify_server_cert(end_entity, intermediates, name, ocsp, time);
        // The verifiers of Windows and iOS don't say that a certificate is not yet valid.
        let starts = intermediates.iter().chain([end_entity]).filter_map(start_of_validity);
        let later: BTreeSet<_> = starts.filter(|&start| start > now).collect();
        later.into_iter().fold(check_at(now), |outcome, start| outcome.or_else(|_| check_at(start)))
    }
}

fn start_of_validity(certificate: &CertificateDer<'_>) -> Option<UnixTime> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate).ok()?;
    let seconds = certificate.validity().not_before.timestamp().try_into().ok()?;
    Some(UnixTime::since_unix_epoch(Duration::from_secs(seconds)))
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let verified = self.check(end_entity, intermediates, name, ocsp, now)?;
        self.accepted.add(name, end_entity, intermediates);
        Ok(verified)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(
            message,
            certificate,
            signed,
            &self.crypto.signature_verification_algorithms,
        )
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(
            message,
            certificate,
            signed,
            &self.crypto.signature_verification_algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.crypto.signature_verification_algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{
        BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair, date_time_ymd,
    };

    use super::*;

    pub(super) fn authority() -> CertifiedIssuer<'static, KeyPair> {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap()
    }

    /// Whether a device that trusts `trusted` accepts, in `year`, a certificate from `issuer`.
    fn accepts(
        trusted: &CertifiedIssuer<'_, KeyPair>,
        issuer: &CertifiedIssuer<'_, KeyPair>,
        (name, from, to): (&str, i32, i32),
        year: i32,
    ) -> bool {
        let mut params = CertificateParams::new([name.to_owned()]).unwrap();
        (params.not_before, params.not_after) =
            (date_time_ymd(from, 1, 2), date_time_ymd(to, 1, 2));
        let certificate = params.signed_by(&KeyPair::generate().unwrap(), issuer).unwrap();
        let now = Duration::from_secs(date_time_ymd(year, 6, 1).unix_timestamp() as u64);
        let (now, name) = (UnixTime::since_unix_epoch(now), "cloud".try_into().unwrap());
        let accepts =
            |it: &Verifier| it.verify_server_cert(certificate.der(), &[], &name, &[], now).is_ok();
        let mut verifier = Verifier::new(Some(trusted.pem().as_bytes())).unwrap();
        let is_accepted = accepts(&verifier);
        let terse: Arc<dyn ServerCertVerifier> = Arc::new(Terse(verifier.trusted.take().unwrap()));
        verifier.trusted = terse.into();
        assert_eq!(accepts(&verifier), is_accepted, "the system's verifier makes a difference");
        is_accepted
    }

    /// Like the verifiers of Windows and iOS, it doesn't say that a certificate is not yet valid.
    #[derive(Debug)]
    struct Terse(Arc<dyn ServerCertVerifier>);

    impl ServerCertVerifier for Terse {
        fn verify_server_cert(
            &self,
            own: &CertificateDer<'_>,
            intermediates: &[CertificateDer<'_>],
            name: &ServerName<'_>,
            ocsp: &[u8],
            now: UnixTime,
        ) -> Result<ServerCertVerified, rustls::Error> {
            let outcome = self.0.verify_server_cert(own, intermediates, name, ocsp, now);
            outcome.map_err(|_| rustls::CertificateError::Expired.into())
        }

        fn verify_tls12_signature(
            &self,
            message: &[u8],
            own: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            self.0.verify_tls12_signature(message, own, signed)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            own: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            self.0.verify_tls13_signature(message, own, signed)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.0.supported_verify_schemes()
        }
    }

    #[test]
    fn a_clock_that_is_behind_accepts_a_current_certificate() {
        let ca = authority();
        for year in [1970, 2015, 2029, 2030] {
            assert!(accepts(&ca, &ca, ("cloud", 1975, 4096), year));
            assert!(accepts(&ca, &ca, ("cloud", 2030, 2031), year));
        }
    }

    #[test]
    fn no_clock_excuses_a_stranger_another_name_or_a_certificate_known_to_have_expired() {
        let ca = authority();
        for year in [1970, 2020, 2030] {
            assert!(!accepts(&ca, &authority(), ("cloud", 2030, 2031), year));
            assert!(!accepts(&ca, &ca, ("other", 2030, 2031), year));
            assert!(!accepts(&ca, &ca, ("cloud", 2020, 2021), year));
        }
        assert!(!accepts(&ca, &ca, ("cloud", 2030, 2031), 2031));
    }
}
