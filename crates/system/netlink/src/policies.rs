//! IPsec policies that discard packets which the machine would forward, as
//! `ip xfrm policy add dst ADDRESS dir fwd action block` lays them.
//!
//! The numbers and layouts are from `linux/xfrm.h`.

use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;

use netlink_packet_core::NLM_F_DUMP;
use netlink_sys::Socket;

use crate::raw::{exchange, message};

const XFRM_MSG_NEWPOLICY: u16 = 0x13;
const XFRM_MSG_DELPOLICY: u16 = 0x14;
const XFRM_MSG_GETPOLICY: u16 = 0x15;
const XFRM_POLICY_FWD: u8 = 2;
const XFRM_POLICY_BLOCK: u8 = 1;

/// An `xfrm_selector`, with which every message begins.
type Selector = [u8; 56];

/// A blocking connection to IPsec's policies, in the network namespace of the thread that opened it.
pub struct Policies(Socket);

impl Policies {
    /// Connects. This needs no privilege, though all else needs `CAP_NET_ADMIN`.
    pub fn open() -> io::Result<Self> {
        Socket::new(libc::NETLINK_XFRM).map(Self)
    }

    /// Leaves `owner` with one policy against forwarding `to` each address, and with no other.
    pub fn block(&self, owner: u32, to: &BTreeSet<IpAddr>) -> io::Result<()> {
        let owner = owner.to_ne_bytes();
        let ask = |kind, flags, parts: &[&[u8]]| {
            exchange(&self.0, &message(kind, flags, &parts.concat()))
        };
        let all = ask(XFRM_MSG_GETPOLICY, NLM_F_DUMP, &[])?;
        let selectors = all.iter().filter_map(|it| it.first_chunk().copied());
        let laid: BTreeSet<Selector> =
            selectors.filter(|it: &Selector| it.ends_with(&owner)).collect();
        let wanted = BTreeSet::from_iter(to.iter().map(|&it| selector(it, owner)));
        for selector in wanted.difference(&laid) {
            // The zeros give it no limits, the first priority and any index.
            let verdict = [XFRM_POLICY_FWD, XFRM_POLICY_BLOCK, 0, 0, 0, 0, 0, 0];
            ask(XFRM_MSG_NEWPOLICY, 0, &[selector, &[0; 104], &verdict])?;
        }
        for selector in laid.difference(&wanted) {
            ask(XFRM_MSG_DELPOLICY, 0, &[selector, &[0, 0, 0, 0, XFRM_POLICY_FWD, 0, 0, 0]])?;
        }
        Ok(())
    }
}

/// The owner stands in the field `user`, which tells two policies apart and picks no packets.
fn selector(to: IpAddr, owner: [u8; 4]) -> Selector {
    let (family, address) = match to {
        IpAddr::V4(it) => (libc::AF_INET, it.octets().to_vec()),
        IpAddr::V6(it) => (libc::AF_INET6, it.octets().to_vec()),
    };
    let mut selector = [0; 56];
    selector[..address.len()].copy_from_slice(&address);
    selector[40..42].copy_from_slice(&(family as u16).to_ne_bytes());
    selector[42] = 8 * address.len() as u8;
    selector[52..].copy_from_slice(&owner);
    selector
}
