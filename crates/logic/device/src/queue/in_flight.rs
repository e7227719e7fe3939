//! The requests that a controller has been given and has yet to end.

use std::time::Duration;

use qgate_chain::WriteRef;
use qgate_consensus::{Fifo, Instant};

use crate::dispatch::{Asker, Poll, ReadPdu, Requester};
use crate::station_key::StationKey;

#[derive(Default)]
pub(super) struct InFlight {
    writes: Fifo<SentWrite>,
    polls: Fifo<SentPoll>,
}

/// What stays in the queue of a write whose permit has left.
pub struct SentWrite {
    pub(super) write: WriteRef,
    /// Where its answer goes.
    pub requester: Requester,
    /// When it most likely reached the gate.
    pub arrival: Instant,
    pub(crate) station: StationKey,
    /// What its controller's work clock read once only that controller kept it waiting.
    pub(crate) worked: Duration,
}

/// One station's part in a poll. A shared poll has several.
pub(super) struct SentPoll {
    /// The turn of the first of those that share it.
    pub(super) request: u64,
    /// The connection that carries it. The one for writes has number 0.
    pub(super) connection: usize,
    pub(super) at: Instant,
    pub(super) asker: Asker,
    pub(super) unit: u8,
    pub(super) pdu: ReadPdu,
}

impl InFlight {
    pub(super) fn push_write(&mut self, write: SentWrite) {
        self.writes.push_back(write);
    }

    pub(super) fn write(&self, write: WriteRef) -> Option<&SentWrite> {
        self.writes.iter().find(|it| it.write == write)
    }

    pub(super) fn remove_write(&mut self, write: WriteRef) -> Option<SentWrite> {
        let place = self.writes.iter().position(|it| it.write == write)?;
        Some(self.writes.take(place))
    }

    pub(super) fn push_poll(&mut self, poll: SentPoll) {
        self.polls.push_back(poll);
    }

    /// Whether a poll would stay behind its station's earlier ones on `connection`. A controller
    /// keeps order only within one connection.
    pub(super) fn admits(&self, asker: &Asker, connection: usize) -> bool {
        !self
            .polls
            .iter()
            .any(|it| it.connection != connection && it.asker.shares_connection(asker))
    }

    /// When the latest request that reads the same as `poll` was sent.
    pub(super) fn twin_sent_at(&self, poll: &Poll) -> Option<Instant> {
        self.polls.iter().rfind(|it| it.unit == poll.unit && it.pdu == poll.pdu).map(|it| it.at)
    }

    /// Each station's part in the request that `poll` stands for.
    pub(super) fn parts(&self, poll: &Poll) -> impl Iterator<Item = &SentPoll> + Clone {
        self.polls.iter().filter(|it| it.request == poll.turn)
    }

    /// When the oldest poll was sent whose answer counts even under another leader.
    pub(super) fn lasting_since(&self) -> Option<Instant> {
        self.polls.iter().find(|it| it.asker.outlasts_route).map(|it| it.at)
    }

    pub(super) fn askers(&self) -> impl Iterator<Item = &Asker> {
        self.polls.iter().map(|it| &it.asker)
    }

    /// Removes one station's part in that request.
    pub(super) fn pop_part(&mut self, poll: &Poll) -> Option<Asker> {
        let place = self.polls.iter().position(|it| it.request == poll.turn)?;
        Some(self.polls.take(place).asker)
    }

    pub(super) fn shrink(&mut self) {
        self.polls.shrink();
    }
}
