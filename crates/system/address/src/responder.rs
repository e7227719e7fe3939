//! The thread that speaks for a node's addresses. It never waits for a lock of the kernel's.

mod cutovers;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use qgate_config::Transport;
use qgate_netlink::Netlink;
use qgate_priority::channel::Receiver;
use qgate_types::Claim;

use self::cutovers::Cutovers;
use crate::Trouble;
use crate::arp::{Frame, Packet};
use crate::claims::Claims;
use crate::lookout::{Lookout, Outlook};
use crate::packet_socket::{Heard, PacketSocket};
use crate::service::Board;
use crate::speakers::Speakers;
use crate::stand_ins::StandIns;
use crate::survey::Sites;

/// The longest that the thread sleeps while it has addresses.
const TICK: Duration = Duration::from_millis(100);
/// A thread that has not run for this long was paused.
const PAUSE_MIN: Duration = Duration::from_millis(200);
/// Packets taken in one turn, so that a storm of them can't keep a holder from speaking.
const PACKETS_MAX: usize = 8192;
const OPENERS_MAX: usize = 1024;

pub(crate) enum Order {
    Survey(Outlook, Sites),
    Claim { address: IpAddr, claimant: u64, claim: Claim, stations: Vec<SocketAddr> },
    Seek { address: IpAddr, host: IpAddr },
    ConfirmIsolation(IpAddr),
    Release(BTreeSet<IpAddr>),
    Missed(BTreeSet<IpAddr>),
    Stop,
}

pub(crate) struct Responder {
    poll: Poll,
    orders: Receiver<Order>,
    board: Arc<Board>,
    netlink: Netlink,
    /// Opened for the first address, since a node that has none needs no privilege.
    socket: Option<Result<PacketSocket, Trouble>>,
    claims: Claims,
    speakers: Speakers,
    stand_ins: StandIns,
    lookout: Lookout,
    cutovers: Cutovers,
}

impl Responder {
    pub(crate) fn new(poll: Poll, orders: Receiver<Order>, board: Arc<Board>) -> io::Result<Self> {
        let netlink = Netlink::open()?;
        Ok(Self {
            poll,
            orders,
            board,
            netlink,
            socket: None,
            claims: Claims::default(),
            speakers: Speakers::new(Instant::now()),
            stand_ins: StandIns::default(),
            lookout: Lookout::default(),
            cutovers: Cutovers::default(),
        })
    }

    pub(crate) fn run(mut self) {
        let (mut events, mut ran_at) = (Events::with_capacity(2), Instant::now());
        loop {
            let now = Instant::now();
            if now - std::mem::replace(&mut ran_at, now) >= PAUSE_MIN {
                self.speakers.handle_pause(now);
            }
            while let Ok(order) = self.orders.try_recv() {
                match order {
                    Order::Survey(outlook, sites) => {
                        self.set_sites(now, sites);
                        self.set_outlook(outlook);
                    }
                    Order::Claim { address, claimant, claim, stations } => {
                        let claim = self.claims.set(address, claimant, claim);
                        let stations = self.with_next_hops(&stations);
                        self.speakers.set_claim(address, claim, stations);
                    }
                    Order::Seek { address, host } => {
                        for (hop, _) in self.with_next_hops(&[(host, 0).into()]) {
                            self.speakers.seek(now, address, hop);
                        }
                    }
                    Order::ConfirmIsolation(address) => self.speakers.doubt_isolation(address),
                    Order::Release(addresses) => self.speakers.set_released(now, addresses),
                    Order::Missed(addresses) => self.speakers.set_missed(&addresses),
                    Order::Stop => return,
                }
            }
            let has_more = self.listen(now);
            self.speak(now);

            let wake_at = self.speakers.wake_at(now + TICK);
            let wait = wake_at.map(|at| at.saturating_duration_since(Instant::now()));
            // Only a signal makes this fail.
            _ = self.poll.poll(&mut events, if has_more { Some(Duration::ZERO) } else { wait });
        }
    }

    fn set_sites(&mut self, now: Instant, mut sites: Sites) {
        for site in sites.values_mut().filter(|site| site.port.is_ok()) {
            if let Err(trouble) = self.socket() {
                site.port = Err(trouble.clone());
            }
        }
        self.speakers.set_sites(now, sites);
    }

