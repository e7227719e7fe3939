//! Packet sockets that hear ARP and the first packets of connections on every interface, and send on any.

#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::io;
use std::mem::MaybeUninit;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsRawFd, RawFd};

use qgate_config::{Port, Transport};
use socket2::{Domain, SockAddr, SockAddrStorage, SockFilter, Socket, Type};

use crate::arp::{Arp, Frame};

/// Room for a hall's announcements, which all come at once.
const RECEIVE_BUFFER_BYTES: usize = 1 << 20;

/// The part of a packet that is read. It holds any ARP packet, and any IP header with the next 14 bytes.
const HEAD_BYTES: usize = 74;
const SYN: u8 = 2;
const RESET: u8 = 4;
const ACK: u8 = 0x10;

/// A SYN or a datagram, either of which may be the first packet of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Opener {
    pub(crate) interface: u32,
    pub(crate) from: Ipv4Addr,
    pub(crate) to: Ipv4Addr,
    pub(crate) port: Port,
    /// That of a SYN.
    pub(crate) sequence: Option<u32>,
}

/// A TCP segment that follows the handshake.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Segment {
    pub(crate) interface: u32,
    pub(crate) from: SocketAddrV4,
    pub(crate) to: SocketAddrV4,
    pub(crate) sequence: u32,
    pub(crate) acknowledgement: u32,
    /// That of its data.
    pub(crate) len: u32,
    pub(crate) is_reset: bool,
}

pub(crate) enum Heard {
    Opener(Opener),
    Segment(Segment),
}

/// Which IP packets the kernel passes on.
#[derive(Clone, Default, PartialEq)]
struct Choice {
    /// None that goes to these addresses, and no datagram to these ports.
    ignored: (BTreeSet<Ipv4Addr>, BTreeSet<Port>),
    /// The [`Segment`]s from and to these.
    watched: BTreeSet<Ipv4Addr>,
}

/// Its descriptor is that of the socket for ARP, since no SYN is worth waking for.
pub(crate) struct PacketSocket {
    arp: Socket,
    openers: Socket,
    choice: Choice,
}

impl PacketSocket {
    pub(crate) fn open() -> io::Result<Self> {
        let open = |protocol: libc::c_int| {
            let protocol = i32::from((protocol as u16).to_be());
            Socket::new(Domain::PACKET, Type::DGRAM.nonblocking(), Some(protocol.into()))
        };
        let (arp, openers) = (open(libc::ETH_P_ARP)?, open(libc::ETH_P_IP)?);
        arp.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        let choice = Choice::default();
        openers.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        openers.attach_filter(&filter(&choice))?;
        Ok(Self { arp, openers, choice })
    }

    pub(crate) fn send(&self, Frame { interface, to, packet }: Frame) -> io::Result<()> {
        let (protocol, bytes) = packet.encode();
        let mut storage = SockAddrStorage::zeroed();
        // SAFETY: `sockaddr_ll` is one of the platform's address types, and zeros are valid in it.
        let address = unsafe { storage.view_as::<libc::sockaddr_ll>() };
        address.sll_family = libc::AF_PACKET as _;
        address.sll_protocol = protocol.0.to_be();
        address.sll_ifindex = interface as _;
        address.sll_halen = to.0.len() as _;
        address.sll_addr[..to.0.len()].copy_from_slice(&to.0);
        // SAFETY: the storage holds a `sockaddr_ll`, and this is its length.
        let address = unsafe { SockAddr::new(storage, size_of::<libc::sockaddr_ll>() as _) };
        self.arp.send_to(&bytes, &address).map(drop)
    }

    /// The next ARP packet that was meant for this machine, the interface that it came by, and
    /// whether it was a broadcast.
    pub(crate) fn receive(&self) -> Option<(u32, Arp, bool)> {
        receive(&self.arp, Arp::parse)
    }

    pub(crate) fn receive_ip(&self) -> Option<Heard> {
        let parse = |packet: &[u8]| {
            Segment::parse(packet)
                .map(Heard::Segment)
                .or_else(|| Opener::parse(packet).map(Heard::Opener))
        };
        Some(match receive(&self.openers, parse)? {
            (interface, Heard::Opener(it), _) => Heard::Opener(Opener { interface, ..it }),
            (interface, Heard::Segment(it), _) => Heard::Segment(Segment { interface, ..it }),
        })
    }

    /// Has the kernel keep back what goes to these addresses, and the datagrams to these ports.
    pub(crate) fn ignore(&mut self, addresses: &BTreeSet<Ipv4Addr>, ports: BTreeSet<Port>) {
        self.choose(Choice { ignored: (addresses.clone(), ports), ..self.choice.clone() });
    }

    /// Has it pass on the [`Segment`]s from and to these addresses.
    pub(crate) fn watch(&mut self, watched: BTreeSet<Ipv4Addr>) {
        if watched != self.choice.watched {
            self.choose(Choice { watched, ..self.choice.clone() });
        }
    }

    fn choose(&mut self, choice: Choice) {
        if choice != self.choice {
            // The old filter stays if this one is too long.
            _ = self.openers.attach_filter(&filter(&choice));
            self.choice = choice;
        }
    }
}

