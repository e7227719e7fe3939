//! Reads what a chain says of connections until it is raised to level 8.
//!
//! Such a chain has no proofs, and its summary must be of use to 0.7.0. So its marks follow the losses
//! that are noted.

use std::net::{IpAddr, SocketAddr};

use super::writers::Way;
use super::{SetpointNews, Setpoints};
use crate::assignments::Holder;
use crate::fields::Origin;

impl Setpoints {
    /// Whether all that `station` has written came by the last holder of the floating address.
    pub fn has_only_moved(&self, controller: &str, station: SocketAddr) -> bool {
        let mut its = self.writes(self.key(controller)).filter(|it| it.1.is_at(station));
        its.all(|it| matches!(it.1.way, Way::Moved(_) | Way::Broken(_)))
    }

    /// Takes the record at `index`, which moves an `address` from one of these `holders`.
    pub(super) fn follow_move(&mut self, address: IpAddr, index: u64, holders: &[Holder]) {
        let Some(former) = holders.iter().find(|it| it.address == address) else { return };
        let node_of = |incarnation| Origin { incarnation, sequence: 0 }.node();
        let node = node_of(Origin::incarnation_of(&former.node, 0));
        let moved = self.followed.iter().filter(|it| it.following.address == Some(address));
        for controller in Vec::from_iter(moved.map(|it| it.controller)) {
            self.reroute(controller, |_, it| match it.way {
                Way::Whole if node_of(it.process) == node => it.way = Way::Moved(index),
                Way::Moved(at) => it.way = Way::Broken(at),
                _ => {}
            });
        }
    }

    /// Takes what a `process` has noted at `index`.
    pub(super) fn follow_ways(&mut self, controller: u64, news: &SetpointNews, by: (u64, u64)) {
        let (process, index) = by;
        let floats = self.entry(controller).is_some_and(|it| it.following.address.is_some());
        self.reroute(controller, |_, it| match *news {
            SetpointNews::Broken(station) | SetpointNews::Silent(station)
                if it.process == process && it.is_at(station) =>
            {
                it.limit_to(index)
            }
            SetpointNews::CutOff | SetpointNews::Returned if it.process == process => {
                it.limit_to(index)
            }
            SetpointNews::Returned if floats => it.limit_to(index),
            SetpointNews::Kept(station) if it.is_at(station) && matches!(it.way, Way::Moved(_)) => {
                (it.process, it.way) = (process, Way::Whole)
            }
            _ => {}
        });
    }
}
