//! Which slot a request, a record or a new list of controllers means.
//!
//! Nodes reload in turn, so one name can mean two devices at once. Requests therefore carry their
//! [`DeviceId`]. Records bear only a name, which is trusted only under a [`Layout`] that this node
//! knows.

use std::collections::BTreeMap;

use qgate_chain::{Attempt, Hash, Layout, Names, Record, Summary};
use qgate_consensus::{Consensus, micros};

use super::{Controllers, Device};
use crate::config::{ControllerConfig, DeviceId};
use crate::host::Host;

/// More lists than a node is given while a write stays unsettled.
const LISTS_MAX: usize = 8;

/// The slot that each name had under one [`Layout`].
pub(super) struct List {
    digest: u64,
    slots: Vec<(String, usize)>,
}

/// A name that a controller has lost, and that records still bear.
pub(super) struct FormerName {
    name: String,
    slot: usize,
    /// The log's length when it lost the name.
    until: u64,
}

impl Controllers {
    /// Takes a new list, at a time when the log has `log_len` records. Returns the slots that are
    /// new or back, or now stand for another address.
    pub(in crate::gate) fn configure(
        &mut self,
        configs: Vec<ControllerConfig>,
        log_len: u64,
    ) -> Vec<usize> {
        self.note_digest(&configs);
        let kept = self.match_slots(&configs);
        let was_listed = Vec::from_iter(self.slots.iter().map(|known| known.place.is_some()));
        for (slot, known) in self.slots.iter_mut().enumerate() {
            let new = kept.iter().position(|&it| it == Some(slot)).map(|place| &configs[place]);
            if known.place.take().is_some() && new.is_none_or(|it| it.name != known.config.name) {
                let name = known.config.name.to_string();
                self.former_names.push(FormerName { name, slot, until: log_len });
            }
        }
        let (mut strangers, mut slots) = (Vec::new(), Vec::new());
        for (place, (config, slot)) in configs.into_iter().zip(kept).enumerate() {
            let slot = slot.unwrap_or_else(|| {
                self.slots.push(Device::new(config.clone()));
                self.slots.len() - 1
            });
            let known = &mut self.slots[slot];
            if was_listed.get(slot) != Some(&true) || known.config.id.address != config.id.address {
                strangers.push(slot);
            }
            slots.push((config.name.to_string(), slot));
            known.configure(config, place, log_len);
        }
        self.lists.retain(|it| it.digest != self.digest);
        self.lists.push(List { digest: self.digest, slots });
        self.lists.drain(..self.lists.len().saturating_sub(LISTS_MAX));
        strangers
    }

    /// The slot that each of `configs` keeps. A slot follows its device, and among a device's
    /// entries its name or port. Failing that it follows its name, since a new address may be
    /// another way to write the old one, whose holds must then stay.
    fn match_slots(&self, configs: &[ControllerConfig]) -> Vec<Option<usize>> {
        let likenesses: [fn(&ControllerConfig, &ControllerConfig) -> bool; 4] = [
            |old, new| old.id.address == new.id.address && old.name == new.name,
            |old, new| old.id == new.id,
            |old, new| old.id.address == new.id.address,
            |old, new| old.name == new.name,
        ];
        let (mut kept, mut is_taken) = (vec![None; configs.len()], vec![false; self.slots.len()]);
        for is_like in likenesses {
            for (kept, new) in kept.iter_mut().zip(configs).filter(|(kept, _)| kept.is_none()) {
                let fits =
                    |&slot: &usize| !is_taken[slot] && is_like(&self.slots[slot].config, new);
                *kept = self.slots().filter(fits).min_by_key(|&it| self.slots[it].place.is_none());
                kept.inspect(|&slot| is_taken[slot] = true);
            }
        }
        kept
    }

    /// The listed controller that another node means by `device`, which is `likely` if both nodes
    /// have had the same lists.
    pub(in crate::gate) fn find(&self, device: DeviceId, likely: usize) -> Option<usize> {
        let is_listed = |&slot: &usize| self.slots[slot].place.is_some();
        let is_it = self.slots.get(likely).is_some_and(|it| it.config.id == device);
        Some(likely)
            .filter(|it| is_it && is_listed(it))
            .or_else(|| self.slot_of_device(device).filter(is_listed))
    }

    /// The same, even if it has been removed here.
    pub(in crate::gate) fn slot_of_device(&self, device: DeviceId) -> Option<usize> {
        let entries = self.slots().filter(|&it| self.slots[it].config.id.address == device.address);
        entries
            .min_by_key(|&it| (self.slots[it].place.is_none(), self.slots[it].config.id != device))
    }

    pub(crate) fn slot_of(&self, name: &str) -> Option<usize> {
        self.slots.iter().position(|known| known.place.is_some() && known.config.name == name)
    }

    /// The controller that `name` surely means in a write of that `layout`.
    pub(in crate::gate) fn slot_under(&self, layout: Layout, name: &str) -> Option<usize> {
        self.slot_of(name).filter(|_| layout.digest == self.digest)
    }

