//! The URLs that a device was given, and which of them to use now.

use std::time::Duration;

use cellsync_protocol::routes::rank;
use tokio::time::Instant;
use url::{Host, ParseError, Url};

use crate::Error;

/// How long hints to a URL are ignored after it has failed. It may be down, or out of this device's
/// reach alone.
const DISTRUST: Duration = Duration::from_secs(60);
/// A cut is more often the radio's doing than the node's, so only one retry in this many goes elsewhere.
const CUTS_PER_DETOUR: usize = 3;
/// The same while there is no network, which seldom concerns one URL alone. A device that happens to be
/// on a detour when its network returns needs another handshake to get home.
const UNREACHABLES_PER_DETOUR: usize = 12;
/// How often a hint has a URL probed whose trial was cut. That may have been the radio's doing, and
/// meanwhile the device stays at a node that has sent it away, as a slow one does.
const PROBES_AFTER_A_CUT: u32 = 3;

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

/// Where the cause of a failure probably lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Node,
    Cut,
    NoNetwork,
}

/// A stay at one URL. Its number only rises, so that it also tells two stays at one URL apart.
#[derive(Clone, Debug)]
pub struct Visit {
    pub url: String,
    number: usize,
}

/// A URL, and how it has fared.
#[derive(Clone, Debug, Default)]
struct Known {
    url: String,
    /// When it last failed on trial, or for more than a cut.
    failed: Option<Instant>,
    /// Whether a trial of it has been cut since it last answered.
    was_cut_on_trial: bool,
    /// How many more probes it gets, if a healthy answer would undo its failure.
    probes_left: Option<u32>,
    /// When it has asked to be tried again.
    not_before: Option<Instant>,
}

/// What has become of choosing the first URL by its rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Guess {
    Unchecked,
    /// The cloud names none of the URLs. They may be proxies, and a whole region must not stay with one.
    Baseless,
}

#[derive(Clone, Debug)]
pub struct Urls {
    all: Vec<Known>,
    visit: usize,
    /// The place of the URL that answered last, unless that has failed since for more than a cut.
    home: Option<usize>,
    /// The cuts since that answer.
    cuts: usize,
    /// Whether a hint has led here, and nothing has been answered since.
    is_on_trial: bool,
    guess: Option<Guess>,
    /// The number of a visit, and for how long its dropped requests have waited since its last reply.
    silence: (usize, Duration),
}

impl Urls {
    pub fn new(all: Vec<String>) -> Urls {
        let all = all.into_iter().map(|url| Known { url, ..Known::default() }).collect();
        let (visit, home, cuts, is_on_trial, guess, silence) = Default::default();
        Urls { all, visit, home, cuts, is_on_trial, guess, silence }
    }

