//! The framing of messages to the kernel's firewall.

use netlink_packet_core::{DefaultNla, NLA_F_NESTED, Nla};

use crate::raw;

/// A request of the `kind` that `subsystem` defines. Only a batch's ends have a `resource`.
pub(crate) fn message(
    (subsystem, kind): (i32, i32),
    flags: u16,
    (family, resource): (i32, i32),
    attributes: &[u8],
) -> Vec<u8> {
    let [high, low] = (resource as u16).to_be_bytes();
    let body = [&[family as u8, 0, high, low], attributes].concat();
    raw::message((subsystem << 8 | kind) as u16, flags, &body)
}

/// Attributes of the kinds 1, 2 and so on.
pub(crate) fn numbered(values: &[&[u8]]) -> Vec<u8> {
    values.iter().zip(1..).flat_map(|(value, kind)| attribute(kind, value)).collect()
}

pub(crate) fn nested(kind: u16, attributes: &[u8]) -> Vec<u8> {
    attribute(kind | NLA_F_NESTED, attributes)
}

pub(crate) fn attribute(kind: u16, value: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    DefaultNla::new(kind, value.to_vec()).emit(&mut bytes).expect("it is under 64 KiB");
    bytes
}
