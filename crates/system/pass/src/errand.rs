//! One visit to a cell's engine, on its event loop.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use qgate_cell::{CellId, Engine, Journal, Now};
use qgate_chain::{
    CloseCause, Closed, Hash, Opened, Origin, Passage, Record, Renewed, Transport, WallTime,
};

use crate::service::{Mailbox, Message};

/// Some records for a cell's chain, and a question about the earlier ones.
pub struct Errand {
    pub(crate) cell: String,
    pub(crate) entries: Vec<Entry>,
    pub(crate) lease_ms: u32,
    /// The hash of the revision that has judged the connections.
    pub(crate) revision: Option<Hash>,
    /// The devices whose addresses it asks for.
    pub(crate) named: Arc<[String]>,
    pub(crate) reply_to: Mailbox,
}

/// A record that has yet to get its id and its time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Entry {
    Opened(Opening),
    Renewed,
    Closed { of: u64, ending: Ending },
}

/// As in [`Opened`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Opening {
    pub(crate) transport: Transport,
    pub(crate) is_outbound: bool,
    pub(crate) remote: SocketAddr,
    pub(crate) port: u16,
    pub(crate) remote_name: String,
    pub(crate) controller: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Ending {
    pub(crate) cause: CloseCause,
    /// To the controller, and from it.
    pub(crate) bytes: [u64; 2],
}

/// What an errand found in a cell that the node still has.
#[derive(Default)]
pub(crate) struct Report {
    /// The id of each entry that the engine took.
    pub(crate) ids: Vec<Option<Origin>>,
    /// Each process's newest committed record.
    pub(crate) committed: Vec<Origin>,
    /// The connections that the committed records leave open.
    pub(crate) passages: Vec<Passage>,
    /// Whether the chain runs the errand's revision.
    pub(crate) has_revision: bool,
    /// Where the committed records have each named device.
    pub(crate) places: Vec<(String, Option<IpAddr>)>,
}

impl Errand {
    /// Its cell's name.
    pub fn cell(&self) -> &str {
        &self.cell
    }

    /// Carries it out, and sends the answer.
    pub fn run<J: Journal>(self, engine: &mut Engine<J>, now: Now) {
        let report = self.report(engine, now);
        self.reply_to.send(Message::Report(self.cell, report));
    }

    fn report<J: Journal>(&self, engine: &mut Engine<J>, now: Now) -> Option<Report> {
        let cell = CellId::of(&self.cell);
        let chain = engine.applied(cell)?;
        let (committed, passages) = (chain.origins().to_vec(), chain.passages().to_vec());
        let has_revision = chain.revision().map(|it| it.hash) == self.revision;
        let place = |it: &String| (it.clone(), chain.destination(it).map(|it| it.address));
        let places = self.named.iter().map(place).collect();
        // Without a quorum, records of connections that never came about would pile up.
        let may_lease =
            !self.entries.is_empty() && has_revision && engine.cell_status(cell)?.writable;
        let offer = |entry: &Entry| {
            let make = |origin| entry.record((origin, now.wall), self.lease_ms, &passages);
            let is_due = may_lease || matches!(entry, Entry::Closed { .. });
            is_due.then(|| engine.handle_record(now, cell, make))?
        };
        Some(Report {
            ids: self.entries.iter().map(offer).collect(),
            committed,
            passages,
            has_revision,
            places,
        })
    }
}

impl Report {
    pub(crate) fn has_committed(&self, id: Origin) -> bool {
        self.committed
            .iter()
            .any(|it| it.incarnation == id.incarnation && it.sequence >= id.sequence)
    }
}

impl Entry {
    /// `open` are the connections that the chain leaves open.
    pub(crate) fn record(
        &self,
        (origin, time): (Origin, WallTime),
        lease_ms: u32,
        open: &[Passage],
    ) -> Record<'_> {
        match *self {
            Self::Opened(Opening {
                transport,
                is_outbound,
                remote,
                port,
                ref remote_name,
                ref controller,
            }) => Record::Opened(Opened {
                origin,
                time,
                lease_ms,
                transport,
                is_outbound,
                remote,
                port,
                remote_name,
                controller,
            }),
            Self::Renewed => Record::Renewed(Renewed { origin, time, lease_ms }),
            Self::Closed { of, ending: Ending { cause, bytes } } => {
                let [bytes_to_controller, bytes_from_controller] = bytes;
                Record::Closed(Closed {
                    origin,
                    time,
                    of,
                    cause,
                    may_set_values: open.iter().all(|it| it.index != of || it.reaches_beyond(&[])),
                    bytes_to_controller,
                    bytes_from_controller,
                })
            }
        }
    }
}
