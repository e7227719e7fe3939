//! What a resend has in common with its original, and the digests by which either is looked up.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::net::IpAddr;

use qgate_chain::Write;

#[derive(Clone, Copy, PartialEq, Hash)]
pub(super) struct Key<'a> {
    pub(super) transaction: u16,
    pub(super) host: IpAddr,
    pub(super) controller: &'a str,
    pub(super) unit: u8,
    pub(super) pdu: &'a [u8],
}

/// A write's transaction id, unit and host.
pub(super) type Sender = (u16, u8, IpAddr);

impl<'a> Key<'a> {
    pub(super) fn of(
        &Write { station, controller, unit, transaction, pdu, .. }: &Write<'a>,
    ) -> Self {
        Self { transaction, host: station.ip(), controller, unit, pdu }
    }

    pub(super) fn sender(&self) -> Sender {
        (self.transaction, self.unit, self.host)
    }
}

/// The same in every process, so that a simulated run repeats.
pub(super) fn digest(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}
