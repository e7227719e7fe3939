//! Asks the processor for a whole value at once.
//!
//! Between two requests for one controller, the kernel's work pushes its state out of the cache.
//! Code that then reads field after field waits for memory each time, but lines that are asked for
//! together arrive together.

const LINE_BYTES: usize = 64;

/// Starts loading `value` into the cache, without what it points to. It changes nothing.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let skew = start.addr() % LINE_BYTES;
    for offset in (0..skew + size_of_val(value)).step_by(LINE_BYTES) {
        prefetch_line(start.wrapping_sub(skew).wrapping_add(offset));
    }
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "the instruction has no safe form")]
#[inline]
fn prefetch_line(line: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and a prefetch never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(line) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const i8) {}
