//! The URLs that a device was given, and which of them to use now.

use std::time::Duration;

use tokio::time::Instant;
use url::{Host, ParseError, Url};

use crate::Error;

/// How long hints to a URL are ignored after it has failed. It may be down, or out of this device's
/// reach alone.
const DISTRUST: Duration = Duration::from_secs(60);
/// A cut is more often the radio's doing than the node's, so only one retry in this many goes elsewhere.
const CUTS_PER_DETOUR: usize = 3;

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

/// A stay at one URL. Its number only rises, so that it also tells two stays at one URL apart.
#[derive(Clone, Debug)]
pub struct Visit {
    pub url: String,
    number: usize,
}

#[derive(Clone, Debug)]
pub struct Urls {
    /// Each with when it last failed for more than a cut.
    all: Vec<(String, Option<Instant>)>,
    visit: usize,
    /// The place of the URL that answered last, unless that has failed since for more than a cut.
    home: Option<usize>,
    /// The cuts since that answer.
    cuts: usize,
    /// Whether a hint has led here, and nothing has been answered since.
    is_on_trial: bool,
}

impl Urls {
    pub fn new(all: Vec<String>) -> Urls {
        let all = all.into_iter().map(|url| (url, None)).collect();
        Urls { all, visit: 0, home: None, cuts: 0, is_on_trial: false }
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn current(&self) -> Visit {
        Visit { url: self.all[self.place()].0.clone(), number: self.visit }
    }

    /// Every URL, in the order to try them once `silent` is overdue.
    pub fn after(&self, silent: &str) -> Vec<String> {
        let mut order = self.all.clone();
        order.rotate_left(self.place());
        order.sort_by_key(|(url, failed)| (url == silent, is_recent(*failed)));
        order.into_iter().map(|(url, _)| url).collect()
    }

    pub fn answered(&mut self, visit: &Visit) {
        if visit.number == self.visit {
            (self.home, self.cuts, self.is_on_trial) = (Some(self.place()), 0, false);
        }
    }

    /// Moves on, once for all the requests of a visit.
    pub fn failed(&mut self, visit: &Visit, was_cut: bool) {
        if visit.number != self.visit {
            return;
        }
        let place = self.place();
        if self.is_on_trial || !was_cut {
            self.all[place].1 = Some(Instant::now());
            self.home.take_if(|home| *home == place);
        }
        self.cuts += 1;
        self.go_to(match self.home {
            Some(home) if self.cuts.is_multiple_of(CUTS_PER_DETOUR) => {
                home + 1 + (self.cuts / CUTS_PER_DETOUR - 1) % (self.count() - 1).max(1)
            }
            Some(home) => home,
            None => place + 1,
        });
    }

    /// Gives up `silent` for `url`, which has answered a copy of its request. It returns the visit
    /// that this copy counts as part of.
    pub fn replace(&mut self, silent: &Visit, url: &str) -> Visit {
        if silent.number == self.visit
            && let Some(other) = self.place_of(url).filter(|&other| other != self.place())
        {
            self.failed(silent, false);
            self.go_to(other);
        }
        let current = self.current();
        if current.url == url { current } else { Visit { url: url.into(), ..*silent } }
    }

    /// Goes to the node that the cloud has named, if the device was given its URL.
    pub fn follow(&mut self, hint: &str) {
        let hinted = base_url(hint, true).ok().and_then(|url| self.place_of(&url));
        if let Some(place) = hinted.filter(|&at| at != self.place() && !is_recent(self.all[at].1)) {
            self.go_to(place);
            self.is_on_trial = true;
        }
    }

    fn place(&self) -> usize {
        self.visit % self.count()
    }

    fn place_of(&self, url: &str) -> Option<usize> {
        self.all.iter().position(|(known, _)| known == url)
    }

    fn go_to(&mut self, place: usize) {
        self.visit = (self.visit + 1).next_multiple_of(self.count()) + place % self.count();
        self.is_on_trial = false;
    }
}

fn is_recent(failed: Option<Instant>) -> bool {
    failed.is_some_and(|then| then.elapsed() < DISTRUST)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at_a() -> Urls {
        let mut urls = Urls::new(["http://a", "http://b", "http://c"].map(String::from).into());
        urls.answered(&urls.current());
        urls
    }

    fn host(urls: &Urls) -> char {
        urls.current().url.pop().unwrap()
    }

    fn fail(urls: &mut Urls, was_cut: bool) -> char {
        let visit = urls.current();
        // Two requests were under way.
        (0..2).for_each(|_| urls.failed(&visit, was_cut));
        host(urls)
    }

    #[test]
    fn cuts_mostly_lead_back_and_yet_reach_every_url() {
        let mut urls = at_a();
        assert_eq!(String::from_iter((0..9).map(|_| fail(&mut urls, true))), "aabaacaab");
    }

    #[tokio::test(start_paused = true)]
    async fn only_hints_to_a_url_that_has_lately_failed_are_ignored() {
        let mut urls = at_a();
        assert_eq!(fail(&mut urls, false), 'b');
        urls.follow("http://a");
        assert_eq!(host(&urls), 'b');
        urls.follow("http://c");
        assert_eq!(urls.after("http://c"), ["http://b", "http://a", "http://c"]);
        tokio::time::sleep(DISTRUST).await;
        urls.follow("http://a");
        assert_eq!(host(&urls), 'a');
    }

    #[test]
    fn the_first_copy_to_be_answered_decides_where_the_device_goes() {
        let mut urls = at_a();
        let silent = urls.current();
        urls.replace(&silent, "http://c");
        let late = urls.replace(&silent, "http://b");
        urls.failed(&late, false);
        assert_eq!(host(&urls), 'c');
    }
}
