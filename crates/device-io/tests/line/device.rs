//! The controller's side: a server that runs a script on each connection.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use qgate_cell::Instant;
use qgate_config::Protocol;
use qgate_modbus::{Frame, rtu};
use socket2::SockRef;

use crate::rig::{Order, now};

pub(crate) const PROBE: [u8; 5] = [3, 0, 0, 0, 1];

pub(crate) struct Device {
    pub(crate) address: SocketAddr,
    log: Arc<Mutex<Vec<Received>>>,
}

/// One accepted connection.
pub(crate) struct Peer {
    pub(crate) stream: TcpStream,
    /// Counts from 0.
    pub(crate) number: usize,
    /// What has been read beyond the last request.
    pub(crate) unread: Vec<u8>,
    protocol: Protocol,
    log: Arc<Mutex<Vec<Received>>>,
}

#[derive(Clone, Debug)]
pub(crate) struct Received {
    pub(crate) connection: usize,
    pub(crate) at: Instant,
    pub(crate) transaction: u16,
    pub(crate) unit: u8,
    pub(crate) pdu: Vec<u8>,
}

impl Device {
    /// Runs `script` for each request.
    pub(crate) fn on_request(script: impl Fn(&mut Peer, Received) + Send + Sync + 'static) -> Self {
        Self::speaking(Protocol::Tcp, script)
    }

    pub(crate) fn speaking(
        protocol: Protocol,
        script: impl Fn(&mut Peer, Received) + Send + Sync + 'static,
    ) -> Self {
        Self::on_connection("127.0.0.1:0", move |mut peer| {
            peer.protocol = protocol;
            while let Some(request) = peer.request() {
                script(&mut peer, request);
            }
        })
    }

    /// Accepts a second connection, and resets it a moment later.
    pub(crate) fn refusing_a_second_client(at: &str) -> Self {
        let slot = Mutex::new(());
        Self::on_connection(at, move |peer| match slot.try_lock() {
            Ok(_taken) => peer.behave(),
            Err(_) => {
                thread::sleep(Duration::from_millis(3));
                peer.reset();
            }
        })
    }

    pub(crate) fn on_connection(at: &str, script: impl Fn(Peer) + Send + Sync + 'static) -> Self {
        let listener = TcpListener::bind(at).unwrap();
        let device = Self { address: listener.local_addr().unwrap(), log: Arc::default() };
        let (script, log) = (Arc::new(script), device.log.clone());
        thread::spawn(move || {
            for (number, stream) in listener.incoming().flatten().enumerate() {
                stream.set_nodelay(true).unwrap();
                let (script, log, protocol) = (script.clone(), log.clone(), Protocol::Tcp);
                let peer = Peer { stream, number, unread: Vec::new(), protocol, log };
                thread::spawn(move || script(peer));
            }
        });
        device
    }

    pub(crate) fn log(&self) -> Vec<Received> {
        self.log.lock().unwrap().clone()
    }

    /// Every receipt of `order`.
    pub(crate) fn receipts(&self, order: &Order) -> Vec<Received> {
        self.log().into_iter().filter(|request| request.pdu == order.pdu).collect()
    }
}

impl Peer {
    /// Waits for the next request, or the end of the connection.
    pub(crate) fn request(&mut self) -> Option<Received> {
        loop {
            let frame = match self.protocol {
                Protocol::Tcp => Frame::parse(&self.unread).ok()?.map(|it| (it, it.wire_len())),
                Protocol::RtuOverTcp => rtu::Frame::parse_request(&self.unread).ok()?.map(|it| {
                    (Frame { transaction: 0, unit: it.unit, pdu: it.pdu }, it.wire_len())
                }),
            };
            if let Some((Frame { transaction, unit, pdu }, length)) = frame {
                let (connection, at, pdu) = (self.number, now().instant, pdu.to_vec());
                let request = Received { connection, at, transaction, unit, pdu };
                self.unread.drain(..length);
                self.log.lock().unwrap().push(request.clone());
                return Some(request);
            }
            let mut buffer = [0; 4096];
            let length = self.stream.read(&mut buffer).ok().filter(|&length| length > 0)?;
            self.unread.extend(&buffer[..length]);
        }
    }

    /// Answers every request until the connection ends.
    pub(crate) fn behave(mut self) {
        while let Some(request) = self.request() {
            self.answer(&request);
        }
    }

    pub(crate) fn answer(&mut self, request: &Received) {
        self.answer_with(request, &answer_to(&request.pdu));
    }

    pub(crate) fn answer_with(&mut self, request: &Received, pdu: &[u8]) {
        self.send(&self.frame(request, pdu));
    }

    pub(crate) fn frame(&self, request: &Received, pdu: &[u8]) -> Vec<u8> {
        let (mut bytes, &Received { transaction, unit, .. }) = (Vec::new(), request);
        match self.protocol {
            Protocol::Tcp => Frame { transaction, unit, pdu }.encode(&mut bytes),
            Protocol::RtuOverTcp => rtu::Frame { unit, pdu }.encode(&mut bytes),
        }
        bytes
    }

    /// Sends `bytes`, if the line is still there to take them.
    pub(crate) fn send(&mut self, bytes: &[u8]) {
        _ = self.stream.write_all(bytes);
    }

    /// Ends the connection with a reset.
    pub(crate) fn reset(self) {
        SockRef::from(&self.stream).set_linger(Some(Duration::ZERO)).unwrap();
    }
}

/// A healthy device's answer. Each register of a read holds the read's first address.
pub(crate) fn answer_to(request: &[u8]) -> Vec<u8> {
    match *request {
        [3, high, low, 0, count] => [vec![3, 2 * count], [high, low].repeat(count.into())].concat(),
        _ => request[..request.len().min(5)].to_vec(),
    }
}
