//! The URLs that a device was given, and which of them to use now.

use std::time::Duration;

use tokio::time::Instant;
use url::{Host, ParseError, Url};

use crate::Error;

/// How long hints are ignored after one has led to a URL that fails. It may be down, or out of
/// this device's reach alone.
const DISTRUST: Duration = Duration::from_secs(60);

/// Checks a cloud's URL, and returns it without a closing slash.
pub fn base_url(text: &str, allow_http: bool) -> Result<String, Error> {
    let invalid = |why: &str| Error::Invalid(format!("the cloud's URL {text:?} {why}"));
    let schemeless = || invalid("must start with https:// or http://");
    let url = Url::parse(text.trim()).map_err(|error| match error {
        ParseError::RelativeUrlWithoutBase => schemeless(),
        error => invalid(&format!("is malformed: {error}")),
    })?;
    let is_loopback = match url.host() {
        Some(Host::Domain(name)) => name == "localhost",
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        None => false,
    };
    match url.scheme() {
        _ if url.query().is_some() || url.fragment().is_some() || !url.username().is_empty() => {
            Err(invalid("may have only a host, a port and a path"))
        }
        "http" if !is_loopback && !allow_http => {
            Err(invalid("would show the token to the network: use https://, or allow plain HTTP"))
        }
        "http" | "https" => Ok(url.as_str().trim_end_matches('/').to_owned()),
        _ => Err(schemeless()),
    }
}

#[derive(Clone, Debug)]
pub struct Urls {
    all: Vec<String>,
    /// It only rises, so that it also tells two visits to one URL apart.
    visit: usize,
    /// Whether a hint has led here, and nothing has been answered since.
    is_on_trial: bool,
    distrusted_at: Option<Instant>,
}

impl Urls {
    pub fn new(all: Vec<String>, first: usize) -> Urls {
        Urls { all, visit: first, is_on_trial: false, distrusted_at: None }
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    /// The URL to use, and the number of this visit to it.
    pub fn current(&self) -> (String, usize) {
        (self.of(self.visit), self.visit)
    }

    pub fn of(&self, visit: usize) -> String {
        self.all[visit % self.all.len()].clone()
    }

    pub fn answered(&mut self, visit: usize) {
        self.is_on_trial &= visit != self.visit;
    }

    /// Moves on, once for all the requests of a visit. A cut is more often the radio's doing than
    /// the node's, so a hint may lead back.
    pub fn failed(&mut self, visit: usize, was_cut: bool) {
        if visit == self.visit {
            if std::mem::take(&mut self.is_on_trial) || !was_cut {
                self.distrusted_at = Some(Instant::now());
            }
            self.visit += 1;
        }
    }

    /// Goes to the node that the cloud has named, if the device was given its URL.
    pub fn follow(&mut self, hint: &str) {
        let (count, hint) = (self.all.len(), base_url(hint, true).ok());
        let is_hinted =
            |steps: &usize| Some(&self.all[(self.visit + steps) % count]) == hint.as_ref();
        if self.distrusted_at.is_none_or(|then| then.elapsed() >= DISTRUST)
            && let Some(steps @ 1..) = (0..count).find(is_hinted)
        {
            (self.visit, self.is_on_trial) = (self.visit + steps, true);
        }
    }
}