    fn set_outlook(&mut self, outlook: Outlook) {
        self.stand_ins.set(&outlook.stand_ins);
        if let Some(Ok(socket)) = &mut self.socket {
            socket.ignore(
                &outlook.own,
                outlook.openings.gates.iter().map(|&(_, port)| port).collect(),
            );
        }
        self.lookout.outlook = outlook;
    }

    fn socket(&mut self) -> &Result<PacketSocket, Trouble> {
        self.socket.get_or_insert_with(|| {
            let socket = PacketSocket::open()?;
            let source = &mut SourceFd(&socket.as_raw_fd());
            self.poll.registry().register(source, Token(1), Interest::READABLE)?;
            Ok(socket)
        })
    }

    fn with_next_hops(&self, stations: &[SocketAddr]) -> Vec<(Ipv4Addr, SocketAddrV4)> {
        let mut hops = BTreeMap::new();
        let with_hop = |station: &SocketAddr| {
            let ip = station.ip();
            let hop = (*hops.entry(ip).or_insert_with(|| self.netlink.next_hop(ip, 0)))?;
            match (hop.gateway.unwrap_or(ip), station) {
                (IpAddr::V4(hop), SocketAddr::V4(station)) => Some((hop, *station)),
                _ => None,
            }
        };
        stations.iter().filter_map(with_hop).collect()
    }

    /// Hands each waiting packet to the speakers, and says if more are waiting.
    fn listen(&mut self, now: Instant) -> bool {
        let Some(Ok(socket)) = &self.socket else { return false };
        let count = |attempt| self.board.blocked.count(now, attempt);
        for heard in std::iter::from_fn(|| socket.receive_ip()).take(OPENERS_MAX) {
            let opener = match heard {
                Heard::Opener(opener) => opener,
                Heard::Segment(segment) => {
                    self.cutovers.handle_segment(&self.lookout.outlook, segment);
                    continue;
                }
            };
            let gates = &self.lookout.outlook.openings.gates;
            if opener.port.transport == Transport::Tcp && gates.contains(&(opener.to, opener.port))
            {
                self.board.note_knock(now, opener.from, opener.to);
            }
            self.lookout.handle_opener(opener).into_iter().for_each(count);
        }
        for _ in 0..PACKETS_MAX {
            let Some((interface, arp, is_broadcast)) = socket.receive() else { return false };
            if is_broadcast {
                self.speakers.handle_broadcast(now, interface, arp);
            }
            self.speakers.handle_arp(now, interface, arp);
            self.stand_ins.handle_arp(now, interface, arp);
            let link = self.speakers.link_to(arp.sender);
            if self.cutovers.handle_arp(now, &self.lookout.outlook, (interface, arp), link) {
                continue;
            }
            // Every node hears the question, and one counts it.
            let unanswered = self.lookout.handle_arp(now, interface, arp);
            unanswered.into_iter().filter(|_| self.speakers.holds(arp.sender)).for_each(count);
        }
        true
    }

    fn speak(&mut self, now: Instant) {
        self.stand_ins.confirm(|address, since| self.speakers.is_heard_since(now, address, since));
        let mut frames = self.speakers.advance(now);
        frames.extend(self.stand_ins.advance(now, |address| self.speakers.holds(address)));
        frames.append(&mut self.cutovers.frames);
        // A hall's move is a thousand packets, and most stations need only the first of their tickles.
        frames.sort_by_key(|it| matches!(it.packet, Packet::Tickle { sequence: 1.., .. }));
        // The event loop must know that an address is held before its first station connects.
        self.board.publish(self.speakers.take_states());
        let Some(Ok(socket)) = &mut self.socket else { return };
        socket.watch(self.cutovers.watched(now));
        // A packet that can't be sent is like one that is lost, and all that matter are repeated.
        for frame in frames {
            let Packet::Tickle { mut from, to, sequence } = frame.packet else {
                _ = socket.send(frame);
                continue;
            };
            // The station's connection may have been to any of the gate's ports.
            let ports = self.lookout.outlook.openings.gate_ports(*from.ip());
            for port in ports.filter(|it| it.transport == Transport::Tcp) {
                from.set_port(port.number);
                // A firewall may drop the answer. The first tickles don't wait for this call.
                if sequence > 0 {
                    _ = qgate_netlink::resume_connection(to, from);
                }
                _ = socket.send(Frame { packet: Packet::Tickle { from, to, sequence }, ..frame });
            }
        }
    }
}
