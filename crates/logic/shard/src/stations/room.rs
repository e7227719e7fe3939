//! The node's bound on station connections, which its event loops share.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// By so many connections the node may pass its bound, until a loop with over its share makes room.
const OVERDRAFT_MAX: usize = 64;

/// Any loop may use the room that the others leave, and gives it back when they need it.
#[derive(Clone)]
pub struct Room(Arc<Counts>);

struct Counts {
    loops: usize,
    max: AtomicUsize,
    used: AtomicUsize,
}

impl Room {
    /// Room for `max` connections, among so many loops.
    pub fn new(loops: u8, max: usize) -> Self {
        Self(Arc::new(Counts { loops: loops.into(), max: max.into(), used: 0.into() }))
    }

    /// Changes that bound.
    pub fn set_max(&self, max: usize) {
        self.0.max.store(max, Relaxed);
    }

    pub(super) fn take(&self) {
        self.0.used.fetch_add(1, Relaxed);
    }

    pub(super) fn give_back(&self) {
        self.0.used.fetch_sub(1, Relaxed);
    }

    /// Whether a loop with so many connections must close one before it takes another.
    pub(super) fn is_full_for(&self, own: usize) -> bool {
        let (used, max) = (self.0.used.load(Relaxed), self.0.max.load(Relaxed));
        used >= max + if own < max / self.0.loops { OVERDRAFT_MAX } else { 0 }
    }

    /// Whether it must close one in any case.
    pub(super) fn is_overdrawn_by(&self, own: usize) -> bool {
        let (used, max) = (self.0.used.load(Relaxed), self.0.max.load(Relaxed));
        used > max && own > max / self.0.loops
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_loop_may_use_all_the_room_but_gives_it_back() {
        let room = Room::new(4, 1000);
        for own in 0..1000 {
            assert!(!room.is_full_for(own));
            room.take();
        }
        assert!(room.is_full_for(1000) && !room.is_overdrawn_by(1000));
        for own in 0..OVERDRAFT_MAX {
            assert!(!room.is_full_for(own));
            room.take();
        }
        assert!(room.is_full_for(OVERDRAFT_MAX) && !room.is_overdrawn_by(OVERDRAFT_MAX));
        assert!(room.is_overdrawn_by(1000));
    }
}
