//! What the nodes of both models have in common.

pub(super) const RECORDS_MAX: usize = 4;

/// A node with a role `R`, and what it stores as `S`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Node<R, S> {
    pub(super) role: R,
    pub(super) memory: S,
    pub(super) disk: S,
}

impl<R, S: Copy> Node<R, S> {
    pub(super) fn flush(&mut self) {
        self.disk = self.memory;
    }
}

/// The ids of some records. An id is never reused, so it stands for a hash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Log {
    len: u8,
    ids: [u8; RECORDS_MAX],
}

/// The term of a log's last record, and its length.
pub(super) type Position = (u8, u8);

impl Log {
    pub(super) fn len(&self) -> u8 {
        self.len
    }

    pub(super) fn ids(&self) -> &[u8] {
        &self.ids[..usize::from(self.len)]
    }

    pub(super) fn push(&mut self, id: u8) {
        self.ids[usize::from(self.len)] = id;
        self.len += 1;
    }

    pub(super) fn prefix(mut self, len: u8) -> Self {
        self.len = self.len.min(len);
        self.ids[usize::from(self.len)..].fill(0);
        self
    }

    /// How many records the two logs start with in common.
    pub(super) fn matched(&self, other: &Self) -> u8 {
        self.ids().iter().zip(other.ids()).take_while(|(ours, theirs)| ours == theirs).count() as u8
    }
}
