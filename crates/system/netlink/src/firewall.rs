//! A table of nftables that discards packets which the machine would forward.
//!
//! The attributes' numbers are from `linux/netfilter/nf_tables.h`.

use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;

use libc::{NFNL_SUBSYS_NFTABLES, NFPROTO_INET, NFPROTO_IPV4, NFPROTO_IPV6, NFT_REG_1};
use netlink_packet_core::{NLM_F_APPEND, NLM_F_CREATE, NLM_F_DUMP};
use netlink_sys::Socket;

use crate::netfilter::{attribute, message, nested, numbered};
use crate::raw::exchange;

const CHAIN: &[u8] = b"forward\0";
/// An attribute holds at most 64 KiB.
const ELEMENTS_AT_ONCE: usize = 1024;

/// A kind of message, and its attributes.
type Order = (i32, Vec<u8>);

/// A blocking connection to nftables, in the network namespace of the thread that opened it.
pub struct Firewall(Socket);

impl Firewall {
    /// Connects. This needs no privilege, though all else needs `CAP_NET_ADMIN`.
    pub fn open() -> io::Result<Self> {
        Socket::new(libc::NETLINK_NETFILTER).map(Self)
    }

    /// Replaces `table` in one step, with one that discards what would be forwarded `to` an address
    /// or `from` an interface. Neither need exist yet. If there is none, the table only goes.
    pub fn block(
        &self,
        table: &str,
        to: &BTreeSet<IpAddr>,
        from: &BTreeSet<String>,
    ) -> io::Result<()> {
        let table = &[table.as_bytes(), b"\0"].concat();
        // Only a table that exists can be deleted.
        let of_table = |kind| (kind, numbered(&[table]));
        let mut orders = vec![of_table(libc::NFT_MSG_NEWTABLE), of_table(libc::NFT_MSG_DELTABLE)];
        if !to.is_empty() || !from.is_empty() {
            let hook = nested(4, &numbered(&[&number(libc::NF_INET_FORWARD), &number(0)]));
            let chain = [attribute(1, table), attribute(3, CHAIN), hook].concat();
            orders.extend([of_table(libc::NFT_MSG_NEWTABLE), (libc::NFT_MSG_NEWCHAIN, chain)]);
            orders.extend([false, true].into_iter().flat_map(|is_v6| block_to(table, is_v6, to)));
            orders.extend(from.iter().map(|interface| block_from(table, interface)));
        }
        let end = |kind| message((0, kind), 0, (0, NFNL_SUBSYS_NFTABLES), &[]);
        let mut batch = end(libc::NFNL_MSG_BATCH_BEGIN);
        for (kind, attributes) in orders {
            let creates = if kind == libc::NFT_MSG_DELTABLE { 0 } else { NLM_F_CREATE };
            let appends = if kind == libc::NFT_MSG_NEWRULE { NLM_F_APPEND } else { 0 };
            batch.extend(request(kind, creates | appends, &attributes));
        }
        batch.extend(end(libc::NFNL_MSG_BATCH_END));
        exchange(&self.0, &batch).map(drop)
    }

    /// The kernel's description of `table` and its rules, which changes if either is touched.
    pub fn describe(&self, table: &str) -> io::Result<Vec<u8>> {
        let name = numbered(&[&[table.as_bytes(), b"\0"].concat()]);
        let itself = match exchange(&self.0, &request(libc::NFT_MSG_GETTABLE, 0, &name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            other => other?,
        };
        let rules = exchange(&self.0, &request(libc::NFT_MSG_GETRULE, NLM_F_DUMP, &name))?;
        // Netfilter's header counts the changes to all tables.
        Ok(itself.iter().chain(&rules).flat_map(|it| it.iter().skip(4)).copied().collect())
    }
}

/// A set with the addresses of one family, and the rule `ip daddr @SET drop`.
fn block_to(table: &[u8], is_v6: bool, addresses: &BTreeSet<IpAddr>) -> Vec<Order> {
    // The key's type only tells `nft` how to print it.
    let (set, family, key_type, offset, len) = match is_v6 {
        false => (b"controllers4\0", NFPROTO_IPV4, 7, 16, 4),
        true => (b"controllers6\0", NFPROTO_IPV6, 8, 24, 16),
    };
    let definition = numbered(&[table, set, &number(0), &number(key_type), &number(len)]);
    let id = attribute(10, &number(family));
    let mut orders = vec![(libc::NFT_MSG_NEWSET, [definition, id].concat())];
    let keys = addresses.iter().filter(|it| it.is_ipv6() == is_v6).map(|it| match it {
        IpAddr::V4(it) => numbered(&[&it.octets()]),
        IpAddr::V6(it) => numbered(&[&it.octets()]),
    });
    for elements in
        Vec::from_iter(keys.map(|it| nested(1, &nested(1, &it)))).chunks(ELEMENTS_AT_ONCE)
    {
        let list = [numbered(&[table, set]), nested(3, &elements.concat())].concat();
        orders.push((libc::NFT_MSG_NEWSETELEM, list));
    }
    let place = [NFT_REG_1, libc::NFT_PAYLOAD_NETWORK_HEADER, offset, len].map(number);
    let matches = [
        has(libc::NFT_META_NFPROTO, &[family as u8]),
        expression(b"payload\0", &numbered(&place.each_ref().map(|it| &it[..]))),
        expression(b"lookup\0", &numbered(&[set, &number(NFT_REG_1)])),
    ];
    orders.push(drop_rule(table, &matches.concat()));
    orders
}

/// The rule `iifname INTERFACE drop`.
fn block_from(table: &[u8], interface: &str) -> Order {
    let mut name = interface.as_bytes().to_vec();
    name.resize(libc::IFNAMSIZ, 0);
    drop_rule(table, &has(libc::NFT_META_IIFNAME, &name))
}

fn drop_rule(table: &[u8], matches: &[u8]) -> Order {
    let verdict = nested(2, &nested(2, &numbered(&[&number(libc::NF_DROP)])));
    let register = numbered(&[&number(libc::NFT_REG_VERDICT)]);
    let drop = expression(b"immediate\0", &[register, verdict].concat());
    let expressions = nested(4, &[matches, &drop].concat());
    (libc::NFT_MSG_NEWRULE, [numbered(&[table, CHAIN]), expressions].concat())
}

/// Matches a packet whose property `key` has this `value`.
fn has(key: i32, value: &[u8]) -> Vec<u8> {
    let load = numbered(&[&number(NFT_REG_1), &number(key)]);
    let equals = numbered(&[&number(NFT_REG_1), &number(libc::NFT_CMP_EQ)]);
    let comparison = [equals, nested(3, &numbered(&[value]))].concat();
    [expression(b"meta\0", &load), expression(b"cmp\0", &comparison)].concat()
}

fn expression(name: &[u8], attributes: &[u8]) -> Vec<u8> {
    nested(1, &[numbered(&[name]), nested(2, attributes)].concat())
}

fn request(kind: i32, flags: u16, attributes: &[u8]) -> Vec<u8> {
    message((NFNL_SUBSYS_NFTABLES, kind), flags, (NFPROTO_INET, 0), attributes)
}

fn number(value: i32) -> [u8; 4] {
    value.to_be_bytes()
}
