//! The program's allocator: mimalloc for small blocks, and the C library's for large ones.
//!
//! mimalloc keeps pages of 4 MiB for each large size in each thread. In a flood, a node's few large
//! buffers made it hold more than twice the memory that was in use. See journal/torn-sectors.md.

#![expect(unsafe_code, reason = "an allocator's interface is unsafe")]

use std::alloc::{GlobalAlloc, Layout, System};

use mimalloc::MiMalloc;

const LARGE_BYTES: usize = 64 << 10;

pub(crate) struct BySize;

/// Has the C library give its largest blocks back as they are freed. It would otherwise keep ever
/// larger ones for each thread, and a node's searches would add up though none outgrew the budget.
pub(crate) fn give_back_huge_blocks() {
    #[cfg(target_env = "gnu")]
    for (limit, bytes) in [(libc::M_MMAP_THRESHOLD, 1 << 20), (libc::M_TRIM_THRESHOLD, 1 << 20)] {
        // SAFETY: this takes no pointer, and locks the allocator itself.
        unsafe { libc::mallopt(limit, bytes) };
    }
}

fn is_large(size: usize) -> bool {
    size > LARGE_BYTES
}

// SAFETY: a block's size alone picks its allocator, and callers pass that size back with the block.
// So each call goes, with the caller's guarantees, to the allocator that made the block.
unsafe impl GlobalAlloc for BySize {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe {
            if is_large(layout.size()) { System.alloc(layout) } else { MiMalloc.alloc(layout) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe {
            if is_large(layout.size()) {
                System.alloc_zeroed(layout)
            } else {
                MiMalloc.alloc_zeroed(layout)
            }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe {
            if is_large(layout.size()) {
                System.dealloc(block, layout)
            } else {
                MiMalloc.dealloc(block, layout)
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as above. The caller vouches for the new size, and a new block overlaps no old one.
        unsafe {
            match (is_large(layout.size()), is_large(size)) {
                (true, true) => System.realloc(block, layout, size),
                (false, false) => MiMalloc.realloc(block, layout, size),
                _ => {
                    let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, layout.size().min(size));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::LARGE_BYTES;

    #[test]
    #[cfg(target_env = "gnu")]
    fn a_huge_block_gets_a_mapping_of_its_own_even_after_another_was_freed() {
        const BYTES: usize = 20 << 20;
        super::give_back_huge_blocks();
        for _ in 0..2 {
            let _block = std::hint::black_box(Vec::<u8>::with_capacity(BYTES));
            // SAFETY: this only reads the allocator's counts.
            assert!(unsafe { libc::mallinfo2() }.hblkhd >= BYTES);
        }
    }

    #[test]
    fn a_buffer_keeps_its_bytes_as_it_moves_between_the_allocators() {
        let mut bytes = Vec::new();
        (0..4 * LARGE_BYTES).for_each(|at| bytes.push((at % 251) as u8));
        for len in [4 * LARGE_BYTES, LARGE_BYTES + 1, LARGE_BYTES, 9] {
            bytes.truncate(len);
            bytes.shrink_to_fit();
            assert!(bytes.iter().enumerate().all(|(at, &byte)| usize::from(byte) == at % 251));
        }
    }
}
