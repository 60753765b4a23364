//! A step ends though a caching proxy has damaged copies, and every read is cut.

use std::sync::atomic::AtomicUsize;

use cellsync_protocol::{Digest, Resource};
use cellsync_replica::Sink;
use futures::FutureExt;

use super::*;

const CUT_AFTER: usize = 300;

#[derive(Clone, Copy, Debug)]
enum Damage {
    None,
    /// No reply ever comes.
    Silent,
    FlipAt(usize),
    /// The copy has lost its end. A read past it is cut, or else refused.
    Short {
        is_refused: bool,
    },
}

struct Proxy<'a> {
    origin: &'a Origin,
    damage: Damage,
    cached_reads: AtomicUsize,
    direct_reads: AtomicUsize,
}

fn send(rest: &[u8], is_whole: bool, sink: &mut Sink<'_>) -> Result<()> {
    sink(&rest[..rest.len().min(CUT_AFTER)])?;
    if is_whole && rest.len() <= CUT_AFTER { Ok(()) } else { Err(Error::Source("cut".into())) }
}

impl Proxy<'_> {
    async fn whole(&self, resource: &Resource) -> Result<Vec<u8>> {
        let mut whole = Vec::new();
        let mut keep = |bytes: &[u8]| {
            whole.extend(bytes);
            Ok(())
        };
        self.origin.read(resource, 0, &mut keep).await?;
        Ok(whole)
    }
}

#[async_trait::async_trait]
impl Source for Proxy<'_> {
    async fn read(&self, resource: &Resource, offset: u64, sink: &mut Sink<'_>) -> Result<()> {
        if matches!(resource, Resource::Pack(_) | Resource::Records { .. }) {
            self.direct_reads.fetch_add(1, Relaxed);
        }
        send(self.whole(resource).await?.get(offset as usize..).ok_or(Error::Gone)?, true, sink)
    }

    async fn read_cacheable(
        &self,
        _: Digest,
        resource: &Resource,
        offset: u64,
        sink: &mut Sink<'_>,
    ) -> Result<()> {
        assert!(self.cached_reads.fetch_add(1, Relaxed) < 500, "{:?} never ends", self.damage);
        let mut copy = self.whole(resource).await?;
        let len = copy.len();
        match self.damage {
            Damage::None => {}
            Damage::Silent => std::future::pending().await,
            Damage::FlipAt(at) => copy[at % len] ^= 1,
            Damage::Short { .. } => copy.truncate(len / 2),
        }
        let is_whole = !matches!(self.damage, Damage::Short { is_refused: false });
        match copy.get(offset as usize..).unwrap_or_default() {
            [] if is_whole => Err(Error::Gone),
            rest => send(rest, is_whole, sink),
        }
    }
}

#[test]
fn a_damaged_copy_of_a_pack_or_of_records_is_fetched_past_the_cache() {
    let flips = (0..12).chain([700, 2000]).map(Damage::FlipAt);
    let ends = [true, false].map(|is_refused| Damage::Short { is_refused });
    for damage in flips.chain(ends).chain([Damage::None]) {
        let (mut origin, mut replica) = (Origin::new(0..60), open(&MemoryDisk::new(1)));
        let mut step = origin.comparison();
        for added in [60..120, 0..0] {
            let (cached_reads, direct_reads) = Default::default();
            let proxy = Proxy { origin: &origin, damage, cached_reads, direct_reads };
            take(&mut replica, step, &proxy).unwrap();
            assert_holds(&replica, &origin);
            assert!(proxy.cached_reads.into_inner() > 0, "the cache went unused");
            assert_eq!(proxy.direct_reads.into_inner() == 0, matches!(damage, Damage::None));
            step = origin.publish(0..0, added, false);
        }
    }
}

#[test]
fn a_copy_that_gives_nothing_in_short_syncs_is_fetched_past_the_cache() {
    let mut origin = Origin::new(0..60);
    let (_, mut replica) = in_step_with(&origin);
    let step = origin.publish(0..10, 0..0, false);
    let (cached_reads, direct_reads) = Default::default();
    let proxy = Proxy { origin: &origin, damage: Damage::Silent, cached_reads, direct_reads };
    let mut sync = || replica.begin(step.clone()).unwrap().next(&proxy).now_or_never().is_some();
    assert_eq!([sync(), sync(), sync()], [false, false, true]);
}
