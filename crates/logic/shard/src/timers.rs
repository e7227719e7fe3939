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
}

impl Timer {
    const ALL: [Self; 9] = [
        Self::Sweep,
        Self::Engine,
        Self::Peers,
        Self::Lines,
        Self::Answers,
        Self::Pings,
        Self::Probes,
        Self::Receipts,
        Self::Handover,
    ];
}

impl<J: Journal, N: Network> Shard<J, N> {
    /// The timer that is due first, and when. That may be in the past.
    pub fn next_timer(&self, io: &impl Io<J, Network = N>) -> (Instant, Timer) {
        let sweep = (self.sweep_at, Timer::Sweep);
        // An engine asks to be woken for every beat, which one without cells can do without.
        if !self.engine.has_cells() {
            return sweep;
        }
        Timer::ALL.into_iter().map(|timer| (self.due_at(io, timer), timer)).fold(sweep, Ord::min)
    }

    fn due_at(&self, io: &impl Io<J, Network = N>, timer: Timer) -> Instant {
        match timer {
            Timer::Sweep => self.sweep_at,
            Timer::Engine => self.engine.wake_at(),
            Timer::Peers => io.peers_due_at(&self.engine),
            Timer::Lines => self.lines.wake_at(),
            Timer::Answers => self.stations.answers_due_at(self.engine.peek_sessions()),
            Timer::Pings => self.stations.pings_due_at(),
            Timer::Probes => self.stations.probes_due_at(),
            Timer::Receipts => self.stations.chase_due_at(),
            Timer::Handover => self.stations.handover_due_at(),
        }
    }
}
