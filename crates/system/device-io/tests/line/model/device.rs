//! The controller's side: a server that runs a script on each connection.

use std::cell::Cell;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use qgate_config::Protocol;

use super::clock::{self, now, sleep, until};
use super::network::{self, Stream};
use crate::requests::{Log, Received, answer_to};
use crate::rig::MS;

pub(super) struct Device {
    pub(super) address: SocketAddr,
    pub(super) log: Log,
}

/// One accepted connection. Dropping it closes it.
pub(super) struct Peer {
    pub(super) stream: Stream,
    /// Counts from 0.
    pub(super) number: usize,
    /// What has been read beyond the last request.
    pub(super) unread: Vec<u8>,
    /// How long to wait for a request.
    pub(super) patience: Duration,
    pub(super) protocol: Protocol,
    log: Log,
}

impl Device {
    /// Runs `script` for each request.
    pub(super) fn on_request(script: impl AsyncFn(&mut Peer, Received) + 'static) -> Self {
        Self::speaking(Protocol::Tcp, script)
    }

    pub(super) fn speaking(
        protocol: Protocol,
        script: impl AsyncFn(&mut Peer, Received) + 'static,
    ) -> Self {
        Self::on_connection(async move |mut peer| {
            peer.protocol = protocol;
            while let Some(request) = peer.request().await {
                script(&mut peer, request).await;
            }
        })
    }

    /// Accepts a second connection, and resets it a moment later.
    pub(super) fn refusing_a_second_client() -> Self {
        let is_taken = Cell::new(false);
        Self::on_connection(async move |peer| {
            if is_taken.replace(true) {
                sleep(3 * MS).await;
                return peer.stream.reset();
            }
            peer.behave().await;
            is_taken.set(false);
        })
    }

    pub(super) fn on_connection(script: impl AsyncFn(Peer) + 'static) -> Self {
        let device = Self { address: network::unused_address(), log: Log::default() };
        let (script, log, mut number) = (Rc::new(script), device.log.clone(), 0);
        network::listen(device.address, move |stream| {
            let (script, log, protocol) = (script.clone(), log.clone(), Protocol::Tcp);
            let peer =
                Peer { stream, number, unread: Vec::new(), patience: Duration::MAX, protocol, log };
            clock::spawn(async move { script(peer).await });
            number += 1;
        });
        device
    }
}

impl Peer {
    /// Waits for the next request, or the end of the connection.
    pub(super) async fn request(&mut self) -> Option<Received> {
        loop {
            let request = self.log.take(&mut self.unread, self.protocol, self.number, now());
            if request.is_some() {
                return request;
            }
            let end = now() + self.patience;
            until(|| self.stream.is_readable() || now() >= end).await;
            self.unread.extend(Some(self.stream.read()).filter(|bytes| !bytes.is_empty())?);
        }
    }

    /// Answers every request until the connection ends.
    pub(super) async fn behave(mut self) {
        while let Some(request) = self.request().await {
            self.answer(&request);
        }
    }

    pub(super) fn answer(&self, request: &Received) {
        self.answer_with(request, &answer_to(&request.pdu));
    }

    pub(super) fn answer_with(&self, request: &Received, pdu: &[u8]) {
        self.send(&self.frame(request, pdu));
    }

    pub(super) fn frame(&self, request: &Received, pdu: &[u8]) -> Vec<u8> {
        request.reply(self.protocol, pdu)
    }

    pub(super) fn send(&self, bytes: &[u8]) {
        self.stream.write(bytes);
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.stream.close();
    }
}