impl Segment {
    fn parse(packet: &[u8]) -> Option<Self> {
        let word = |at: usize| Some(u32::from_be_bytes(*packet.get(at..)?.first_chunk()?));
        let (total, start) = (word(0)? & 0xffff, usize::from(packet[0] & 0xf) * 4);
        let (ports, &[offset, flags]) = (word(start)?, packet.get(start + 12..)?.first_chunk()?);
        let is_tcp = i32::from(*packet.get(9)?) == libc::IPPROTO_TCP;
        (is_tcp && flags & SYN == 0).then_some(Self {
            interface: 0,
            from: SocketAddrV4::new(word(12)?.into(), (ports >> 16) as u16),
            to: SocketAddrV4::new(word(16)?.into(), ports as u16),
            sequence: word(start + 4)?,
            acknowledgement: word(start + 8)?,
            len: total.saturating_sub(start as u32 + u32::from(offset >> 4) * 4),
            is_reset: flags & RESET != 0,
        })
    }
}

impl Opener {
    fn parse(packet: &[u8]) -> Option<Self> {
        let word = |at: usize| Some(u32::from_be_bytes(*packet.get(at..)?.first_chunk()?));
        let (from, to) = (word(12)?.into(), word(16)?.into());
        let start = usize::from(packet[0] & 0xf) * 4;
        let (port, sequence) = match packet[9].into() {
            libc::IPPROTO_TCP if packet.get(start + 13)? & ACK == 0 => {
                (Port::tcp(word(start)? as u16), word(start + 4))
            }
            libc::IPPROTO_UDP => (Port::udp(word(start)? as u16), None),
            _ => return None,
        };
        Some(Self { interface: 0, from, to, port, sequence })
    }
}

/// A program that passes the IPv4 packets for this machine which are [`Opener`]s, or watched.
fn filter(Choice { ignored: (addresses, ports), watched }: &Choice) -> Vec<SockFilter> {
    use libc::{
        BPF_ABS, BPF_B, BPF_H, BPF_IND, BPF_JA, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET, BPF_W,
    };
    let op = |code: u32, value| SockFilter::new(code as u16, 0, 0, value);
    let skip = |test, value, [if_true, if_false]: [u8; 2]| {
        SockFilter::new((BPF_JMP | test) as u16, if_true, if_false, value)
    };
    let drop_if = |test, value| [skip(test, value, [0, 1]), op(BPF_RET, 0)];
    let drop_unless = |value| [skip(BPF_JEQ, value, [1, 0]), op(BPF_RET, 0)];

    let mut udp = Vec::from(drop_unless(libc::IPPROTO_UDP as u32));
    udp.push(op(BPF_LD | BPF_H | BPF_IND, 2));
    let ports = ports.iter().filter(|it| it.transport == Transport::Udp);
    udp.extend(ports.flat_map(|it| drop_if(BPF_JEQ, it.number.into())));

    let mut program =
        vec![op(libc::BPF_LDX | BPF_B | libc::BPF_MSH, 0), op(BPF_LD | BPF_B | BPF_ABS, 9)];
    // `None` stands for a jump past both protocols' parts.
    let keep_if = |value| [Some(skip(BPF_JEQ, value, [0, 1])), None];
    // In an opener, of the flags SYN and ACK, only the first is set.
    let flags =
        [op(BPF_LD | BPF_B | BPF_IND, 13), op(libc::BPF_ALU | libc::BPF_AND, (SYN | ACK).into())];
    let mut tcp = Vec::from(flags.map(Some));
    tcp.extend(keep_if(SYN.into()));
    for place in [12, 16].into_iter().filter(|_| !watched.is_empty()) {
        tcp.push(Some(op(BPF_LD | BPF_W | BPF_ABS, place)));
        tcp.extend(watched.iter().flat_map(|it| keep_if(it.to_bits())));
    }
    tcp.push(Some(op(BPF_RET, 0)));
    let jump = |len: usize| op(BPF_JMP | BPF_JA, len as u32);
    program.extend([skip(BPF_JEQ, libc::IPPROTO_TCP as u32, [1, 0]), jump(tcp.len())]);
    let lens_left = (0..tcp.len() + udp.len()).rev();
    program.extend(tcp.into_iter().zip(lens_left).map(|(it, left)| it.unwrap_or(jump(left))));
    program.extend(udp);
    // A later fragment has no ports.
    program.push(op(BPF_LD | BPF_H | BPF_ABS, 6));
    program.extend(drop_if(BPF_JSET, 0x1fff));
    program.push(op(BPF_LD | BPF_W | BPF_ABS, (libc::SKF_AD_OFF + libc::SKF_AD_PKTTYPE) as u32));
    program.extend(drop_unless(libc::PACKET_HOST.into()));
    program.push(op(BPF_LD | BPF_W | BPF_ABS, 16));
    program.extend(addresses.iter().flat_map(|it| drop_if(BPF_JEQ, it.to_bits())));
    program.push(op(BPF_RET, HEAD_BYTES as u32));
    program
}

impl AsRawFd for PacketSocket {
    fn as_raw_fd(&self) -> RawFd {
        self.arp.as_raw_fd()
    }
}

fn receive<T>(socket: &Socket, parse: impl Fn(&[u8]) -> Option<T>) -> Option<(u32, T, bool)> {
    let mut buffer = [MaybeUninit::uninit(); HEAD_BYTES];
    loop {
        let (len, from) = socket.recv_from(&mut buffer).ok()?;
        // SAFETY: the kernel has filled this many bytes.
        let bytes = unsafe { buffer[..len].assume_init_ref() };
        let mut storage = from.as_storage();
        // SAFETY: a packet socket's addresses are of this type.
        let from = unsafe { storage.view_as::<libc::sockaddr_ll>() };
        if let Some(packet) = parse(bytes)
            && from.sll_pkttype != libc::PACKET_OTHERHOST
        {
            let is_broadcast = from.sll_pkttype == libc::PACKET_BROADCAST;
            return Some((from.sll_ifindex as u32, packet, is_broadcast));
        }
    }
}
