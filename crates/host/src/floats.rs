//! Keeping an app's floating-point settings out of the library's arithmetic.
//!
//! Compiled code assumes the default ones: it may divide by zero in a lane that it then ignores, and
//! codes must have the same bits everywhere. But an app may turn traps on, as Free Pascal does, or
//! change the rounding. A new thread gets either its starter's settings or the default.

#![allow(unsafe_code)]

/// Runs `work` with the default settings, and gives the thread its own back afterwards.
#[inline]
pub fn with_default_floats<T>(work: impl FnOnce() -> T) -> T {
    struct Restore(control::Bits);

    impl Drop for Restore {
        fn drop(&mut self) {
            control::set(self.0);
        }
    }

    /// The compiler can't move arithmetic out of a call.
    #[inline(never)]
    fn call<T>(work: impl FnOnce() -> T) -> T {
        work()
    }

    let own = control::get();
    let _restore = (own & !control::FLAGS != control::DEFAULT).then(|| {
        control::set(control::DEFAULT);
        Restore(own)
    });
    call(work)
}

#[cfg(target_arch = "x86_64")]
mod control {
    use std::arch::asm;

    pub type Bits = u32;
    pub const DEFAULT: Bits = 0x1f80;
    /// The bits that only say what has happened.
    pub const FLAGS: Bits = 0x3f;

    #[inline]
    pub fn get() -> Bits {
        let mut bits = 0;
        // SAFETY: it writes the four bytes of `bits`.
        unsafe { asm!("stmxcsr [{}]", in(reg) &raw mut bits, options(nostack)) };
        bits
    }

    pub fn set(bits: Bits) {
        // SAFETY: they are the default, or what the thread had before.
        unsafe { asm!("ldmxcsr [{}]", in(reg) &raw const bits, options(nostack)) };
    }
}

#[cfg(target_arch = "aarch64")]
mod control {
    use std::arch::asm;

    pub type Bits = u64;
    pub const DEFAULT: Bits = 0;
    pub const FLAGS: Bits = 0;

    #[inline]
    pub fn get() -> Bits {
        let bits;
        // SAFETY: it only reads a register.
        unsafe { asm!("mrs {}, fpcr", out(reg) bits, options(nostack)) };
        bits
    }

    pub fn set(bits: Bits) {
        // SAFETY: they are the default, or what the thread had before.
        unsafe { asm!("msr fpcr, {}", in(reg) bits, options(nostack)) };
    }
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
mod control {
    pub type Bits = u32;
    pub const DEFAULT: Bits = 0;
    pub const FLAGS: Bits = 0;

    pub fn get() -> Bits {
        DEFAULT
    }

    pub fn set(_: Bits) {}
}
