//! Memory for planes.

use std::ops::{Deref, DerefMut};

use cellsync_host::AnonymousMemory;
use cellsync_kernels::planes::Line;

pub(crate) struct Lines(AnonymousMemory);

impl Lines {
    pub fn zeroed(count: usize) -> Lines {
        Lines(AnonymousMemory::zeroed(count * size_of::<Line>()))
    }
}

impl Deref for Lines {
    type Target = [Line];

    #[inline]
    fn deref(&self) -> &[Line] {
        bytemuck::cast_slice(&self.0)
    }
}

impl DerefMut for Lines {
    fn deref_mut(&mut self) -> &mut [Line] {
        bytemuck::cast_slice_mut(&mut self.0)
    }
}