    /// The controller that the log's write at `index` most likely means by `name`.
    pub(in crate::gate) fn slot_of_logged(&self, index: u64, name: &str) -> Option<usize> {
        let mut former = self.former_names.iter().filter(|it| it.name == name);
        let at_the_time = former.clone().find(|it| index < it.until).map(|it| it.slot);
        // A leader that reloads later than this node goes on using the former name.
        at_the_time.or_else(|| self.slot_of(name)).or_else(|| Some(former.next_back()?.slot))
    }

    /// Whether two of the `chain`'s writes went to one controller, if that is known.
    pub(in crate::gate) fn share_device(
        &self,
        chain: &Summary,
        [one, other]: [&Attempt; 2],
    ) -> Option<bool> {
        let [ones, others] = [one, other].map(|it| chain.layout_at(it.index));
        if ones.map(|it| it.digest) == others.map(|it| it.digest) {
            return Some(one.controller == other.controller);
        }
        Some(self.slot_meant(ones?, one)? == self.slot_meant(others?, other)?)
    }

    /// The controller that a write of that `layout` went to, if this process knows its names.
    fn slot_meant(&self, layout: Layout, write: &Attempt) -> Option<usize> {
        let own = self.lists.iter().rfind(|it| it.digest == layout.digest);
        let list =
            own.or_else(|| self.lists.last().filter(|_| self.keeps_names_of(Some(layout))))?;
        list.slots.iter().find(|(name, _)| write.is_for(name)).map(|it| it.1)
    }

    /// Logs a new list without waiting for a write, since a reader must see when a name came to
    /// mean another device. A chain of an earlier release gets its first layout for the same reason.
    /// An empty list has no deadline, which tells a reader that the cell was removed.
    pub(crate) fn log_due_layout(&self, host: &mut Host, consensus: &mut Consensus) {
        let is_due = |tip: &Summary| {
            tip.layout_at(tip.len()).map_or(tip.lacks_first_layout(), |it| it.digest != self.digest)
        };
        if consensus.tip().is_some_and(is_due)
            && consensus.is_open_in(consensus.term())
            && !self.lists.is_empty()
        {
            self.log_layout(host, consensus);
        }
    }

    /// Has the leader's log say which list its next write comes under, unless it does already.
    pub(in crate::gate) fn log_layout(&self, host: &mut Host, consensus: &mut Consensus) {
        let logged = consensus.tip().and_then(|tip| tip.layout_at(tip.len()));
        if logged.is_none_or(|layout| layout.digest != self.digest) {
            let listed = self.slots.iter().filter(|it| it.place.is_some());
            let deadline_us = micros(listed.map(|it| it.config.deadline).max().unwrap_or_default());
            let names = match logged {
                _ if !self.keeps_names_of(logged) => Names::Changed,
                Some(_) => Names::Kept,
                None => Names::Unknown,
            };
            let (time, digest) = (host.now.wall, self.digest);
            consensus.propose_record(host, &Record::Layout { time, digest, deadline_us, names });
        }
    }

    /// Whether each name of an earlier layout is known to mean the same device now.
    fn keeps_names_of(&self, layout: Option<Layout>) -> bool {
        // Without one, all that is known is what has happened since the empty list at the start.
        let Some(Layout { digest, .. }) = layout else { return self.digests_alike.contains(&0) };
        let listed = self.slots.iter().filter(|it| it.place.is_some());
        self.digests_alike.contains(&digest) || has_names_of(listed.map(|it| &it.config), digest)
    }

    fn note_digest(&mut self, configs: &[ControllerConfig]) {
        let devices = BTreeMap::from_iter(configs.iter().map(|it| (&it.name, it.id.address)));
        let mut listed = self.slots.iter().filter(|it| it.place.is_some()).map(|it| &it.config);
        let before = std::mem::replace(&mut self.digest, digest_of(configs));
        if listed.any(|old| devices.get(&old.name) != Some(&old.id.address)) {
            self.digests_alike.clear();
        } else if !self.digests_alike.contains(&before) {
            self.digests_alike.push(before);
        }
    }
}

/// The high half folds each name with its address, so that it tells of those even after a restart.
/// The low half covers the deadlines too.
fn digest_of(configs: &[ControllerConfig]) -> u64 {
    let mut sorted = Vec::from_iter(configs);
    sorted.sort_by_key(|config| &config.name);
    let link = |hash: Hash, config: &ControllerConfig| {
        let deadline = micros(config.deadline).to_be_bytes();
        hash.link(&[&config.id.address[..], &deadline, config.name.as_bytes()].concat())
    };
    let names = configs.iter().fold(0, |names, config| names ^ name_tag(config));
    u64::from(names) << 32 | sorted.into_iter().fold(Hash::ZERO, link).tag() >> 32
}

fn name_tag(config: &ControllerConfig) -> u32 {
    config.id.tag_with(&config.name)
}