    /// Begins at the URL that the cloud will name for `region`, if these are those of its nodes. That
    /// saves a handshake.
    pub fn starting_at_writer_of(mut self, region: &str) -> Urls {
        let best = (0..self.count()).max_by_key(|&place| rank(&self.all[place].url, region));
        (self.visit, self.home, self.guess) =
            (best.expect("it has a URL"), best, Some(Guess::Unchecked));
        self
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn current(&self) -> Visit {
        Visit { url: self.all[self.place()].url.clone(), number: self.visit }
    }

    /// Every URL, in the order to try them once `silent` is overdue.
    pub fn after(&self, silent: &str) -> Vec<String> {
        let mut order = self.all.clone();
        order.rotate_left(self.place());
        order.sort_by_key(|known| (known.url == silent, is_recent(known.failed)));
        order.into_iter().map(|known| known.url).collect()
    }

    pub fn answered(&mut self, visit: &Visit) {
        if visit.number == self.visit {
            let place = self.place();
            (self.home, self.cuts, self.is_on_trial) = (Some(place), 0, false);
            self.all[place].was_cut_on_trial = false;
        }
    }

    /// For how long dropped requests have waited in vain, unless the visit is over.
    pub fn silence_of(&mut self, visit: &Visit) -> Option<&mut Duration> {
        if self.silence.0 != self.visit {
            self.silence = (self.visit, Duration::ZERO);
        }
        (visit.number == self.visit).then_some(&mut self.silence.1)
    }

    /// Moves on, once for all the requests of a visit.
    pub fn failed(&mut self, visit: &Visit, fault: Fault) {
        if visit.number != self.visit {
            return;
        }
        let (place, was_cut) = (self.place(), fault != Fault::Node);
        if self.is_on_trial || !was_cut {
            let known = &mut self.all[place];
            let is_first_cut = was_cut && !std::mem::replace(&mut known.was_cut_on_trial, true);
            known.failed = Some(Instant::now());
            known.probes_left = is_first_cut.then_some(PROBES_AFTER_A_CUT);
            self.home.take_if(|home| *home == place);
        }
        if self.guess.take_if(|guess| *guess == Guess::Baseless).is_some() {
            // The next request needs a handshake anyway.
            self.home = self.home.map(|_| 0);
        }
        self.cuts += 1;
        let per_detour =
            if fault == Fault::NoNetwork { UNREACHABLES_PER_DETOUR } else { CUTS_PER_DETOUR };
        self.go_to(match self.home {
            Some(home) if self.cuts.is_multiple_of(per_detour) => {
                home + 1 + (self.cuts / per_detour - 1) % (self.count() - 1).max(1)
            }
            Some(home) => home,
            None if was_cut => place + 1,
            None => self.others_by_trust().next().unwrap_or(place),
        });
    }

    /// Notes that a URL has asked not to be tried for a while.
    pub fn rest(&mut self, visit: &Visit, pause: Duration) {
        if let Some(place) = self.place_of(&visit.url) {
            self.all[place].not_before = Some(Instant::now() + pause);
        }
    }

    /// Notes that the whole cloud has asked not to be tried for a while.
    pub fn rest_all(&mut self, pause: Duration) {
        let end = Some(Instant::now() + pause);
        self.all.iter_mut().for_each(|known| known.not_before = known.not_before.max(end));
    }

    pub fn end_rests(&mut self) {
        self.all.iter_mut().for_each(|known| known.not_before = None);
    }

    /// Goes to the next URL that isn't resting. If all are, it goes to the one whose rest ends first,
    /// and says how long that takes.
    pub fn skip_resting(&mut self) -> Duration {
        let rest = |place: &usize| {
            let not_before = self.all[place % self.count()].not_before;
            not_before.map_or(Duration::ZERO, |end| end.saturating_duration_since(Instant::now()))
        };
        if rest(&self.place()).is_zero() {
            return Duration::ZERO;
        }
        let places = [self.place()].into_iter().chain(self.others_by_trust());
        let place = places.min_by_key(rest).expect("it has a URL");
        let rest = rest(&place);
        if place != self.place() {
            self.go_to(place);
        }
        rest
    }

    /// Gives up `silent` for `url`, which has answered a copy of its request. It returns the visit
    /// that this copy counts as part of.
    pub fn replace(&mut self, silent: &Visit, url: &str) -> Visit {
        if silent.number == self.visit
            && let Some(other) = self.place_of(url).filter(|&other| other != self.place())
        {
            self.failed(silent, Fault::Node);
            self.go_to(other);
        }
        let current = self.current();
        if current.url == url { current } else { Visit { url: url.into(), ..*silent } }
    }

    /// Goes to the node that the cloud has named, if the device was given its URL. If only a probe
    /// can show whether that works, it returns the URL instead.
    pub fn follow(
        &mut self,
        hint: &str,
        has_been_healthy_since: impl Fn(&str, Instant) -> bool,
    ) -> Option<String> {
        let hinted = base_url(hint, true).ok().and_then(|url| self.place_of(&url));
        self.guess = self.guess.filter(|_| hinted.is_none()).map(|_| Guess::Baseless);
        let place = hinted.filter(|&place| place != self.place())?;
        let Known { url, failed, probes_left, .. } = &mut self.all[place];
        failed.take_if(|then| probes_left.is_some() && has_been_healthy_since(url, *then));
        if is_recent(*failed) {
            *probes_left = Some((*probes_left)?.checked_sub(1)?);
            return Some(url.clone());
        }
        self.go_to(place);
        self.is_on_trial = true;
        None
    }

    fn place(&self) -> usize {
        self.visit % self.count()
    }

    /// The places after this one, with those last that have lately failed. They may be of lost nodes.
    fn others_by_trust(&self) -> impl Iterator<Item = usize> + use<> {
        let mut others =
            Vec::from_iter((1..self.count()).map(|ahead| (self.place() + ahead) % self.count()));
        others.sort_by_key(|&place| is_recent(self.all[place].failed));
        others.into_iter()
    }

    fn place_of(&self, url: &str) -> Option<usize> {
        self.all.iter().position(|known| known.url == url)
    }

    fn go_to(&mut self, place: usize) {
        self.visit = (self.visit + 1).next_multiple_of(self.count()) + place % self.count();
        self.is_on_trial = false;
    }
}

pub fn is_recent(failed: Option<Instant>) -> bool {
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
        (0..2).for_each(|_| urls.failed(&visit, if was_cut { Fault::Cut } else { Fault::Node }));
        host(urls)
    }

