//! All that can end a sleep, in one table that yields one next deadline.

use qgate_cell::{Instant, Journal};

use crate::{Io, Shard};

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
    /// A timer of the stations' side.
    Stations,
}

impl Timer {
    const ALL: [Self; 5] = [Self::Sweep, Self::Engine, Self::Peers, Self::Lines, Self::Stations];
}

impl<J: Journal> Shard<J> {
    /// The timer that is due first, and when. That may be in the past.
    pub fn next_timer(&self, io: &impl Io<J>) -> (Instant, Timer) {
        let sweep = (self.sweep_at, Timer::Sweep);
        // An engine asks to be woken for every beat, which one without cells can do without.
        if !self.engine.has_cells() {
            return sweep;
        }
        Timer::ALL.into_iter().map(|timer| (self.due_at(io, timer), timer)).fold(sweep, Ord::min)
    }

    fn due_at(&self, io: &impl Io<J>, timer: Timer) -> Instant {
        match timer {
            Timer::Sweep => self.sweep_at,
            Timer::Engine => self.engine.wake_at(),
            Timer::Peers => io.peers_due_at(&self.engine),
            Timer::Lines => self.lines.wake_at(),
            Timer::Stations => io.stations_due_at(),
        }
    }
}