/// Whether `digest` is of these names and addresses, or of all but a few. The fewest are tried first.
fn has_names_of<'a>(configs: impl Iterator<Item = &'a ControllerConfig>, digest: u64) -> bool {
    /// That is every part of a list of 10. A wrong match has a chance of one in four million.
    const TRIES_MAX: usize = 1024;
    let tags = Vec::from_iter(configs.map(name_tag));
    // The fold of each part, and the place from which more may be left out of it.
    let mut parts = vec![(tags.iter().fold(0, |names, tag| names ^ tag), 0)];
    for tried in 0..TRIES_MAX {
        let Some(&(names, from)) = parts.get(tried) else { break };
        if u64::from(names) == digest >> 32 {
            return true;
        }
        let smaller = (from..tags.len()).map(|place| (names ^ tags[place], place + 1));
        parts.extend(smaller.take(TRIES_MAX - parts.len()));
    }
    false
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use qgate_chain::{IdStyle, Origin, Outcome, Outcomes, Session, WallTime, Write, WriteVersion};

    use super::*;

    /// Controllers with these names, hosts and deadlines in seconds.
    fn list(entries: &[(&str, &str, u64)]) -> Vec<ControllerConfig> {
        let config = |&(name, host, seconds): &(&str, &str, u64)| ControllerConfig {
            name: name.into(),
            id: DeviceId::new(host, 6001),
            device: host.into(),
            deadline: Duration::from_secs(seconds),
            transit_max: Duration::ZERO,
            timeout: Duration::ZERO,
            max_in_flight: 1,
            meanings: Default::default(),
            polls_without_leader: false,
            is_serial: false,
            broadcast_unit_0: false,
            repeats: Default::default(),
            watch: Vec::new(),
            commanders: None,
            interlocks: None,
        };
        entries.iter().map(config).collect()
    }

    fn started(entries: &[(&str, &str, u64)]) -> Controllers {
        Controllers::new(qgate_consensus::CellKey::default(), list(entries))
    }

    const FIRST: [(&str, &str, u64); 2] = [("oven", "x", 1), ("belt", "y", 1)];
    const SWAPPED: [(&str, &str, u64); 2] = [("oven", "y", 1), ("belt", "x", 1)];

    #[test]
    fn a_restart_tells_a_change_of_names_from_any_other() {
        let logged = Layout { digest: started(&FIRST).digest, deadline_us: 0, since: 0 };
        let slower = [("oven", "x", 2), ("belt", "y", 1)];
        let more = [("fan", "z", 1), ("oven", "x", 1), ("pump", "w", 1), ("belt", "y", 2)];
        for (entries, keeps) in
            [(&slower[..], true), (&more, true), (&SWAPPED, false), (&FIRST[1..], false)]
        {
            let controllers = started(entries);
            assert_ne!(controllers.digest, logged.digest);
            assert_eq!(controllers.keeps_names_of(Some(logged)), keeps, "{entries:?}");
        }
    }

    /// Logs an unsettled write under the list that `leader` has.
    fn log_write(chain: &mut Summary, leader: &Controllers, controller: &str) -> Attempt {
        let (time, digest) = (WallTime(0), leader.digest);
        let layout = Record::Layout { time, digest, deadline_us: 0, names: Names::Changed };
        chain.apply(&layout, Hash::ZERO);
        let write = Write {
            origin: Origin { incarnation: 1, sequence: chain.len() },
            time,
            version: WriteVersion::V2 { resendable: false, early_ms: 0, denied: false },
            session: Some(Session::new(1, 0, IdStyle::Opening)),
            station: ([10, 0, 0, 1], 1).into(),
            station_name: "",
            controller,
            unit: 1,
            transaction: 1,
            pdu: &[6, 0, 1, 0, 1],
        };
        let (attempt, mut list) = (Attempt::of(chain.len(), &write).unwrap(), Vec::new());
        chain.apply(&Record::Write(write), Hash::ZERO);
        Outcome::<&[u8]>::InDoubt.encode(attempt.index, &mut list);
        chain.apply(&Record::Outcomes(Outcomes::parse(&list).unwrap()), Hash::ZERO);
        attempt
    }

    #[test]
    fn a_name_counts_only_under_a_layout_whose_names_are_known() {
        let slower = [("oven", "x", 2), ("belt", "y", 1)];
        let (yes, no) = (Some(true), Some(false));
        for (lists, as_oven_and_belt) in [
            (&[FIRST][..], [yes, no]),
            (&[FIRST, SWAPPED], [no, yes]),
            (&[slower], [yes, no]),
            (&[SWAPPED], [None, None]),
            (&[SWAPPED, [("kiln", "y", 1), ("belt", "x", 1)], SWAPPED], [None, None]),
        ] {
            let (mut chain, mut leader) = (Summary::default(), started(&lists[0]));
            let original = log_write(&mut chain, &started(&FIRST), "oven");
            lists[1..].iter().for_each(|it| drop(leader.configure(list(it), 0)));
            let writes = ["oven", "belt"].map(|it| log_write(&mut chain, &leader, it));
            let found = writes.map(|it| leader.share_device(&chain, [&original, &it]));
            assert_eq!(found, as_oven_and_belt, "{lists:?}");
        }
    }

    #[test]
    fn a_change_of_names_before_the_first_layout_counts() {
        let mut controllers = started(&FIRST);
        assert!(controllers.keeps_names_of(None));
        controllers.configure(list(&SWAPPED), 0);
        assert!(!controllers.keeps_names_of(None));
    }
}
