//! A replaced machine that runs on beside the new one, under the same name.
//!
//! Only one of the two stands in the node's place at a time, and they may change places between any
//! two steps. That stands for each peer hearing either of them, packet by packet.

use super::state::{Node, Recovery, RecoveryId, Role, State};
use super::step::only_if;
use super::{Flaw, Protocol};
use crate::NodeIndex;

impl State {
    /// Starts a new machine with an empty disk. That counts as the one disk that may be lost.
    pub(super) fn replace(&mut self, index: NodeIndex, rules: &Protocol) -> Option<()> {
        // The two followers start alike, so one of them stands for both.
        only_if(rules.replacement && index < 2 && self.lost_disk.is_none())?;
        (self.twin, self.lost_disk) = (Some((index as u8, Node::default())), Some(false));
        self.change_places()?;
        self.begin_recovery(index);
        Some(())
    }

    pub(super) fn change_places(&mut self) -> Option<()> {
        let (index, twin) = self.twin.as_mut()?;
        let index = usize::from(*index);
        std::mem::swap(twin, &mut self.nodes[index]);
        self.rename_ids(index, |id| match id {
            RecoveryId::Current => RecoveryId::OfTwin,
            RecoveryId::OfTwin => RecoveryId::Current,
            other => other,
        });
        Some(())
    }

    /// Changes what every other machine's notes of a node's recovery id stand for.
    pub(super) fn rename_ids(&mut self, index: NodeIndex, new: fn(RecoveryId) -> RecoveryId) {
        let has_twin = self.twin.is_some_and(|(name, _)| usize::from(name) == index);
        let twin = self.twin.iter_mut().map(|(name, twin)| (usize::from(*name), twin));
        let all = self.nodes.iter_mut().enumerate().chain(twin);
        for (_, Node { memory, disk, role }) in all.filter(|(name, _)| *name != index) {
            for stored in [memory, disk] {
                stored.recovery_ids[index] = new(stored.recovery_ids[index]);
            }
            if let Role::Recovering(Recovery { claimed, vouched, .. }) = role
                && has_twin
            {
                (*claimed, *vouched) = (claimed.map(new), vouched.map(new));
            }
        }
    }

    /// Notes which of the two machines a peer claims to be, unless it is still joining, or which of
    /// them it takes the third node for.
    pub(super) fn note_ids(&mut self, index: NodeIndex, peer: NodeIndex) {
        let name = self.twin.map(|(name, _)| usize::from(name)).filter(|&name| name != index);
        let theirs = self.nodes[peer];
        if let (Some(name), Role::Recovering(step)) = (name, &mut self.nodes[index].role) {
            match peer == name {
                true => step.claimed = (!theirs.is_joining()).then_some(RecoveryId::Current),
                false => step.vouched = Some(theirs.memory.recovery_ids[name]),
            }
        }
    }
}

impl Recovery {
    /// Whether one peer knows the other by another id than that one claims (`is_disputed`).
    pub(super) fn is_disputed(&self, rules: &Protocol) -> bool {
        self.claimed.zip(self.vouched).is_some_and(|(own, told)| own != told)
            && !rules.has(Flaw::UndisputedTwin)
    }
}
