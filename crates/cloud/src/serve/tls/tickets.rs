//! Session tickets, by which a tablet resumes TLS on any node and after any restart.
//!
//! Their key is derived from a private key that lets its holder pose as a node anyway, so it needs no
//! storage and adds no secret. TLS 1.3 makes a new key exchange at each resumption, so the key
//! opens no recorded traffic. With a ticket of TLS 1.2 it would, and those sessions get none.
//! See journal/tls-under-overload.md.

use std::fmt;
use std::time::Duration;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use cellsync_host::Host;
use rustls::server::ProducesTickets;
use rustls::{ProtocolVersion, ServerConnection};

/// The longest that TLS 1.3 allows. A tablet may be offline for days.
const LIFETIME: Duration = Duration::from_hours(7 * 24);
/// rustls doesn't tell a ticket's maker the version, but it copies these bytes into the session.
/// No host name, which a client could put there, has them.
const ALLOWED: &[u8; 12] = b"\xff\x00tls 1.3\x00\xff\x00";
/// A ticket starts with the second of its issue, and then random bytes.
const HEAD_BYTES: usize = 8 + 16;

/// Lets a connection have tickets if its version keeps past traffic secret in spite of them.
pub(in crate::serve) fn allow_ticket(connection: &mut ServerConnection) {
    if connection.protocol_version() == Some(ProtocolVersion::TLSv1_3) {
        connection.set_resumption_data(ALLOWED);
    }
}

pub(super) struct Tickets {
    key: [u8; 32],
    host: Host,
}

impl Tickets {
    pub fn new(shared_secret: &[u8], host: Host) -> Tickets {
        Tickets { key: blake3::derive_key("cellsync TLS session tickets 1", shared_secret), host }
    }

    /// Each ticket has a key of its own, which covers its head. So one nonce does for all.
    fn cipher(&self, head: &[u8]) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_256_GCM, blake3::keyed_hash(&self.key, head).as_bytes());
        let nonce = Nonce::assume_unique_for_key([0; NONCE_LEN]);
        (LessSafeKey::new(key.expect("a hash is as long as a key")), nonce)
    }

    fn now_s(&self) -> u64 {
        self.host.clock.unix_ms() / 1000
    }
}

impl ProducesTickets for Tickets {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        LIFETIME.as_secs() as u32
    }

    fn encrypt(&self, session: &[u8]) -> Option<Vec<u8>> {
        session.windows(ALLOWED.len()).find(|bytes| bytes == ALLOWED)?;
        let head = [&self.now_s().to_le_bytes()[..], &self.host.random::<16>()].concat();
        let ((key, nonce), mut sealed) = (self.cipher(&head), session.to_vec());
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut sealed).ok()?;
        Some([head, sealed].concat())
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        let (head, sealed) = ticket.split_at_checked(HEAD_BYTES)?;
        let issued_s = u64::from_le_bytes(*head.first_chunk()?);
        // Another node's calendar may be ahead.
        if self.now_s().abs_diff(issued_s) > LIFETIME.as_secs() {
            return None;
        }
        let ((key, nonce), mut sealed) = (self.cipher(head), sealed.to_vec());
        Some(key.open_in_place(nonce, Aad::empty(), &mut sealed).ok()?.to_vec())
    }
}

impl fmt::Debug for Tickets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Tickets").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use cellsync_host::MemoryDisk;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_ticket_opens_only_unchanged_under_its_own_secret_and_for_a_week() {
        let host = Host::simulated(MemoryDisk::new(1), 1);
        let tickets = |secret: &[u8]| Tickets::new(secret, host.clone());
        let session = [b"keys", &ALLOWED[..]].concat();
        let ticket = tickets(b"ours").encrypt(&session).unwrap();
        assert_ne!(tickets(b"ours").encrypt(&session).unwrap(), ticket);
        assert_eq!(tickets(b"other").decrypt(&ticket), None);
        for at in 0..ticket.len() {
            let mut changed = ticket.clone();
            changed[at] ^= 1;
            assert_eq!(tickets(b"ours").decrypt(&changed), None);
            assert_eq!(tickets(b"ours").decrypt(&ticket[..at]), None);
        }
        tokio::time::sleep(LIFETIME).await;
        assert_eq!(tickets(b"ours").decrypt(&ticket), Some(session));
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert_eq!(tickets(b"ours").decrypt(&ticket), None);
    }
}
