//! The controller's side: a server with a thread for each connection.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Barrier};
use std::thread::{self, sleep};
use std::time::Duration;

use qgate_config::Protocol;
use qgate_priority::Mutex;
use socket2::SockRef;

use super::now;
use crate::requests::{Log, Received, answer_to};
use crate::rig::{AMPLE, MS, Order};

/// [`Peer::behave`] answers a request to this unit only on [`Device::release`].
pub(super) const SLOW_UNIT: u8 = 30;

pub(super) struct Device {
    pub(super) address: SocketAddr,
    pub(super) log: Log,
    release: Arc<Barrier>,
}

/// One accepted connection.
pub(super) struct Peer {
    pub(super) stream: TcpStream,
    number: usize,
    unread: Vec<u8>,
    log: Log,
    release: Arc<Barrier>,
}

impl Device {
    /// Accepts a second connection, and resets it a moment later.
    pub(super) fn refusing_a_second_client(at: &str) -> Self {
        let slot = Mutex::new(());
        Self::at(at, move |peer| match slot.try_lock() {
            Some(_taken) => peer.behave(),
            None => {
                sleep(3 * MS);
                peer.reset();
            }
        })
    }

    pub(super) fn at(address: &str, script: impl Fn(Peer) + Send + Sync + 'static) -> Self {
        let listener = TcpListener::bind(address).unwrap();
        let (script, log, release) = (Arc::new(script), Log::default(), Arc::new(Barrier::new(2)));
        let address = listener.local_addr().unwrap();
        let device = Self { address, log: log.clone(), release: release.clone() };
        thread::spawn(move || {
            for (number, stream) in listener.incoming().flatten().enumerate() {
                stream.set_nodelay(true).unwrap();
                let (script, log, release) = (script.clone(), log.clone(), release.clone());
                let peer = Peer { stream, number, unread: Vec::new(), log, release };
                thread::spawn(move || script(peer));
            }
        });
        device
    }

    /// Waits until the device has read `order`. No line runs meanwhile.
    #[track_caller]
    pub(super) fn await_receipt(&self, order: &Order) {
        let end = now() + AMPLE;
        while self.log.receipts(order).is_empty() {
            assert!(now() < end, "{order:?} never came");
            sleep(MS);
        }
    }

    /// Returns once the device has answered `order`, which is for [`SLOW_UNIT`].
    #[track_caller]
    pub(super) fn release(&self, order: &Order) {
        self.await_receipt(order);
        self.release.wait();
        self.release.wait();
    }
}

impl Peer {
    /// Waits for the next request, or the end of the connection.
    pub(super) fn request(&mut self) -> Option<Received> {
        loop {
            let request = self.log.take(&mut self.unread, Protocol::Tcp, self.number, now());
            if request.is_some() {
                return request;
            }
            let mut buffer = [0; 4096];
            let length = self.stream.read(&mut buffer).ok().filter(|&length| length > 0)?;
            self.unread.extend(&buffer[..length]);
        }
    }

    /// Answers every request until the connection ends.
    pub(super) fn behave(mut self) {
        while let Some(request) = self.request() {
            let is_held = request.unit == SLOW_UNIT;
            is_held.then(|| self.release.wait());
            self.answer_with(&request, &answer_to(&request.pdu));
            is_held.then(|| self.release.wait());
        }
    }

    /// Answers, if the line is still there.
    pub(super) fn answer_with(&mut self, request: &Received, pdu: &[u8]) {
        _ = self.stream.write_all(&request.reply(Protocol::Tcp, pdu));
    }

    /// Ends the connection with a reset.
    pub(super) fn reset(self) {
        SockRef::from(&self.stream).set_linger(Some(Duration::ZERO)).unwrap();
    }
}
