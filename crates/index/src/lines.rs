//! Memory for planes or outlines: a mapping of its own, which can have huge pages and goes back to the system at once.

use std::ops::{Deref, DerefMut, Range};

use cellsync_host::HUGE_PAGE_BYTES;
use cellsync_kernels::planes::Line;
use memmap2::MmapMut;

pub(crate) struct Lines {
    mapping: MmapMut,
    used: Range<usize>,
}

impl Lines {
    pub fn zeroed(count: usize) -> Lines {
        let (bytes, huge) = (count * size_of::<Line>(), HUGE_PAGE_BYTES as usize);
        let spare = if bytes >= huge { huge } else { 0 };
        let mapping = MmapMut::map_anon(bytes + spare).expect("there is memory for them");
        let start = mapping.as_ptr().align_offset(spare.max(1));
        // A search reads a little of every plane and a few scattered codes, so finding pages takes
        // much of its time. Only whole huge pages are asked for, so that none is half empty.
        #[cfg(target_os = "linux")]
        let _ = mapping.advise_range(memmap2::Advice::HugePage, start, bytes / huge * huge);
        Lines { mapping, used: start..start + bytes }
    }
}

impl Deref for Lines {
    type Target = [Line];

    #[inline]
    fn deref(&self) -> &[Line] {
        bytemuck::cast_slice(&self.mapping[self.used.clone()])
    }
}

impl DerefMut for Lines {
    fn deref_mut(&mut self) -> &mut [Line] {
        bytemuck::cast_slice_mut(&mut self.mapping[self.used.clone()])
    }
}
