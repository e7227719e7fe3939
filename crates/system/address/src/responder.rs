//! The thread that speaks for a node's addresses. It never waits for a lock of the kernel's.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use qgate_cell::Claim;
use qgate_netlink::Netlink;

use crate::Trouble;
use crate::packet_socket::PacketSocket;
use crate::service::Board;
use crate::speaker::Speaker;
use crate::survey::Sites;

/// The longest that the thread sleeps while it has addresses.
const TICK: Duration = Duration::from_millis(100);
/// A thread that has not run for this long was paused.
const PAUSE_MIN: Duration = Duration::from_millis(200);
/// Packets taken in one turn, so that a storm of them can't keep a holder from speaking.
const PACKETS_MAX: usize = 8192;

pub(crate) enum Order {
    Sites(Sites),
    Claim { address: IpAddr, claim: Claim, stations: Vec<SocketAddr> },
    Stop,
}

pub(crate) struct Responder {
    poll: Poll,
    orders: Receiver<Order>,
    board: Arc<Board>,
    netlink: Netlink,
    /// Opened for the first address, since a node that has none needs no privilege.
    socket: Option<Result<PacketSocket, Trouble>>,
    speakers: BTreeMap<IpAddr, Speaker>,
}

impl Responder {
    pub(crate) fn new(poll: Poll, orders: Receiver<Order>, board: Arc<Board>) -> io::Result<Self> {
        let netlink = Netlink::open()?;
        Ok(Self { poll, orders, board, netlink, socket: None, speakers: BTreeMap::new() })
    }

    pub(crate) fn run(mut self) {
        let (mut events, mut ran_at) = (Events::with_capacity(2), Instant::now());
        loop {
            let now = Instant::now();
            if now - std::mem::replace(&mut ran_at, now) >= PAUSE_MIN {
                self.speakers.values_mut().for_each(|speaker| speaker.handle_pause(now));
            }
            while let Ok(order) = self.orders.try_recv() {
                match order {
                    Order::Sites(sites) => self.set_sites(now, sites),
                    Order::Claim { address, claim, stations } => {
                        self.set_claim(now, address, claim, &stations);
                    }
                    Order::Stop => return,
                }
            }
            let has_more = self.listen(now);
            self.speak(now);

            let timers = self.speakers.values().map(|it| it.wake_at().unwrap_or(now + TICK));
            let wait =
                timers.min().map(|at| at.saturating_duration_since(Instant::now()).min(TICK));
            // Only a signal makes this fail.
            _ = self.poll.poll(&mut events, if has_more { Some(Duration::ZERO) } else { wait });
        }
    }

    fn set_sites(&mut self, now: Instant, sites: Sites) {
        self.speakers.retain(|address, _| sites.contains_key(address));
        for (address, mut site) in sites {
            if let (Ok(_), Err(trouble)) = (&site.port, self.socket()) {
                site.port = Err(trouble.clone());
            }
            let speaker = self.speakers.entry(address).or_insert_with(|| match address {
                IpAddr::V4(address) => Speaker::new(now, address, site.clone()),
                // It has no port, so it never speaks.
                IpAddr::V6(_) => Speaker::new(now, Ipv4Addr::UNSPECIFIED, site.clone()),
            });
            speaker.set_site(now, site);
        }
    }

    fn socket(&mut self) -> &Result<PacketSocket, Trouble> {
        self.socket.get_or_insert_with(|| {
            let socket = PacketSocket::open()?;
            let source = &mut SourceFd(&socket.as_raw_fd());
            self.poll.registry().register(source, Token(1), Interest::READABLE)?;
            Ok(socket)
        })
    }

    fn set_claim(&mut self, now: Instant, address: IpAddr, claim: Claim, stations: &[SocketAddr]) {
        let Some(speaker) = self.speakers.get_mut(&address) else { return };
        let mut hops = BTreeMap::new();
        let with_hop = |station: &SocketAddr| {
            let ip = station.ip();
            let hop = (*hops.entry(ip).or_insert_with(|| self.netlink.next_hop(ip, 0)))?;
            match (hop.gateway.unwrap_or(ip), station) {
                (IpAddr::V4(hop), SocketAddr::V4(station)) => Some((hop, *station)),
                _ => None,
            }
        };
        speaker.set_claim(now, claim, stations.iter().filter_map(with_hop).collect());
    }

    /// Hands each waiting packet to the speakers that it concerns, and says if more are waiting.
    fn listen(&mut self, now: Instant) -> bool {
        let Some(Ok(socket)) = &self.socket else { return false };
        for _ in 0..PACKETS_MAX {
            let Some((interface, arp)) = socket.receive() else { return false };
            for address in [Some(arp.sender), (arp.target != arp.sender).then_some(arp.target)] {
                if let Some(speaker) = address.and_then(|ip| self.speakers.get_mut(&ip.into()))
                    && speaker.port().is_some_and(|port| port.interface == interface)
                {
                    speaker.handle_arp(now, arp);
                }
            }
        }
        true
    }

    fn speak(&mut self, now: Instant) {
        let mut packets = Vec::new();
        for speaker in self.speakers.values_mut() {
            let said = speaker.advance(now);
            packets.extend(speaker.port().map(|port| (port.interface, said)));
        }
        // The event loop must know that an address is held before its first station connects.
        self.board.publish(self.speakers.iter().map(|(&address, it)| (address, it.state())));
        let Some(Ok(socket)) = &self.socket else { return };
        for (interface, said) in packets {
            // A packet that can't be sent is like one that is lost, and all that matter are repeated.
            said.iter().for_each(|(to, packet)| drop(socket.send(interface, *to, packet)));
        }
    }
}
