//! When a download goes past the caches on its way, whose copies may be damaged.

use cellsync_protocol::Digest;

/// A copy that has lost its end looks like a link that is down. So after this many tries that brought
/// nothing, the cloud itself gets one.
const FRUITLESS_TRIES: u8 = 3;

/// What is known of the cached copy of the download that failed last.
#[derive(Debug, Default)]
pub(crate) struct Detour {
    name: Option<Digest>,
    is_damaged: bool,
    fruitless: u8,
}

impl Detour {
    pub fn is_needed(&self, name: Digest) -> bool {
        self.name == Some(name) && (self.is_damaged || self.fruitless == FRUITLESS_TRIES)
    }

    pub fn note_damage(&mut self, name: Digest) {
        self.of(name).is_damaged = true;
    }

    /// Notes a try that was cut. A way that `has_gained` bytes is kept.
    pub fn note_cut(&mut self, name: Digest, has_gained: bool) {
        let fruitless = &mut self.of(name).fruitless;
        *fruitless = match (*fruitless, has_gained) {
            (FRUITLESS_TRIES, true) => FRUITLESS_TRIES,
            (FRUITLESS_TRIES, false) | (_, true) => 0,
            (tries, false) => tries + 1,
        };
    }

    fn of(&mut self, name: Digest) -> &mut Detour {
        if self.name != Some(name) {
            *self = Detour { name: Some(name), ..Detour::default() };
        }
        self
    }
}
