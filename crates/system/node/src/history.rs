//! Joins the store's history services to the node's keys and authenticated connections.

use std::io;
use std::sync::Arc;

use aws_lc_rs::signature::Ed25519KeyPair;
use qgate_cell::{CellId, Phase};
use qgate_chain::Hash;
use qgate_config::NodeSecret;
use qgate_config::keys::Marks;
use qgate_history::SignedHead;
use qgate_store::{Network, Services, Store, Stream};

use crate::setup::SharedSetup;
use crate::transport::handshake::{self, Inbound, Purpose};
use crate::transport::{Paced, Trusted};

/// Catch-up, the exchange of signed heads, and scrubbing.
#[derive(Clone)]
pub(crate) struct HistoryServices {
    services: Arc<Services>,
    setup: SharedSetup,
}

/// The node's key in AWS-LC, whose signatures take half the time. Every flush waits for one.
pub(crate) struct Signer(Ed25519KeyPair);

impl Signer {
    pub(crate) fn new(secret: &NodeSecret) -> Self {
        let key = secret.signing_key();
        let pair = Ed25519KeyPair::from_seed_and_public_key(
            key.as_bytes(),
            key.verifying_key().as_bytes(),
        );
        Self(pair.expect("both libraries derive the same public key"))
    }

    fn sign(&self, message: &[u8]) -> [u8; 64] {
        self.0.sign(message).as_ref().try_into().expect("an Ed25519 signature has 64 bytes")
    }
}

impl HistoryServices {
    pub(crate) fn start(store: &Store, setup: SharedSetup) -> Self {
        Self { services: Arc::new(Services::start(store, setup.clone())), setup }
    }

    /// Serves a peer's connection until it ends, on the caller's thread.
    pub(crate) fn serve(&self, peer: &str, stream: Inbound) {
        if let Ok(socket) = stream.sock.try_clone() {
            self.services.serve(peer, Paced::new(Trusted::new(stream, peer, &self.setup), socket));
        }
    }

    /// Starts copying a cell's history from a peer. This doesn't wait.
    pub(crate) fn fetch(&self, cell: CellId, peer: &str) {
        self.services.fetch(cell, peer);
    }

    /// Lets `qgate archive` know of a halt, and of its end. A recovery may end either way.
    pub(crate) fn note_phase(&self, cell: CellId, phase: Phase) {
        if phase != Phase::Recovering {
            self.services.set_halted(cell, phase == Phase::Halted);
        }
    }
}

impl Network for SharedSetup {
    fn peers(&self, cell: &str) -> Vec<String> {
        let setup = self.current();
        let members = setup.plant.cell(cell).into_iter().flat_map(|cell| &cell.nodes);
        members.filter(|member| **member != setup.name).cloned().collect()
    }

    fn replaced_at(&self, cell: &str, node: &str) -> Option<u64> {
        self.current().roster.placement(cell)?.former.get(node).copied()
    }

    fn last_run(&self) -> Option<u64> {
        let setup = self.current();
        Marks::of(&setup.file, setup.keys.plant_id(), &setup.name).last_run()
    }

    fn note_run(&self, run: u64) {
        let setup = self.current();
        let marks = Marks::of(&setup.file, setup.keys.plant_id(), &setup.name);
        if let Err(error) = marks.add_run(run) {
            tracing::warn!("can't note this run in {}: {error}", marks.path.display());
        }
    }

    fn connect(&self, peer: &str) -> io::Result<Box<dyn Stream>> {
        let stream = handshake::connect(&self.current(), peer, Purpose::History);
        Ok(Box::new(Trusted::new(stream.map_err(io::Error::other)?, peer, self)))
    }

    fn sign(&self, cell: &str, len: u64, hash: Hash) -> SignedHead {
        let setup = self.current();
        let plant = setup.keys.plant_id();
        SignedHead::sign_with(|it| setup.signer.sign(it), &plant.0, cell, &setup.name, len, hash)
    }

    fn is_genuine(&self, cell: &str, head: &SignedHead) -> bool {
        let setup = self.current();
        // Retired keys count too, since catch-up copies the signatures of years ago.
        let mut keys = setup.keys.of(&head.node).iter();
        keys.any(|public| head.is_signed_by(&public.key, &setup.keys.plant_id().0, cell))
    }
}
