//! All that can end a sleep, in one table that yields one next deadline.

use qgate_cell::{Instant, Journal};

use crate::{Io, Network, Shard};

/// Something for which a shard must wake although no socket has news.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timer {
    /// The look for what has no timer of its own.
    Sweep,
    /// The engine's beat, a suspicion, a flush or a cell's timer.
    Engine,
    /// A packet to a peer.
    Peers,
    /// A line's timer.
    Lines,
    /// The answers to polls that have gathered.
    Answers,
    /// The next pings, if nobody is heard.
    Pings,
    /// The probes of the stations' connections.
    Probes,
    /// The next look for an acknowledgement that a repeat waits for.
    Receipts,
    /// The next look at the connections that are moving between nodes.
    Handover,
    /// The next step for the connections that outlive a node.
    Keeping,
}

impl<J: Journal, N: Network> Shard<J, N> {
    /// The timer that is due first, and when. That may be in the past.
    pub fn next_timer(&self, io: &impl Io<J, Network = N>) -> (Instant, Timer) {
        let Self { engine, stations, lines, .. } = self;
        let sweep = (self.sweep_at, Timer::Sweep);
        // An engine asks to be woken for every beat, which one without cells can do without.
        if !engine.has_cells() {
            return sweep;
        }
        let others = [
            (engine.wake_at(), Timer::Engine),
            (io.peers_due_at(engine), Timer::Peers),
            (lines.wake_at(), Timer::Lines),
            (engine.peek_sessions().answers_due_at(), Timer::Answers),
            (stations.pings_due_at(), Timer::Pings),
            (stations.probes_due_at(), Timer::Probes),
            (stations.chase_due_at(), Timer::Receipts),
            (stations.handover_due_at(), Timer::Handover),
            (stations.keeping_due_at(), Timer::Keeping),
        ];
        others.into_iter().fold(sweep, Ord::min)
    }
}