    #[test]
    fn cuts_mostly_lead_back_and_yet_reach_every_url() {
        let mut urls = at_a();
        assert_eq!(String::from_iter((0..9).map(|_| fail(&mut urls, true))), "aabaacaab");
    }

    #[test]
    fn with_no_network_a_device_is_mostly_at_home_and_yet_tries_every_url() {
        let mut urls = at_a();
        let hosts = String::from_iter((0..24).map(|_| {
            urls.failed(&urls.current(), Fault::NoNetwork);
            host(&urls)
        }));
        assert_eq!(hosts.replace('a', ""), "bc");
    }

    #[test]
    fn a_guess_of_the_writer_gives_way_to_the_devices_own_order_if_the_urls_are_not_the_nodes() {
        let guess = |name: u8| at_a().starting_at_writer_of(&name.to_string());
        let guessed = (0..).map(guess).find(|urls| host(urls) == 'c').unwrap();
        for (hint, goes_to) in [("http://c", 'c'), ("http://inner", 'a')] {
            let mut urls = guessed.clone();
            urls.follow(hint, |_, _| true);
            urls.follow("http://inner", |_, _| true);
            assert_eq!((host(&urls), fail(&mut urls, true)), ('c', goes_to));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_hints_to_a_url_that_has_lately_failed_are_ignored() {
        let mut urls = at_a();
        assert_eq!(fail(&mut urls, false), 'b');
        urls.follow("http://a", |_, _| true);
        assert_eq!(host(&urls), 'b');
        urls.follow("http://c", |_, _| true);
        assert_eq!(urls.after("http://c"), ["http://b", "http://a", "http://c"]);
        tokio::time::sleep(DISTRUST).await;
        urls.follow("http://a", |_, _| true);
        assert_eq!(host(&urls), 'a');
    }

    #[tokio::test(start_paused = true)]
    async fn a_url_whose_trial_was_cut_once_is_tried_again_if_it_answers_a_probe() {
        let mut urls = at_a();
        urls.follow("http://b", |_, _| false);
        assert_eq!(fail(&mut urls, true), 'a');
        assert_eq!((0..9).filter_map(|_| urls.follow("http://b", |_, _| false)).count(), 3);
        assert_eq!((urls.follow("http://b", |_, _| true), host(&urls)), (None, 'b'));
        assert_eq!(fail(&mut urls, true), 'a');
        assert_eq!((urls.follow("http://b", |_, _| true), host(&urls)), (None, 'a'));
    }

    #[tokio::test(start_paused = true)]
    async fn a_url_that_asks_for_a_rest_is_skipped_until_all_have() {
        let mut urls = at_a();
        for (seconds, next) in [(600, ('b', 0)), (20, ('c', 0)), (90, ('b', 20))] {
            urls.rest(&urls.current(), Duration::from_secs(seconds));
            let rest = urls.skip_resting();
            assert_eq!((host(&urls), rest.as_secs()), next);
        }
    }

    #[test]
    fn a_device_that_is_turned_away_passes_over_the_node_that_it_has_lost() {
        for is_asked_to_rest in [false, true] {
            let mut urls = at_a();
            urls.replace(&urls.current(), "http://c");
            if is_asked_to_rest {
                urls.rest(&urls.current(), DISTRUST);
                urls.skip_resting();
            } else {
                fail(&mut urls, false);
            }
            assert_eq!(host(&urls), 'b');
        }
    }

    #[test]
    fn the_first_copy_to_be_answered_decides_where_the_device_goes() {
        let mut urls = at_a();
        let silent = urls.current();
        urls.replace(&silent, "http://c");
        let late = urls.replace(&silent, "http://b");
        urls.failed(&late, Fault::Node);
        assert_eq!(host(&urls), 'c');
    }
}
