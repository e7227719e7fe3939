//! Keeps what was made of the last few runs of a chain.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

/// Values by the index of their run. A reader goes forwards, so the lowest is the first to go.
pub(crate) struct RunCache<T> {
    /// A slot is locked while its value is made, so that no other thread does the same.
    slots: Mutex<BTreeMap<u64, Arc<Slot<T>>>>,
    capacity: usize,
}

type Slot<T> = Mutex<Option<Arc<T>>>;

impl<T> RunCache<T> {
    pub(crate) fn new(capacity: usize) -> Self {
        Self { slots: Mutex::default(), capacity }
    }

    pub(crate) fn get<E>(
        &self,
        run: u64,
        make: impl FnOnce() -> Result<T, E>,
    ) -> Result<Arc<T>, E> {
        let mut slots = self.slots.lock().expect("no holder panics");
        let slot = Arc::clone(slots.entry(run).or_default());
        if slots.len() > self.capacity {
            slots.pop_first();
        }
        drop(slots);
        let mut slot = slot.lock().expect("no holder panics");
        match &*slot {
            Some(value) => Ok(Arc::clone(value)),
            None => Ok(Arc::clone(slot.insert(Arc::new(make()?)))),
        }
    }

    /// Makes room for a reader that has gone back to earlier runs.
    pub(crate) fn clear(&self) {
        self.slots.lock().expect("no holder panics").clear();
    }
}
