//! TLS sessions that last no longer than the certificates that they began with.
//!
//! A resumed handshake shows no certificate, and earns new tickets. So the chains that a server has
//! shown are checked again before one of its sessions is offered. That costs the server nothing.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rustls::NamedGroup;
use rustls::client::{
    ClientSessionMemoryCache, ClientSessionStore, Tls12ClientSessionValue, Tls13ClientSessionValue,
};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::time_provider::TimeProvider;

use super::Verifier;

/// As rustls keeps by default.
const MOST_SESSIONS: usize = 256;

/// A server's own certificate, and then the intermediates.
type Chain = Vec<CertificateDer<'static>>;

/// The chains that each server's sessions may rest on. Nodes behind one name may have several.
#[derive(Debug, Default)]
pub(super) struct Chains(Mutex<HashMap<ServerName<'static>, Vec<Chain>>>);

impl Chains {
    pub fn add(&self, name: &ServerName, own: &CertificateDer, intermediates: &[CertificateDer]) {
        let mut chain = vec![own.clone().into_owned()];
        chain.extend(intermediates.iter().map(|certificate| certificate.clone().into_owned()));
        let mut by_name = self.0.lock();
        let chains = by_name.entry(name.to_owned()).or_default();
        if !chains.contains(&chain) {
            chains.push(chain);
        }
    }
}

#[derive(Debug)]
pub(super) struct Sessions {
    pub verifier: Arc<Verifier>,
    clock: Arc<dyn TimeProvider>,
    cache: ClientSessionMemoryCache,
}

impl Sessions {
    pub fn new(verifier: Verifier, clock: Arc<dyn TimeProvider>) -> Sessions {
        let cache = ClientSessionMemoryCache::new(MOST_SESSIONS);
        Sessions { verifier: Arc::new(verifier), clock, cache }
    }

    /// Drops a server's sessions, unless a full handshake would accept all of its chains now.
    fn drop_untrusted(&self, name: &ServerName<'static>) {
        let accepted = &self.verifier.accepted.0;
        let is_trusted = |chain: &Chain| {
            let check = |now| self.verifier.check(&chain[0], &chain[1..], name, &[], now).is_ok();
            self.clock.current_time().is_some_and(check)
        };
        let chains = accepted.lock().get(name).cloned();
        if !chains.is_some_and(|chains| chains.iter().all(is_trusted)) {
            self.cache.remove_tls12_session(name);
            while self.cache.take_tls13_ticket(name).is_some() {}
            accepted.lock().remove(name);
        }
    }
}

impl ClientSessionStore for Sessions {
    fn set_kx_hint(&self, name: ServerName<'static>, group: NamedGroup) {
        self.cache.set_kx_hint(name, group);
    }

    fn kx_hint(&self, name: &ServerName<'_>) -> Option<NamedGroup> {
        self.cache.kx_hint(name)
    }

    fn set_tls12_session(&self, name: ServerName<'static>, session: Tls12ClientSessionValue) {
        self.cache.set_tls12_session(name, session);
    }

    fn tls12_session(&self, name: &ServerName<'_>) -> Option<Tls12ClientSessionValue> {
        self.drop_untrusted(&name.to_owned());
        self.cache.tls12_session(name)
    }

    fn remove_tls12_session(&self, name: &ServerName<'static>) {
        self.cache.remove_tls12_session(name);
    }

    fn insert_tls13_ticket(&self, name: ServerName<'static>, ticket: Tls13ClientSessionValue) {
        self.cache.insert_tls13_ticket(name, ticket);
    }

    fn take_tls13_ticket(&self, name: &ServerName<'static>) -> Option<Tls13ClientSessionValue> {
        self.drop_untrusted(name);
        self.cache.take_tls13_ticket(name)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rcgen::{CertificateParams, KeyPair, date_time_ymd};
    use rustls::pki_types::{PrivateKeyDer, UnixTime};
    use rustls::{ClientConnection, Connection, HandshakeKind, ServerConfig, ServerConnection};

    use super::super::tests::authority;
    use super::super::tls_config;
    use super::*;

    #[derive(Debug)]
    struct Clock(Mutex<u64>);

    impl TimeProvider for Clock {
        fn current_time(&self) -> Option<UnixTime> {
            Some(UnixTime::since_unix_epoch(Duration::from_secs(*self.0.lock())))
        }
    }

    fn pass(from: &mut Connection, to: &mut Connection) -> Result<(), rustls::Error> {
        let mut sent = Vec::new();
        from.write_tls(&mut sent).unwrap();
        let mut unread = &sent[..];
        while !unread.is_empty() {
            to.read_tls(&mut unread).unwrap();
            to.process_new_packets()?;
        }
        Ok(())
    }

    #[test]
    fn a_session_is_resumed_only_until_its_certificate_expires() {
        for version in rustls::ALL_VERSIONS {
            let (ca, key) = (authority(), KeyPair::generate().unwrap());
            let mut params = CertificateParams::new(["cloud".to_owned()]).unwrap();
            params.not_after = date_time_ymd(2031, 1, 1);
            let chain = vec![params.signed_by(&key, &ca).unwrap().der().clone()];
            let verifier = Verifier::new(Some(ca.pem().as_bytes())).unwrap();
            let node = ServerConfig::builder_with_provider(verifier.crypto.clone())
                .with_protocol_versions(&[version])
                .unwrap()
                .with_no_client_auth()
                .with_single_cert(chain, PrivateKeyDer::Pkcs8(key.serialize_der().into()));
            let clock = Arc::new(Clock(Mutex::new(params.not_after.unix_timestamp() as u64 - 5)));
            let (tablet, node) =
                (Arc::new(tls_config(verifier, clock.clone())), Arc::new(node.unwrap()));
            let connect = || {
                let name = "cloud".try_into().unwrap();
                let mut near = Connection::from(ClientConnection::new(tablet.clone(), name)?);
                let mut far = Connection::from(ServerConnection::new(node.clone())?);
                while near.wants_write() || far.wants_write() {
                    pass(&mut near, &mut far)?;
                    pass(&mut far, &mut near)?;
                }
                Ok(near.handshake_kind().unwrap())
            };
            assert_eq!(connect(), Ok(HandshakeKind::Full));
            assert_eq!(connect(), Ok(HandshakeKind::Resumed));
            *clock.0.lock() += 10;
            for _ in 0..3 {
                assert!(matches!(connect(), Err(rustls::Error::InvalidCertificate(_))));
            }
        }
    }
}
