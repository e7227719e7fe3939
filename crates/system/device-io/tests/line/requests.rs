//! What reaches a scripted device, and what a healthy one answers.

use std::sync::Arc;

use qgate_cell::Instant;
use qgate_config::Protocol;
use qgate_modbus::{Frame, rtu};
use qgate_priority::Mutex;

use crate::rig::Order;

pub(crate) const PROBE: [u8; 5] = [3, 0, 0, 0, 1];

#[derive(Clone, Debug)]
pub(crate) struct Received {
    /// Counts from 0.
    pub(crate) connection: usize,
    pub(crate) at: Instant,
    pub(crate) transaction: u16,
    pub(crate) unit: u8,
    pub(crate) pdu: Vec<u8>,
}

/// The requests that a device has read on all its connections.
#[derive(Clone, Default)]
pub(crate) struct Log(Arc<Mutex<Vec<Received>>>);

impl Log {
    /// Moves the first request out of `unread`, if it is whole.
    pub(crate) fn take(
        &self,
        unread: &mut Vec<u8>,
        protocol: Protocol,
        connection: usize,
        at: Instant,
    ) -> Option<Received> {
        let (Frame { transaction, unit, pdu }, length) = match protocol {
            Protocol::Tcp | Protocol::Udp => {
                Frame::parse(unread).unwrap().map(|it| (it, it.wire_len()))
            }
            Protocol::RtuOverTcp => {
                rtu::Frame::recognise_request(qgate_modbus::Layouts::STANDARD, unread)
                    .unwrap()
                    .map(|it| (Frame { transaction: 0, unit: it.unit, pdu: it.pdu }, it.wire_len()))
            }
        }?;
        let request = Received { connection, at, transaction, unit, pdu: pdu.to_vec() };
        unread.drain(..length);
        self.0.lock().push(request.clone());
        Some(request)
    }

    pub(crate) fn all(&self) -> Vec<Received> {
        self.0.lock().clone()
    }

    /// Every receipt of `order`.
    pub(crate) fn receipts(&self, order: &Order) -> Vec<Received> {
        self.all().into_iter().filter(|request| request.pdu == order.pdu).collect()
    }
}

impl Received {
    /// The frame that answers this with `pdu`.
    pub(crate) fn reply(&self, protocol: Protocol, pdu: &[u8]) -> Vec<u8> {
        let (mut bytes, &Self { transaction, unit, .. }) = (Vec::new(), self);
        match protocol {
            Protocol::Tcp | Protocol::Udp => Frame { transaction, unit, pdu }.encode(&mut bytes),
            Protocol::RtuOverTcp => rtu::Frame { unit, pdu }.encode(&mut bytes),
        }
        bytes
    }
}

/// A healthy device's answer. Each register of a read holds the read's first address.
pub(crate) fn answer_to(request: &[u8]) -> Vec<u8> {
    match *request {
        [function @ (1 | 2), _, low, 0, count] => {
            [vec![function, count.div_ceil(8)], vec![low; count.div_ceil(8).into()]].concat()
        }
        [function @ (3 | 4), high, low, 0, count] => {
            [vec![function, 2 * count], [high, low].repeat(count.into())].concat()
        }
        _ => request[..request.len().min(5)].to_vec(),
    }
}
