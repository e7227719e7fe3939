//! A process's links to the other nodes.

use qgate_cell::{CellId, Now, PACKET_BYTES_MAX, PeerId};
use qgate_chain::Members;

use crate::clock::Time;
use crate::env::Env;
use crate::field::Caller;
use crate::name::Name;
use crate::process::Engine;

/// A link to a former member stays up, as it does between nodes that share another cell.
#[derive(Default)]
pub(crate) struct Peers(Vec<(Name, PeerId)>);

impl Peers {
    /// Connects to those of a cell's members that it has no link to, and returns them.
    pub(crate) fn follow(&mut self, engine: &mut Engine, cell: CellId, own: Name) -> Vec<Name> {
        let members = engine.members(cell).expect("it guards the cell").clone();
        self.connect(engine, &members, own)
    }

    /// The same, for these members.
    pub(crate) fn connect(
        &mut self,
        engine: &mut Engine,
        members: &Members,
        own: Name,
    ) -> Vec<Name> {
        let known = self.0.len();
        for name in members.nodes.iter().filter_map(|name| Name::parse(name)) {
            if name != own && self.id_of(name).is_none() {
                self.0.push((name, engine.add_peer(name.as_str())));
            }
        }
        self.0[known..].iter().map(|link| link.0).collect()
    }

    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn id_of(&self, name: Name) -> Option<PeerId> {
        self.0.iter().find(|link| link.0 == name).map(|link| link.1)
    }

    pub(crate) fn name_of(&self, id: PeerId) -> Option<Name> {
        self.0.iter().find(|link| link.1 == id).map(|link| link.0)
    }

    /// Sends a packet on one link if one is due and there is room, and returns its length.
    pub(crate) fn send(
        &self,
        link: usize,
        env: &mut Env,
        engine: &mut Engine,
        from: Caller,
        now: Now,
    ) -> Option<usize> {
        let ((to, id), mut packet) = (self.0[link], Vec::new());
        let has_room = env.network.link(from.node, to.node).full_until <= env.now;
        if !(has_room && engine.poll_packet(now, id, &mut packet)) {
            return None;
        }
        let bytes = packet.len();
        assert!(bytes <= PACKET_BYTES_MAX, "a packet has {bytes} bytes");
        env.send_packet(from, to, packet);
        Some(bytes)
    }

    /// When the next packet can be sent.
    pub(crate) fn due(&self, env: &mut Env, engine: &Engine, from: Caller) -> Time {
        let due = |&(to, id): &(Name, PeerId)| {
            let room_at = env.network.link(from.node, to.node).full_until;
            from.clock.when(engine.packet_due_at(id)).max(room_at)
        };
        self.0.iter().map(due).min().unwrap_or(Time::MAX)
    }
}
